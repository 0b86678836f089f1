"""The stages of a run. Each has a server side and a bank side, and the servers need only a sum of uploads."""
