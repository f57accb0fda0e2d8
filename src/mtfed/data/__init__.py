"""From a hospital's exports to the features and labels that a model reads."""
