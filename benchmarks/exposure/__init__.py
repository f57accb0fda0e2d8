"""What a coordinator learns about one subject from the updates of a site."""
