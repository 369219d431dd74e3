"""A run that its writers finish is closed once its last step is published, and not before."""

import contextlib
import itertools
import os
import signal
import time

import numpy as np
import pytest

import tidepool
from support.launchers import OPEN_MPI
from support.layout import RunPaths, runs_of
from support.processes import is_running, wait_until
from support.writing import paused, save
from writer.ranks import (assert_passes, assert_quiet, assert_told, launch, run, slow_rank, store_away,
                          under_srun)

FIELDS = {"u": tidepool.Field((4,), "float32", 1, lossless=True)}
BLOCK = np.ones(4, "float32")


def marks(pool, name):
    runs = runs_of(pool.store, name)
    return [mark for mark in ("finished", "closed") if any(getattr(run, mark).exists() for run in runs)]


def assert_finished(pool, name, steps):
    wait_until(lambda: marks(pool, name) == ["finished", "closed"], what="the run to be closed as finished")
    assert tidepool.results(pool.store)[name].steps() == steps


def test_every_rank_may_finish_at_once(shared_pool):
    assert_passes(launch(OPEN_MPI, 8, shared_pool, "all", "start(8); put(range(5), rank); sim.finish(4)"))
    assert_finished(shared_pool, "all", [0, 1, 2, 3, 4])


@pytest.mark.parametrize("name, ending", [("slow-finishes", "sim.finish(2)"), ("slow-only-closes", "")])
def test_a_slow_rank_still_saves_its_blocks(shared_pool, name, ending):
    with slow_rank(shared_pool, name, f"start(2); pause(); put(range(3), 0); {ending}", **under_srun(0, 2)):
        assert_quiet(run(shared_pool, name, "start(2); put(range(3), 1); sim.finish(2)", **under_srun(1, 2)))
        assert marks(shared_pool, name) == []
    assert_finished(shared_pool, name, [0, 1, 2])


def test_a_token_s_holder_finishes_a_run_which_then_takes_nothing(shared_pool):
    token = shared_pool.token("alice")
    with tidepool.connect(token) as client:
        sim = client.open("hers", step_stride=10, fields=FIELDS)
        for step in 0, 10:
            sim.put(step, "u", 0, (0,), BLOCK)
        for step, cause in (0, "cannot end with step 0.*step 10"), (15, "step 15 is not declared"):
            with pytest.raises(tidepool.InvalidBlock, match=cause):
                sim.finish(step)
        sim.finish(10)
        assert tidepool.results(shared_pool.store)["hers"].steps() == [0, 10]
        sim.finish(10)
        with pytest.raises(tidepool.Closed, match="finished"):
            sim.put(20, "u", 0, (0,), BLOCK)
    assert_finished(shared_pool, "hers", [0, 10])
    with pytest.raises(tidepool.Closed):
        tidepool.connect(token).open("hers", step_stride=5, fields=FIELDS)
    with pytest.raises(tidepool.Denied):
        tidepool.connect(shared_pool.token("bob")).open("hers", step_stride=10, fields=FIELDS)


@pytest.mark.parametrize("meanwhile", [lambda pool: None, lambda pool: (pool.down(), pool.up())],
                         ids=["at once", "restart"])
def test_a_rank_may_open_its_run_again_to_finish_it_after_another_has(make_pool, meanwhile):
    pool = make_pool(3)
    slow = """
start(2); put([0], 1); pool.close(); pause()
for _ in 0, 1: start(2, open_timeout=10); put([0], 1); sim.finish(0); pool.close()"""
    with slow_rank(pool, "jet", slow, **under_srun(1, 2)):
        assert_quiet(run(pool, "jet", "start(2); put([0], 0); sim.finish(0)", **under_srun(0, 2)))
        assert_finished(pool, "jet", [0])
        meanwhile(pool)
    for text, cause in [("put([0], value=2); pool.close()", "Conflict"), ("put([1]); pool.close()", "Closed"),
                        ("sim.finish(1)", "finished with step 0")]:
        name = tidepool.results(pool.store)["jet"].run
        assert_told(run(pool, "jet", f"start(2, run={name!r}); {text}"), cause)
    assert_finished(pool, "jet", [0])


def test_fields_that_are_not_in_every_step_leave_no_gap(shared_pool):
    for name, field, last in ("static", "static=True", 0), ("rare", "every=3", 7):
        assert_quiet(run(shared_pool, name, f"""
sim = tidepool.connect(sys.argv[1]).open("{name}", fields={{
    "u": tidepool.Field((4,), "float32", 1, lossless=True, {field})}})
put(range(0, {last} + 1, 3))
sim.finish({last})"""))
        wait_until(lambda: marks(shared_pool, name) == ["finished", "closed"], what="the run to be closed")
        assert last // 3 * 3 in tidepool.results(shared_pool.store)[name].steps()


def test_finishing_with_a_step_that_nobody_sent_is_an_error(shared_pool):
    rank = run(shared_pool, "short", "start(); put([0, 1]); sim.finish(2)")
    assert rank.returncode != 0 and "step 2 of short" in rank.stderr
    assert marks(shared_pool, "short") == []


def test_a_stopped_rank_holds_up_no_call_of_another_on_its_uplink(shared_pool, tmp_path):
    text = """
import pathlib, signal
start(2)
note = pathlib.Path(os.environ["NOTE"])
if rank == 0:
    note.symlink_to(f"/proc/{os.getpid()}")
    put(range(3), 0)
    os.kill(os.getpid(), signal.SIGSTOP)
else:
    while not note.exists() or "State:\\tT" not in (note / "status").read_text():
        time.sleep(0.01)
    try:
        pool.open(sys.argv[2], fields={"v": tidepool.Field((4,), "float32", 1, lossless=True)})
        sys.exit("another declaration was taken")
    except tidepool.Conflict:
        put(range(3), 1); sim.finish(2); pool.close()
    finally:
        os.kill(int(note.resolve().name), signal.SIGCONT)"""
    assert_passes(launch(OPEN_MPI, 2, shared_pool, "stopped", text, NOTE=tmp_path / "rank0"))
    assert_finished(shared_pool, "stopped", [0, 1, 2])


def pair(client, name):
    return client.open(name, fields={"u": tidepool.Field((8,), "float32", 2, lossless=True)})


@pytest.mark.parametrize("ending", ["finish", "close"])
def test_a_saved_block_is_saved_whenever_it_is_sent_again(shared_pool, ending):
    name = f"again-{ending}"
    with tidepool.connect(shared_pool.file) as client, tidepool.connect(shared_pool.file) as other:
        sim, twin = pair(client, name), pair(other, name)
        save(sim, 0, "u", 0, (0,), BLOCK)
        if ending == "finish":
            save(sim, 0, "u", 1, (4,), BLOCK)
            sim.finish(0)
            assert_finished(shared_pool, name, [0])
            twin.finish(0)
        else:
            shared_pool.run("close", name)
        for sender in sim, twin:
            with pytest.raises(tidepool.Conflict):
                save(sender, 0, "u", 0, (0,), 2 * BLOCK)
            save(sender, 0, "u", 0, (0,), BLOCK)
            with pytest.raises(tidepool.Closed):
                save(sender, 1, "u", 0, (0,), BLOCK)
        if ending == "close":
            with pytest.raises(tidepool.Closed, match="closed before it was finished"):
                twin.finish(1)


def test_finish_asks_again_after_it_has_failed(make_pool):
    pool = make_pool(3)
    with tidepool.connect(pool.file) as client:
        sim = client.open("jet", fields=FIELDS)
        save(sim, 0, "u", 0, (0,), BLOCK)
        with paused(pool), pytest.raises(tidepool.Unavailable, match="cannot tell the pool"):
            sim.finish(0)
        pool.kill()
        pool.up()
        sim.finish(0)
    assert_finished(pool, "jet", [0])


def test_a_writer_that_names_an_earlier_end_than_another_is_told(shared_pool):
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open("two ends", run="r", fields=FIELDS)
        assert_quiet(run(shared_pool, "two ends", "start(run='r'); sim.finish(3)"))
        with pytest.raises(tidepool.Conflict, match="ends with step 3"):
            sim.finish(2)


@pytest.mark.parametrize("blocks", [1, 2], ids=["open", "published"])
def test_an_end_before_a_saved_block_is_refused_and_has_no_effect(shared_pool, blocks):
    name = f"beyond-{blocks}"
    with tidepool.connect(shared_pool.file) as client:
        sim = pair(client, name)
        for step, block in itertools.islice(itertools.product(range(4), range(2)), 6 + blocks):
            save(sim, step, "u", block, (4 * block,), BLOCK)
        early = run(shared_pool, name, f"start(2, run='{sim.run}'); sim.finish(2)")
        assert "Conflict" in early.stderr and "has given it step 3" in early.stderr, early.stderr
        for step, block in (3, 1), (4, 0), (4, 1):
            save(sim, step, "u", block, (4 * block,), BLOCK)
        sim.finish(4)
    assert_finished(shared_pool, name, [0, 1, 2, 3, 4])


def test_no_block_past_the_end_is_saved_while_the_run_waits_for_its_last(shared_pool):
    with tidepool.connect(shared_pool.file) as client:
        sim = pair(client, "past")
        assert_quiet(run(shared_pool, "past", f"start(2, run='{sim.run}'); put([0], 1); sim.finish(0)"))
        with pytest.raises(tidepool.Closed, match="finished with step 0"):
            save(sim, 1, "u", 0, (0,), BLOCK)
        save(sim, 0, "u", 0, (0,), BLOCK)
    assert_finished(shared_pool, "past", [0])


@pytest.mark.parametrize("store", ["up", "down"])
def test_a_late_finish_is_held_against_the_run_s_real_end(make_pool, store):
    pool = make_pool(4)
    with contextlib.ExitStack() as stack:
        early, right, late = (stack.enter_context(tidepool.connect(pool.file)).open("jet", "r", fields=FIELDS)
                              for _ in range(3))
        assert_quiet(run(pool, "jet", "start(run='r'); put([0, 1]); sim.finish(1)"))
        assert_finished(pool, "jet", [0, 1])
        if store == "down":
            stack.enter_context(store_away(pool))
        right.finish(1)
        with pytest.raises(tidepool.Conflict, match="has given it step 1"):
            early.finish(0)
        with pytest.raises(tidepool.Closed, match="finished with step 1"):
            late.finish(2)


def crash(pool):
    pool.kill()
    pool.up()


def idle(pool):
    wait_until(lambda: tidepool.results(pool.store)["jet"].state() == "idle", what="the run to go idle")


@pytest.mark.parametrize("fate, options", [(crash, []), (idle, ["--idle-time", 1])], ids=["crash", "idle"])
def test_the_end_outlasts_the_ledger_s_members(make_pool, fate, options):
    pool = make_pool(3, *options)
    assert run(pool, "jet", "start(2); put([0], rank); sim.finish(0)", **under_srun(0, 2)).returncode == 0
    fate(pool)
    assert run(pool, "jet", "start(2); put([0], rank)", **under_srun(1, 2)).returncode == 0
    assert_finished(pool, "jet", [0])


@pytest.mark.parametrize("fate", ["drain", "stop"])
def test_a_run_closes_though_its_ledger_goes_before_its_last_step_is_published(make_pool, fate):
    pool = make_pool(3)
    members = list(pool.helper_pids().values())
    away = pool.store.with_name("away")
    with tidepool.connect(pool.file) as client:
        sim = client.open("jet", fields=FIELDS)
        if fate == "drain":
            pool.scale(6)
            members = [pid for helper, pid in pool.helper_pids().items() if helper in pool.ledger("jet")]
        pool.store.rename(away)
        sim.put(0, "u", 0, (0,), BLOCK)
        with pytest.raises(tidepool.Timeout, match="publish"):
            sim.finish(0, timeout=3)
    for pid in members:
        os.kill(pid, signal.SIGTERM)
    if fate == "drain":
        wait_until(lambda: not any(map(is_running, members)), timeout=60)
    away.rename(pool.store)
    wait_until(lambda: not any(map(is_running, members)), timeout=60)
    if fate == "stop":
        pool.up()
    assert_finished(pool, "jet", [0])


def test_a_run_reads_as_idle_only_once_its_saved_blocks_are_in_the_store(make_pool):
    """All helpers but the ledger's members are paused, and they hold some of the blocks."""
    pool = make_pool(8, "--idle-time", 2)
    blocks = 16
    with tidepool.connect(pool.file) as client:
        field = tidepool.Field((4 * blocks,), "float32", blocks, lossless=True)
        sim = client.open("jet", fields={"u": field})
        for step in range(blocks):
            save(sim, step, "u", 0, (0,), BLOCK)
    members = pool.ledger("jet")
    others = [pid for helper, pid in pool.helper_pids().items() if helper not in members]
    results = tidepool.results(pool.store)["jet"]

    def stored():
        return len({pack.parent for pack in RunPaths(pool.store, "jet").step_files("*.pack")})

    for pid in others:
        os.kill(pid, signal.SIGSTOP)
    try:
        for _ in range(100):
            assert results.state() != "idle" or stored() == blocks
            time.sleep(0.05)
    finally:
        for pid in others:
            os.kill(pid, signal.SIGCONT)
    idle(pool)
    assert stored() == blocks
