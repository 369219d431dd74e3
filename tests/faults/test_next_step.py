"""The blocks that complete a run's next step get in, and their ballast is no burden."""

import os
import signal
import time

import pytest

import tidepool
from faults.test_space import small_disk, step_ballast
from support.processes import is_running, wait_until
from support.sized_runs import KIB, MIB, Noise, random_words, write_step
from support.writing import published
from usage.test_quota_edges import fill_quota
from usage.users import bytes_in


@pytest.fixture
def disk(tmp_path):
    yield from small_disk(tmp_path / "small", 64 * MIB)


def test_ballast_is_at_most_three_times_what_a_writer_has_stored_ahead(make_site, connect):
    site, size = make_site(3), MIB
    sim = connect(site.file).open("jet", writer=0, writers=2)
    for number in range(20):
        write_step(sim, number)
    with sim.step(20) as step:
        step.put("large", random_words(size))
    sim.flush(timeout=60)
    site.drain(site.running())
    ahead, ballast = bytes_in(site.store / "jet"), step_ballast(site.store)
    assert ahead >= size
    assert ballast <= 3 * ahead + 16 * MIB, f"{ballast} bytes of ballast for {ahead}"


def test_ballast_goes_although_the_helpers_have_restarted(make_pool, connect):
    pool = make_pool()
    client = connect(pool.file)
    run = Noise(client, 9, 4 * MIB)
    for step in range(4):
        run.save(step, range(step == 0, 9))
    wait_until(lambda: step_ballast(pool.store), 60, "ballast")
    run.save(0)
    published(pool, "jet", 3)
    pool.down()
    pool.up()
    run.sim.finish(3, 60)
    client.close()
    wait_until(tidepool.results(pool.store)["jet"].closed, 60, "the run to close")
    wait_until(lambda: not step_ballast(pool.store), 15, "the ballast to go")


def fill_store_and_staging(site, run, blocks):
    """With all blocks but the first of each step."""
    for number in range(10_000):
        step, block = divmod(number, blocks - 1)
        while run.is_refused(step, 1 + block, "staging space is full", 2):
            if "The store is full" in site.run("status", check=False).stdout:
                return step
    pytest.fail("the staging space never filled")


def test_a_straggler_gets_into_a_full_store_while_the_pool_shrinks(disk, make_pool, connect):
    pool = make_pool(6, "--store", disk / "store", "--staging-limit", 32 * MIB)
    run, straggler = (Noise(connect(pool.file), 9, 512 * KIB) for _ in range(2))
    fill_store_and_staging(pool, run, 9)
    pids = pool.helper_pids()
    leavers = pids.keys() - pool.ledger("jet")
    for name in leavers:
        os.kill(pids[name], signal.SIGTERM)
    for name in leavers:
        log = pool.dir / f"logs/{name}.log"
        wait_until(lambda: "still draining" in log.read_text() or not is_running(pids[name]), 60,
                   "the drain to end or stick")
    assert not straggler.is_refused(0, 0, "staging space is full", 8), tidepool.last_error()


def test_a_straggler_gets_into_a_full_store_through_the_uplink_of_its_peers(disk, make_pool, connect):
    pool = make_pool(3, "--store", disk / "store", "--staging-limit", 32 * MIB)
    *fast, straggler = (Noise(connect(pool.file, "shared", buffer_bytes=128 * MIB), 4, 2 * MIB)
                        for _ in range(4))
    first = fill_store_and_staging(pool, fast[0], 4) + 1
    for step in range(first, first + 40):
        for block, run in enumerate(fast, 1):
            run.put(step, [block])
    time.sleep(3)
    straggler.put(0)
    wait_until(tidepool.results(disk / "store")["jet"].steps, 10, "the step that the store has room for")


@pytest.mark.parametrize("hog", ["jet", "plume"])
def test_a_straggler_passes_blocks_that_a_quota_keeps_in_its_uplink(make_pool, connect, hog):
    pool = make_pool()
    pool.run("quota", "ann", "--store", "8MB")
    token = pool.token("ann")
    fast, straggler = (Noise(connect(token, "shared", buffer_bytes=256 * MIB), 2, 2 * MIB) for _ in range(2))
    refused = fill_quota(fast)
    if hog == "jet":
        for step in range(refused, refused + 100):
            fast.put(step)
    else:
        Noise(connect(token, "shared"), 1, 100 * MIB, hog).put(0)
    time.sleep(3)
    straggler.put(0, [1])
    wait_until(tidepool.results(pool.store)["jet"].steps, 15, "the step that the others wait behind")


def test_ballast_grows_with_a_field_that_is_seldom_due(make_pool, connect):
    """It looks while the run is in use, since the ballast may go once that is parked."""
    pool, every = make_pool(3, "--staging-limit", 4 * MIB), 10  # So that the blocks are stored at once.
    sim = connect(pool.file).open("jet", fields={"f": tidepool.Field((8 * MIB,), "uint32", 32, every=every)})
    for step in range(0, 9 * every, every):
        sim.put(step, "f", 0, (0,), random_words(MIB))
    sim.flush(60)
    wait_until(lambda: step_ballast(pool.store) >= 24 * MIB, 60, "three times what lies ahead")
