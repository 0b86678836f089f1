"""`fallowmere` with a small first index, and a background build that never starts."""

from fallowmere.cli.main import main
from fallowmere.data.indexing import cache_builder
from fallowmere.data.indexing.indexer import BankIndexer

cache_builder.PROVISIONAL_CELL_COUNT = 20_000
BankIndexer._start_build = lambda _: None
main()
