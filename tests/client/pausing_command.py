"""`fallowmere`, whose client begins its last upload only once its bundle has a file `resume`."""

import asyncio
import sys
from pathlib import Path

from fallowmere.cli.main import main
from fallowmere.failpoints import ClientPhase, failpoint_handler
from tests.client.following import ROUND_COUNT


async def pause_last_upload(phase, round_number):
    if (phase, round_number) == (ClientPhase.UPLOAD, ROUND_COUNT):
        while not Path(sys.argv[2], "resume").exists():  # noqa: ASYNC110, ASYNC240
            await asyncio.sleep(0.1)
    return False


if __name__ == "__main__":
    failpoint_handler.set(pause_last_upload)
    main()
