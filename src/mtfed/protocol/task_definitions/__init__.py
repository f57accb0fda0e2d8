"""The declarative definitions from which each site derives a task's labels. docs/tasks.md has the format."""
