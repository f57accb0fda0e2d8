"""Reading and checking a task's labels."""
