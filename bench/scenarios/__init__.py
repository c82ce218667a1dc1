"""One module per benchmark. Each prints its figures as a JSON object on its last line."""
