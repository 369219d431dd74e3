"""Quotas and full stores."""

import shutil

import pytest

import tidepool
from faults.test_space import await_full_store, small_disk
from open_bugs.expecting import expect, expect_soon, open_bug
from support.processes import wait_until
from support.sized_runs import KIB, MIB, Noise, random_words, steps_of
from usage.test_quota_edges import fill_quota
from usage.users import bytes_in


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


@open_bug("a deleted run's declaration stays")
def test_deleted_runs_leave_no_more_than_the_quota(make_pool):
    pool = make_pool()
    pool.run("quota", "ann", "--store", 2 * MIB)
    for number in range(5):
        with tidepool.connect(pool.token("ann")) as ann:
            ann.open("jet", f"try{number}", writer=0, writers=1, attributes={"deck": "x" * MIB})
        pool.run("close", "jet", "--run", f"try{number}")
        pool.run("rm", "jet", "--run", f"try{number}", "--all")
    expect((left := bytes_in(pool.store / "jet")) < 3 * MIB, f"{left} bytes are left")


@open_bug("only packs and control files take the ballast's room")
def test_a_window_takes_the_room_of_the_ballast(disk, make_pool, connect):
    pool = make_pool(3, "--store", disk / "store")
    client = connect(pool.file)
    client.open("other", writer=0, writers=1)  # The pool is not idle.
    sim = client.open("sea", writer=0, writers=1)
    with sim.step(0) as step:
        step.put("u", random_words(4 * MIB).astype("float32"), lossless=True, max_over=24)
    tidepool.results(disk / "store")["sea"].wait(0, timeout=60)
    (disk / "store/.ballast/steps-0").write_bytes(bytes(shutil.disk_usage(disk).free - MIB))
    sim.finish(0, 60)
    expect_soon(lambda: list(disk.glob("store/sea.over24/*/manifests/0*")), 8, "the window")


@open_bug("changes of attributes outlast their steps")
def test_the_attributes_of_expired_steps_go(make_pool, connect):
    pool = make_pool()
    sim = connect(pool.file).open("jet", writer=0, writers=1, keep_last=1)
    for number in range(10):
        with sim.step(number) as step:
            step.put("u", random_words(4), attributes={"deck": str(number) * 50 * KIB})
    wait_until(lambda: steps_of(pool) == [9], 60, "the other steps to expire")
    expect_soon(lambda: bytes_in(pool.store / "jet") < 300 * KIB, 3, "their attributes to go")
