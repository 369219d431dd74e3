"""Quotas, ballast and full stores."""

import errno
import os
import signal
import time

import pytest

import tidepool
from faults.rig.shim import Call
from faults.test_space import small_disk, step_ballast
from open_bugs.expecting import expect, expect_soon, open_bug
from support.processes import is_running, wait_until
from support.sized_runs import KIB, MIB, Noise, random_words, steps_of, write_step
from support.writing import published
from usage.users import bytes_in


@pytest.fixture
def disk(tmp_path):
    yield from small_disk(tmp_path / "small", 64 * MIB)


def fill_quota(run, first=0, most=400):
    """Sends block 0 of each step, and returns how many were saved."""
    for count in range(most):
        if run.is_refused(first + count, 0, "over the quota", 3):
            return count
        time.sleep(0.05)
    pytest.fail("the quota never applied")


@open_bug("an accountant that cannot read the store goes on answering")
def test_a_quota_can_be_lifted_while_the_oldest_helper_lacks_the_store(make_site, connect):
    site = make_site(4)
    site.run("quota", "ann", "--store", "2MB")
    run = Noise(connect(site.token("ann")), 1, 256 * KIB)
    refused = fill_quota(run)
    site.running()[0].shim.set(Call.ANY_FILE | Call.STAT, site.store, error=errno.EIO)
    site.run("quota", "ann", "--store", "none")
    expect(not run.is_refused(refused, 0, "over the quota", 10), tidepool.last_error())


@open_bug("a new accountant counts only what is in the store")
def test_a_quota_stays_used_up_when_the_oldest_helper_drains(make_site, connect):
    site = make_site(8)
    site.run("quota", "ann", "--store", "8MB")
    run = Noise(connect(site.token("ann")), 2, 128 * KIB)
    within = fill_quota(run)
    site.drain(site.running()[:1])
    more = fill_quota(run, within)
    expect(more <= within / 4, f"{more} blocks were saved after the {within} that reached the quota")


@open_bug("a pool measures only the simulations that it knows of")
def test_a_quota_that_one_pool_has_filled_holds_in_another(make_pool, connect):
    first = make_pool()
    second = make_pool(3, "--store", first.store)
    first.run("quota", "ann", "--store", "8MB")
    ann = connect(second.token("ann"))
    Noise(ann, 1, KIB, "trial").save(0)
    published(first, "trial", 0)
    time.sleep(2)  # The second pool's survey of the store ends.
    within = fill_quota(Noise(connect(first.token("ann")), 1, 256 * KIB))
    more = fill_quota(Noise(ann, 1, 256 * KIB, "plume"))
    expect(more <= within / 4, f"{more} blocks were saved after the {within} that reached the quota")


@open_bug("a declaration is never refused")
def test_opening_runs_does_not_pass_a_quota(make_pool, connect):
    pool = make_pool()
    pool.run("quota", "ann", "--store", "1MB")
    ann = connect(pool.token("ann"))
    fill_quota(Noise(ann, 1, 256 * KIB))
    try:
        for number in range(3):
            ann.open("plume", f"try{number}", writer=0, writers=1, attributes={"deck": "x" * MIB})
    except tidepool.Error as error:
        assert "quota" in str(error)
    stored = bytes_in(pool.store / "plume")
    expect(stored < 2 * MIB, f"{stored} more bytes were stored")


@open_bug("the digests of expired steps stay, and count")
def test_a_run_that_keeps_one_step_stays_within_a_quota_of_three(make_pool, connect):
    pool, blocks = make_pool(), 200
    run = Noise(connect(pool.token("ann")), blocks, 4, keep_last=1)
    run.save(0, range(blocks))
    published(pool, "jet", 0)
    quota = 3 * bytes_in(pool.store / "jet")
    for step in range(1, 50):
        run.save(step, range(blocks))
    wait_until(lambda: steps_of(pool) == [49], 60, "the other steps to expire")
    pool.run("quota", "ann", "--store", quota)
    for block in range(20):  # A quota takes about 2 s to apply.
        expect(not run.is_refused(50 + block, 0, "over the quota", 5), tidepool.last_error())
        time.sleep(0.5)


@open_bug("only an ended step lets the earlier ones past the quota")
def test_a_slow_writer_gets_in_when_a_fast_ones_unended_step_has_filled_the_quota(make_pool, connect):
    pool, part = make_pool(), random_words(8 * MIB)
    pool.run("quota", "ann", "--store", "6MB")
    token = pool.token("ann")
    fast, slow = (connect(token).open("jet", writer=writer, writers=2) for writer in range(2))
    write_step(fast, 0, start=(0,), shape=(16,))
    unended = fast.step(1)
    for name in "abcd":
        unended.put(name, part)
    fill_quota(Noise(connect(token), 1, 4, "probe"))
    late = slow.step(0)
    late.put("v", random_words(KIB))

    def is_saved():
        return late.end() or print(tidepool.last_error())

    expect_soon(is_saved, 8, "the slow writer's step to be saved")


@open_bug("every step between is taken to be as large as this one")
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
    expect(ballast <= 3 * ahead + 16 * MIB, f"{ballast} bytes of ballast for {ahead}")


@open_bug("only a process that has asked for ballast drops it")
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
    expect_soon(lambda: not step_ballast(pool.store), 15, "the ballast to go")


def fill_store_and_staging(site, run, blocks):
    """With all blocks but the first of each step."""
    for number in range(10_000):
        step, block = divmod(number, blocks - 1)
        while run.is_refused(step, 1 + block, "staging space is full", 2):
            if "The store is full" in site.run("status", check=False).stdout:
                return step
    pytest.fail("the staging space never filled")


@open_bug("repairs and drains may take all the staging space that is kept for a late step")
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
    expect(not straggler.is_refused(0, 0, "staging space is full", 8), tidepool.last_error())


@open_bug("refused blocks of later steps fill the uplink's memory")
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
    expect_soon(tidepool.results(disk / "store")["jet"].steps, 10, "the step that the store has room for")
