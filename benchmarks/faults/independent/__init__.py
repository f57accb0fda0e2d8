"""A check of the promises that shares no code with the simulator, and uses no verdict of the product."""
