"""The learning algorithm: pure functions of its state and of a round's sums."""
