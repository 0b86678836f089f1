"""Searches what the servers received and stored for the banks' raw values and keys."""

import re
import struct
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

# An ordinary amount has too few significant bits to be told from a chance match.
PLANTED_AMOUNT = 73519.284617
_MERCHANT_PATTERN = re.compile(rb"m[0-9a-f]{8}")


def plant_amount(data_directory: Path) -> None:
    """Give every 50th row of every table the amount `PLANTED_AMOUNT`."""
    for path in data_directory.glob("*/*.parquet"):
        table = pq.read_table(path)
        if (index := table.schema.get_field_index("amount")) >= 0:
            amounts = table["amount"].to_numpy().copy()
            amounts[::50] = PLANTED_AMOUNT
            pq.write_table(table.set_column(index, "amount", pa.array(amounts)), path)


def find_secrets(data_directory: Path, bank_bundles: list[Path], paths: list[Path]) -> Iterator[str]:
    """Yield a message for each of `paths` with a merchant id, the planted amount or a key of a bank."""
    merchants = {
        merchant.encode()
        for path in data_directory.glob("*/train.parquet")
        for merchant in pq.read_table(path)["merchant_id"].drop_null().unique().to_pylist()
    }
    if not all(map(_MERCHANT_PATTERN.fullmatch, merchants)):
        raise ValueError(f"a merchant id in {data_directory} does not match {_MERCHANT_PATTERN.pattern}")
    category_key = (bank_bundles[0] / "category.key").read_text().strip()
    secrets = {
        "the category key": bytes.fromhex(category_key),
        "the category key as text": category_key.encode(),
        "the planted amount": struct.pack("<d", PLANTED_AMOUNT),
        "the planted amount in MessagePack": struct.pack(">d", PLANTED_AMOUNT),
        "the planted amount as text": str(PLANTED_AMOUNT).encode(),
        **{
            f"the key of {path.name}": (path / "key.pem").read_bytes().splitlines()[2]
            for path in bank_bundles
        },
    }
    for path in paths:
        content = path.read_bytes()
        yield from (f"{path} contains {name}" for name, secret in secrets.items() if secret in content)
        if found := merchants.intersection(_MERCHANT_PATTERN.findall(content)):
            yield f"{path} contains {len(found)} merchant ids"
