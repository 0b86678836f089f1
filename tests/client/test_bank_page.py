"""The commands and the program of docs/bank.md, as that page has them."""

import re
import shlex
from pathlib import Path

from msgspec.structs import replace

from tests.client.following import start_following
from tests.support.deployment import run_command
from tests.support.tables import SCHEMA

PAGE = (Path(__file__).parents[2] / "docs" / "bank.md").read_text()


async def test_page_leads_from_follow_to_a_scored_transaction(tmp_path, capsys):
    async with start_following(tmp_path, ("bank-a",), absent_banks=("bank-a",), quorum=1) as deployment:
        values = {
            "BUNDLE_DIR": deployment.get_bundle("bank-a"),
            "DATA_DIR": deployment.get_data_directory("bank-a"),
            "MODELS_DIR": tmp_path / "models" / "bank-a",
            "RUN_ID": await deployment.submit_run("wide", replace(SCHEMA, numeric=("salary",))),
        }
        text = re.sub("|".join(values), lambda match: str(values[match[0]]), PAGE)
        follow, status, approve = (shlex.split(line)[1:] for line in re.findall(r"```sh\n(.*)\n```", text))
        deployment.start_process(follow[0], "bank-a", *follow[2:])
        await deployment.wait_for_version(1)
        (program,) = re.findall(r"```python\n(.*?)```", text, re.DOTALL)
        exec(program, {})
        assert re.fullmatch(r"fraud probability 0\.\d{4}, from version 1\n", capsys.readouterr().out)
        await deployment.wait_until(lambda: deployment.list_events("bank-a", "run_awaiting_approval"))
        exit_code, output = await run_command(*status)
        assert exit_code == 0
        assert re.search(rf"{values['RUN_ID']} +wide +running +- +awaiting approval", output)
        assert re.search(r"default +1 +1 +\S+/default/current", output)
        assert (await run_command(*approve))[0] == 0
        await deployment.wait_for_version(1, name="wide")
