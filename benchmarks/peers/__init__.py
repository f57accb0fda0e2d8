"""FedAvg rounds of Flower and NVIDIA FLARE, each run in its own virtual environment."""
