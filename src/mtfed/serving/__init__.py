"""`mtfed serve`: scoring one patient over HTTP, inside the hospital. It never contacts the coordinator."""
