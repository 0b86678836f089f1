"""What the text of a value means: numbers, times and the spellings of a category."""
