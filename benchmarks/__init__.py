"""A regular package, so that it takes precedence over one of the same name that a dependency installs."""
