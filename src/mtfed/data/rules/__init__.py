"""What a hospital's codes, times, results and units mean."""
