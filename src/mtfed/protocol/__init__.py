"""Messages, stored records, configuration, errors and the HTTP client."""
