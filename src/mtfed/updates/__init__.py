"""A site's update as residues, and the sums of a round's updates."""
