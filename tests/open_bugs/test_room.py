"""Quotas and full stores."""

import pytest

import tidepool
from faults.test_space import await_full_store, small_disk
from open_bugs.expecting import expect, expect_soon, open_bug
from support.sized_runs import KIB, MIB, Noise
from usage.test_quota_edges import fill_quota


@pytest.fixture
def disk(tmp_path):
    yield from small_disk(tmp_path / "small", 64 * MIB)


@open_bug("what is stored of an incomplete step cannot be taken back")
def test_runs_whose_next_steps_fit_only_one_at_a_time_take_turns(disk, make_pool, connect):
    pool, names = make_pool(3, "--store", disk / "store", "--staging-limit", 16 * MIB), ("jet", "plume")
    runs = [Noise(connect(pool.file), 50, MIB, name) for name in names]
    for run in runs:
        run.save(0, range(30))
    runs[0].put(0, range(30, 50))
    await_full_store(pool)
    expect_soon(tidepool.results(disk / "store")["jet"].steps, 5, "the step whose blocks are all sent")


@open_bug("pools share only what is in the store")
def test_blocks_that_wait_in_one_pool_count_in_another(make_pool, connect):
    first = make_pool()
    second = make_pool(3, "--store", first.store)
    first.run("quota", "ann", "--store", "4MB")
    within = fill_quota(Noise(connect(first.token("ann")), 2, 128 * KIB))
    more = fill_quota(Noise(connect(second.token("ann")), 2, 128 * KIB, "plume"))
    expect(more <= within / 4, f"{more} blocks were saved after the {within} that reached the quota")
