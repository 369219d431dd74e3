"""What the README lists as known issues of writing. journal/ says why each stays."""

import shutil

import numpy as np
import pytest

import tidepool
from support.launchers import MPICH
from support.processes import wait_until
from support.writing import published, save
from writer.ranks import launch, run, under_srun

FIELDS = {"u": tidepool.Field((8,), "float32", 2, lossless=True)}
BLOCK = np.ones(4, "float32")


class Shown(Exception):
    """The issue, and not a broken set-up."""


def known(reason):
    return pytest.mark.xfail(strict=True, raises=Shown, reason=reason)


@known("steps are published in order, with no gap")
def test_a_complete_step_is_published_behind_one_that_lacks_a_block(shared_pool):
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open("behind", fields=FIELDS)
        for step, block in (0, 0), (1, 0), (1, 1):
            save(sim, step, "u", block, (4 * block,), BLOCK)
    shared_pool.run("close", "behind")
    if 1 not in tidepool.results(shared_pool.store)["behind"].steps():
        raise Shown


@known("a run's open steps are limited")
def test_a_rank_may_be_any_number_of_steps_ahead_of_its_peer(shared_pool):
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open("ahead", fields=FIELDS)
        save(sim, 99_999, "u", 0, (0,), BLOCK)
        if not any(sim.send(100_000, "u", 0, (0,), BLOCK) for _ in range(2)):
            raise Shown


@known("it looks exactly like a wrong first_step")
def test_step_0_may_come_from_a_process_that_starts_after_the_others_have_closed(shared_pool):
    first = run(shared_pool, "late", "start(run='r'); put([1, 2, 3])")
    assert run(shared_pool, "late", "start(run='r'); put([0])").returncode == 0
    if "step 0 of late/r has no blocks" in first.stderr and first.returncode != 0:
        raise Shown
    assert first.returncode == 0, first.stderr


@known("it looks exactly like a job whose other process has yet to start")
def test_a_plain_process_fails_if_nobody_sends_a_block_of_its_named_run(shared_pool):
    rank = run(shared_pool, "unsent", "start(2, run='r'); put([0], 0)")
    assert "step 0 of unsent/r is missing" in rank.stderr
    if rank.returncode == 0:
        raise Shown


@known("its other rank may be about to open the run")
def test_a_launch_fails_if_one_of_its_ranks_never_opens_the_run(shared_pool):
    rank = run(shared_pool, "absent", "start(2); put([0], rank)", **under_srun(0, 2))
    assert "step 0 of absent/41.0.0 is missing" in rank.stderr
    if rank.returncode == 0:
        raise Shown


@known("a rank's next worker may add to its latest step")
def test_a_launch_that_writes_through_workers_fails_if_its_last_step_lacks_a_block(shared_pool):
    run(shared_pool, "workers", "start(2); put([0], 1)", **under_srun(1, 2))
    last = run(shared_pool, "workers", """
import multiprocessing
for step in 0, 1:
    worker = multiprocessing.Process(target=lambda: (start(2), put([step], 0), pool.close()))
    worker.start(); worker.join()
    assert worker.exitcode == 0""", **under_srun(0, 2))
    assert "step 1 of workers/41.0.0 is missing" in last.stderr
    if last.returncode == 0:
        raise Shown


@known("a writer that has gone without closing looks like one that is at work")
def test_the_last_rank_names_the_block_of_a_peer_that_has_gone_without_closing(shared_pool):
    assert run(shared_pool, "vanished", "start(2); os._exit(0)", **under_srun(1, 2)).returncode == 0
    last = run(shared_pool, "vanished", "start(2); put([0], rank)", **under_srun(0, 2))
    if (last.returncode, last.stderr) == (0, ""):
        raise Shown


@known("the pool sees the same as from a rank that is slow to start")
def test_a_simulation_that_dies_before_all_its_ranks_have_opened_is_kept_from_the_next(shared_pool):
    """Rank 1's first program has ended before it could open the run."""
    run(shared_pool, "unopened", "start(2); put([0], value=1); sim.flush(); os._exit(1)", **under_srun(0, 2))
    run(shared_pool, "unopened", "start(2); put([0], 1, value=2)", **under_srun(1, 2))
    if tidepool.results(shared_pool.store)["unopened"].steps():
        raise Shown


@known("that thread may yet send the block")
def test_a_process_with_a_busy_thread_is_told_of_a_block_that_it_never_sends(shared_pool):
    rank = run(shared_pool, "busy", """
import threading
threading.Thread(target=time.sleep, args=[60]).start()
start(2); put([0, 100_000])
try:
    sim.flush(timeout=12)
except tidepool.Error as error:
    print(type(error).__name__, flush=True)
os._exit(0)""")
    if rank.stdout == "Timeout\n":
        raise Shown
    assert rank.stdout == "InvalidBlock\n", rank.stderr


@known("it looks exactly like a rank that has left out its last steps")
def test_a_rank_may_start_a_program_for_each_output_beside_one_that_does_not(shared_pool):
    run(shared_pool, "uneven", "start(2); put([0, 1], 1)", **under_srun(1, 2))
    first, second = (run(shared_pool, "uneven", f"start(2); put([{step}], 0)", **under_srun(0, 2))
                     for step in (0, 1))
    assert second.returncode == 0, second.stderr
    if first.returncode == 120:
        raise Shown
    assert first.returncode == 0, first.stderr


@known("a finished run cannot be opened")
def test_a_rank_may_open_its_run_again_to_finish_it_after_another_has(shared_pool):
    run(shared_pool, "ended", "start(2); put([0], 1)", **under_srun(1, 2))
    run(shared_pool, "ended", "start(2); put([0], 0); sim.finish(0)", **under_srun(0, 2))
    wait_until(lambda: tidepool.results(shared_pool.store)["ended"].state() == "finished", what="the end")
    slow = run(shared_pool, "ended", "start(2); sim.finish(0)", **under_srun(1, 2))
    if "Closed" in slow.stderr:
        raise Shown
    assert slow.returncode == 0, slow.stderr


@known("its ranks are not told how many they are")
def test_a_launch_under_pmi_port_fails_if_a_block_is_never_sent(shared_pool):
    job = launch([*MPICH, "-pmi-port"], 2, shared_pool, "sizeless",
                 "start(3); put([0], int(os.environ['PMI_ID']))", RANK=0)
    assert "step 0 of sizeless/" in job.stderr
    if job.returncode == 0:
        raise Shown


@known("it looks exactly like a program for one output that has closed and ended by _exit")
def test_a_program_that_is_killed_between_its_first_two_connections_is_kept_from_its_restart(shared_pool):
    run(shared_pool, "restarted", "start(2); put([0], 0); pool.close(); os._exit(9)", **under_srun(0, 2))
    run(shared_pool, "restarted", "start(2); put([0, 1], 1); sim.flush(); os._exit(9)", **under_srun(1, 2))
    restart = run(shared_pool, "restarted", "start(2); put([1], 0, value=2)", **under_srun(0, 2))
    if restart.returncode == 0 and set(published(shared_pool, "restarted", 1)["u"][...]) == {1, 2}:
        raise Shown
    assert "another program has opened" in restart.stderr, restart.stderr


def test_a_removed_run_s_handle_cannot_send_to_its_namesake(shared_pool):
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open("namesake", "r", fields=FIELDS)
        for block in 0, 1:
            save(sim, 0, "u", block, (4 * block,), BLOCK)
        published(shared_pool, "namesake", 0)
        shared_pool.run("close", "namesake")
        shutil.rmtree(shared_pool.store / "namesake")
        # A helper that is slow to see the removal says that the run is closed.
        anew = "start(2, run='r'); put([0], 0); put([0], 1)"
        wait_until(lambda: run(shared_pool, "namesake", anew).returncode == 0, what="the new run")
        with pytest.raises(tidepool.Closed, match="has been removed from the store"):
            save(sim, 1, "u", 0, (0,), BLOCK)
        with pytest.raises(tidepool.Closed, match="has been removed from the store"):
            client.close()


@pytest.mark.parametrize("restarts", [False, True])
def test_a_writer_hears_of_a_step_s_two_times_after_its_ledger_has_moved(make_pool, restarts):
    """Blocks 1 and 2 of 40 do not make their writer keep watch, so it first asks as it closes."""
    pool = make_pool(3)
    with tidepool.connect(pool.file) as client:
        sim = client.open("jet", "r", fields={"u": tidepool.Field((160,), "float32", 40, lossless=True)})
        for block in 1, 2:
            sim.put(0, "u", block, (4 * block,), BLOCK, time=block)
        run(pool, "jet", "start(40, run='r')\nfor block in 0, *range(3, 40): put([0], block)")
        published(pool, "jet", 0)
        if restarts:
            pool.down()
            pool.up()
        with pytest.raises(tidepool.InvalidBlock, match="disagree on the time"):
            client.close()
