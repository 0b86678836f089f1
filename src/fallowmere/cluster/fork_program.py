"""The fork server of the RUN_DIR argument. Every node of its machine waits for these imports."""

import sys
from pathlib import Path

from fallowmere.client_imports import limit_client_imports

if __name__ == "__main__":
    with limit_client_imports():
        import pyarrow as pa

        from fallowmere.cluster.children import serve_tasks

        # pyarrow looks for pandas once, at its first array.
        pa.array([0])
    serve_tasks(Path(sys.argv[1]))
