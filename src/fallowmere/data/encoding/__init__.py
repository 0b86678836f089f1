"""The scaling and the vocabulary with which all banks turn records into model input."""
