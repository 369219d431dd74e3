"""A block that waits for the link is coded more tightly meanwhile, and reads the same."""

import time

import numpy as np
import pytest

import tidepool
from support.writing import paused, published

BLOCKS, EDGE = 12, 96


def waves():
    z, y, x = np.ogrid[:BLOCKS * EDGE, :EDGE, :EDGE]
    values = (np.sin(z / 7 + x / 11) * np.cos(y / 5 - z / 13) + np.sin(x * y / 300)).astype("float32")
    values[::17, 3, 5] = np.nan
    return values


def put_while_paused(pool, name, values, **options):
    with tidepool.connect(pool.file, **options) as client:
        sim = client.open(name, fields={"u": tidepool.Field(values.shape, "float32", BLOCKS, abs_error=1e-3)})
        with paused(pool):
            for block, part in enumerate(np.split(values, BLOCKS)):
                sim.put(0, "u", block, (block * EDGE, 0, 0), part)
            time.sleep(1.5)
        sim.flush()
    return published(pool, name, 0)


@pytest.mark.parametrize("uplink", ["shared", "private"])
def test_blocks_that_wait_are_stored_in_fewer_bytes_with_the_same_values(make_pool, uplink):
    pool, values = make_pool(3), waves()
    plain = put_while_paused(pool, "plain", values, encode="rank", uplink=uplink)
    shrunk = put_while_paused(pool, "shrunk", values, uplink=uplink)
    assert shrunk["u"].stored_bytes < plain["u"].stored_bytes
    assert shrunk["u"][...].tobytes() == plain["u"][...].tobytes()
    assert repr(shrunk.analysis["u"]) == repr(plain.analysis["u"])
