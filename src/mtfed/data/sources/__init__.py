"""Reading a hospital's exports as typed rows."""
