"""A table's files: their versions, their declared format, and whether they are complete."""
