"""A step with much statistics, or with very many blocks, is published beside another run."""

import time

import pytest

import tidepool
from support.writing import noise, save

pytestmark = pytest.mark.alone


def longest_wait_of_another_run(pool, blocks, components):
    values = noise((2, components))
    with tidepool.connect(pool.file) as client:
        other = client.open("other", fields={"u": tidepool.Field((1,), "float32", 1, lossless=True)})
        field = tidepool.Field((2 * blocks,), "float32", blocks, lossless=True, components=components)
        sim = client.open("species", fields={"y": field})
        for block in range(blocks):
            sim.put(0, "y", block, (2 * block,), values)
        sim.flush(400)
        results, waits = tidepool.results(pool.store)["species"], []
        while not list(results.steps()) and len(waits) < 1000:
            began = time.monotonic()
            save(other, len(waits), "u", 0, (0,), values[0, :1])
            waits.append(time.monotonic() - began)
            time.sleep(0.1)
        assert list(results.steps()) == [0]
    print(f"the longest wait was {max(waits):.2f} s")
    return max(waits)


def test_the_other_run_is_not_held_up(make_pool):
    assert longest_wait_of_another_run(make_pool(3), 20_000, 64) < 2


@pytest.mark.slow
def test_the_widest_step_does_not_hold_another_run_up(make_pool):
    assert longest_wait_of_another_run(make_pool(3), 524_288, 2) < 2
