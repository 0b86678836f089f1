"""Vector kernels for the built-in network, compiled with llvmlite at first use (journal/bank-round.md)."""
