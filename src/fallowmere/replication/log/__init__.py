"""The entries of the replicated log, their hash chain, and how two histories compare. Pure."""
