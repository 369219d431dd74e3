"""Runs that are within the limits, or just past them, and must not harm the helpers that others use."""

import contextlib
import time

import numpy as np
import pytest

import tidepool
from support.writing import published, save

CELL = np.ones(1, "float32")


def cell_field(**options):
    return tidepool.Field((1,), "float32", 1, lossless=True, **options)


def test_a_run_of_very_rare_fields_goes_on_through_a_stop_of_the_pool_and_does_not_hold_that_up(make_pool):
    site = make_pool(3)
    every = 2**32 - 1
    with tidepool.connect(site.file) as pool:
        sim = pool.open("rare", fields={"u": cell_field(every=every)})
        save(sim, 0, "u", 0, (0,), CELL)
        assert published(site, "rare", 0)["u"][...] == CELL
        save(sim, every, "u", 0, (0,), CELL)
        site.run("down", "--timeout", 30)
        so_far = len(tidepool.results(site.store)["rare"].steps())
        site.up(3)
        published(site, "rare", so_far + 10)
        save(pool.open("other", fields={"u": cell_field()}), 0, "u", 0, (0,), CELL)
        published(site, "other", 0)
        pool.close(timeout=0)


def test_a_block_far_ahead_does_not_hold_up_the_helpers_that_its_ledger_moves_to(make_pool):
    site = make_pool(3)
    pool = tidepool.connect(site.file)
    far = 99_999 * 10_000
    save(pool.open("rare", fields={"u": cell_field(every=10_000)}), far, "u", 0, (0,), CELL)
    other = pool.open("other", fields={"u": cell_field()})
    site.down()
    site.up(3)
    save(other, 0, "u", 0, (0,), CELL)
    pool.open("rare", fields={"u": cell_field(every=10_000)})
    for step in range(1, 20):
        began = time.monotonic()
        save(other, step, "u", 0, (0,), CELL)
        assert time.monotonic() - began < 2
        time.sleep(0.05)
    with contextlib.suppress(tidepool.Error):  # It may say that steps were skipped.
        pool.close()


def test_a_step_of_many_overlapping_blocks_names_some_and_closes(make_pool):
    blocks = 5000
    site = make_pool(3)
    pool = tidepool.connect(site.file)
    sim = pool.open("heap", fields={"u": tidepool.Field((blocks,), "float32", blocks, lossless=True)})
    for block in range(blocks):
        sim.put(0, "u", block, (0,), CELL)
    with pytest.raises(tidepool.Error, match="and 4984 more"):
        pool.close()
    site.run("close", "heap")
    step, = site.status()["simulations"][0]["unpublished"]
    assert step["at_fault"] == {"u": list(range(4096))}
