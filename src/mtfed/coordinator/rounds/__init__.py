"""The steps of a round: opening it, receiving updates, sealing, aggregating and committing."""
