"""A step with much statistics is published beside another run."""

import time

import pytest

import tidepool
from support.writing import noise, save

pytestmark = pytest.mark.alone
BLOCKS = 20_000


def test_the_other_run_is_not_held_up(make_pool):
    pool = make_pool(3)
    values = noise((2, 64))
    with tidepool.connect(pool.file) as client:
        other = client.open("other", fields={"u": tidepool.Field((1,), "float32", 1, lossless=True)})
        field = tidepool.Field((2 * BLOCKS,), "float32", BLOCKS, lossless=True, components=64)
        sim = client.open("species", fields={"y": field})
        for block in range(BLOCKS):
            sim.put(0, "y", block, (2 * block,), values)
        sim.flush(120)
        results, waits = tidepool.results(pool.store)["species"], []
        while not list(results.steps()) and len(waits) < 1000:
            began = time.monotonic()
            save(other, len(waits), "u", 0, (0,), values[0, :1])
            waits.append(time.monotonic() - began)
            time.sleep(0.1)
        assert list(results.steps()) == [0]
    print(f"the longest wait was {max(waits):.2f} s")
    assert max(waits) < 2
