"""What depends on a task's type, without PyTorch."""
