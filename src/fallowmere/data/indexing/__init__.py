"""A bank's index: shuffled samples of its tables on disk, and the processes that keep them current."""
