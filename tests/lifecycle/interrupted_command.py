"""Runs the `fallowmere` command. Its n-th start is killed after n durable steps, up to `LAST_STEP`.

A step is a rename or an fsync. `BUNDLE_DIR/starts` has one byte for each start.
"""

import itertools
import os
import signal
import sys
from pathlib import Path

from fallowmere.cli.main import main

LAST_STEP = 10


def kill_after_step(step_number):
    steps = itertools.count(1)

    def wrap_function(function):
        def call_and_count(*arguments, **options):
            function(*arguments, **options)
            if next(steps) == step_number:
                os.kill(os.getpid(), signal.SIGKILL)

        return call_and_count

    for name in ("replace", "rename", "fsync", "fdatasync"):
        setattr(os, name, wrap_function(getattr(os, name)))


if __name__ == "__main__":
    with Path(sys.argv[2], "starts").open("ab") as file:
        file.write(b".")
        start_count = file.tell()
    if start_count <= LAST_STEP:
        kill_after_step(start_count)
    main()
