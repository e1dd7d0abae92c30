"""What users do with the built program: its pages in a browser, and its Python client."""
