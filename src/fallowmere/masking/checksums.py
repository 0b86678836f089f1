"""Linear checksums of the rotated parts, which show whether a sum's words have wrapped around.

Words are added modulo 2**bits, and checksums modulo `PRIME`. The sum of the banks' checksums is therefore the
checksum of the true sum. One wrapped word always changes it, and several cancel with probability 2**-32.
"""

import numpy as np
from numpy.typing import NDArray

from fallowmere.codec.layout import BLOCK_SIZE
from fallowmere.masking.field import PRIME
from fallowmere.masking.streams import KeyStream, hash_fields


def compute_checksum(integers: NDArray[np.signedinteger], seed: int) -> int:
    """Return the weighted sum of `integers`, which fill whole blocks and are below 2**20 in magnitude.

    A weight is the product of two nonzero ones from `seed`: that of the position, and that of the block.
    """
    blocks, stream = (
        integers.reshape(-1, BLOCK_SIZE),
        KeyStream(hash_fields("checksum seed", seed), "checksum"),
    )
    position_weights = (stream.read_uint64(BLOCK_SIZE) >> 32).astype(np.int64) + 1
    block_weights = (stream.read_uint64(len(blocks)) >> 17) + 1
    pairs = zip((blocks @ position_weights).tolist(), block_weights.tolist(), strict=True)
    return sum(int(total * weight) for total, weight in pairs) % PRIME
