"""The operations of the `mtfed site` commands other than `run`."""
