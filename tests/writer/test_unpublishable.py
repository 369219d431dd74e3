"""A job whose steps can never be published is told why, and a correct one never is."""

import os
import re
import signal
import subprocess

import numpy as np
import pytest

import tidepool
from support import by_hand
from support.build import BUILD, run_program
from support.launchers import MPICH, OPEN_MPI
from support.layout import RunPaths
from support.processes import is_running, wait_until
from support.writing import paused, published
from writer.ranks import (assert_passes, assert_quiet, assert_told, command, environment, judged, launch, run,
                          slow_rank, under_srun)

# What each of two ranks does, and what one of them must hear.
MISTAKES = {
    "from-one": ("put([1, 2, 3], rank)", "step 0 .* no blocks.*first_step, which is 0"),
    "skip": ("put([0, 1, 3], rank)", "step 2 of .* has no blocks"),
    "one-skips": ("put([0, 1, 2, 3] if rank else [0, 1, 3], rank)", "step 2 of .*block 0 of field 'u'"),
    "overlap": ("put([0, 1], rank, shift=-rank, cells=4 + rank)", "step 0 of .*blocks 0 and 1 overlap"),
    "late-hole": ("put(range(9), rank); put([9], rank, cells=3 + rank)", r"step 9 of .*hole at start \(3\)"),
    "time": ("put([0], rank, time=0.5 + rank)", "disagree on the time: .* has 0.5, but .* has 1.5"),
    "cycle": ("put([0], rank, cycle=7 + rank)", "disagree on the cycle: .* has 7, but .* has 8"),
}


def steps(pool, name):
    return tidepool.results(pool.store)[name].steps()


@pytest.mark.parametrize("mistake", MISTAKES)
def test_a_mistake_fails_the_job_however_it_is_started(shared_pool, mistake):
    text, cause = MISTAKES[mistake]
    name = f"mistake {mistake}"
    assert_told(run(shared_pool, name, f"start(2)\nfor rank in 0, 1: {text}\npool.close()"), cause)
    assert_told(launch(OPEN_MPI, 2, shared_pool, name, f"start(2); {text}; pool.close()"), cause)
    assert_told(launch(MPICH, 2, shared_pool, name, f"start(2); {text}"), cause)
    assert_told(launch(judged(MPICH), 2, shared_pool, name, f"start(2, run='given'); {text}"), cause)


@pytest.mark.parametrize("name, text, cause", [
    ("stride", "start(2); put([0, 50, 100], rank)", "step 1 of .* has no blocks.*step_stride, which is 1"),
    ("restart", "start(2); put([700], rank)", "step 0 of .* has no blocks.*first_step, which is 0"),
    ("too-few-ranks", "start(3); put([0], rank)", "missing 1 of its 3 blocks, the first being block 2"),
    ("unsent-field", "start(2, 'uv'); put([0, 1], rank)", "block 0 of field 'v'")])
def test_the_last_rank_of_a_launch_learns_of_any_missing_block(shared_pool, name, text, cause):
    assert run(shared_pool, name, text, **under_srun(0, 2)).returncode == 0
    assert_told(run(shared_pool, name, text, **under_srun(1, 2)), cause)


def drain_all_members(pool):
    members = pool.helper_pids().values()
    pool.scale(6)
    for pid in members:
        os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not any(map(is_running, members)), timeout=60)


def restart(pool):
    pool.down()
    pool.up()


def crash(pool):
    pool.kill()
    pool.up()


@pytest.mark.parametrize("move_ledgers", [drain_all_members, restart, crash])
def test_what_a_rank_said_as_it_left_outlasts_a_handover(make_pool, move_ledgers):
    pool = make_pool(3)
    assert_passes(run(pool, "jet", "start(3); put([0], rank)", **under_srun(0, 2)))
    assert_passes(run(pool, "ends", "start(2); put([0], rank); sim.finish(0)", **under_srun(0, 2)))
    move_ledgers(pool)
    assert_told(run(pool, "jet", "start(3); put([0], rank)", **under_srun(1, 2)), "the first being block 2")
    assert_quiet(run(pool, "ends", "start(2); put([0], rank)", **under_srun(1, 2)))
    wait_until(RunPaths(pool.store, "ends").finished.exists, what="the run to be finished")


def test_a_long_roster_outlasts_two_crashes(make_pool):
    pool = make_pool(3)
    ranks = 12
    for rank in range(ranks - 1):
        assert_passes(run(pool, "jet", f"start({ranks + 1}); put([0], rank)", **under_srun(rank, ranks)))
    crash(pool)
    wait_until(lambda: pool.ledger("jet"))
    crash(pool)
    last = run(pool, "jet", f"start({ranks + 1}); put([0], rank)", **under_srun(ranks - 1, ranks))
    assert_told(last, f"the first being block {ranks}")


def test_a_rank_is_told_though_a_ledger_member_is_dead(make_pool):
    pool = make_pool(3)
    victim = next(iter(pool.helper_pids().values()))
    text = f"start(); put([1]); sim.flush(); os.kill({victim}, 9); pool.close()"
    assert_told(run(pool, "jet", text), "step 0 of")


def test_a_rank_is_told_though_the_pool_has_restarted(make_pool):
    pool = make_pool(3)
    text = """
start(); put([1]); sim.flush(); pause()
try:
    pool.close()
except tidepool.InvalidBlock as error:
    os._exit("step 0 of" not in str(error))
sys.exit("no error")"""
    with slow_rank(pool, "jet", text, RANK=0):
        pool.down()
        pool.up()


@pytest.mark.parametrize("language, program", [("c", "careless_rank"), ("cpp", "careless_rank"),
                                               ("fortran", "careless_fortran_rank")])
def test_compiled_programs_are_told_and_can_finish(shared_pool, language, program):
    def write(name, first_step, cells):
        return run_program(BUILD / "bin" / program, shared_pool.file, f"{language}-{name}", first_step, cells,
                           language, 0, env=environment(), check=False)

    assert_told(write("from one", 1, 4), "step 0 of .* has no blocks")
    assert_told(write("hole", 0, 3), "no block covers the hole")
    assert_quiet(write("right", 0, 4))
    assert steps(shared_pool, f"{language}-right") == [0, 1, 2]
    assert RunPaths(shared_pool.store, f"{language}-right").finished.exists()


@pytest.mark.parametrize("verb", ["put", "send"])
def test_the_next_call_fails_once_the_pool_knows(shared_pool, verb):
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open(f"next {verb}", fields={"u": tidepool.Field((8,), "float32", 2, lossless=True)})
        block = np.ones(4, "float32")
        sim.put(0, "u", 0, (0,), block)
        sim.put(0, "u", 1, (3,), block)
        with pytest.raises(tidepool.InvalidBlock, match="not taken, because step 0 .* overlap"):
            wait_until(lambda: getattr(sim, verb)(0, "u", 0, (0,), block) is False)
        with pytest.raises(tidepool.InvalidBlock, match="overlap"):
            client.close()


def test_a_step_with_two_times_is_published_with_neither(shared_pool):
    text = "start(2); put([0], 1, time=2, cycle=7); put([0], 0, time=1, cycle=7)"
    assert_told(run(shared_pool, "two times", text), "disagree")
    step = published(shared_pool, "two times", 0)
    assert (step.time, step.cycle) == (None, 7)


@pytest.mark.parametrize("move_ledgers", [lambda pool: None, drain_all_members, restart, crash],
                         ids=["stay", "drain", "restart", "crash"])
def test_a_writer_hears_of_a_step_s_two_times_after_its_ledger_has_moved(make_pool, move_ledgers):
    """Blocks 1 and 2 of 40 do not make their writer keep watch, so it first asks as it closes."""
    pool = make_pool(3)
    with tidepool.connect(pool.file) as client:
        sim = client.open("jet", "r", fields={"u": tidepool.Field((160,), "float32", 40, lossless=True)})
        for block in 1, 2:
            sim.put(0, "u", block, (4 * block,), np.ones(4, "float32"), time=block)
        run(pool, "jet", "start(40, run='r')\nfor block in 0, *range(3, 40): put([0], block)")
        published(pool, "jet", 0)
        move_ledgers(pool)
        with pytest.raises(tidepool.InvalidBlock, match="disagree on the time"):
            client.close()


def test_each_connection_hears_of_its_own_step_s_two_times(shared_pool):
    rank = run(shared_pool, "times again", """
for step in 0, 1:
    start(2); put([step], 0, time=1); put([step], 1, time=2)
    try:
        pool.close()
    except tidepool.InvalidBlock as error:
        print(error)""")
    assert_quiet(rank)
    assert re.findall(r"in step (\d) .*disagree", rank.stdout) == ["0", "1"]


# The first rank is slow, so the second leaves while the run has a gap.
CORRECT = {
    "slow-peer": ("start(2)", "put([0, 1, 2], 0)", "put([2, 0, 1], 1, time=0.3)", 3),
    "fields": ("start(1, 'uv')", "put([0, 1], time=0.1 + 0.2)", "put([0, 1], name='v', time=0.3)", 2),
    "turns": ("start()", "put([0, 2, 4])", "put([1, 3, 5])", 6),
    "ranges": ("start()", "put([0, 1, 2])", "put([3, 4, 5])", 6),
    "first-step": ("start()", "put([0])", "put([1, 2, 3])", 4),
    "work-queue": ("start()", "put([2])", "put([0, 1, 3, 4])", 5),
    "initial-state": ("start(2)", "put([0, 1, 2], 0); put([0], 1)", "put([1, 2], 1)", 3),
}


@pytest.mark.parametrize("how", ["launched", "named"])
@pytest.mark.parametrize("case", CORRECT)
def test_a_correct_job_gets_no_error_and_no_rank_waits(shared_pool, case, how):
    start, slow, quick, count = CORRECT[case]
    name = f"{case} {how}"
    variables = [under_srun(rank, 2) if how == "launched" else dict(RANK=rank, TIDEPOOL_RUN="r")
                 for rank in (0, 1)]
    with slow_rank(shared_pool, name, f"{start}; pause(); {slow}; pool.close()", **variables[0]):
        assert_quiet(run(shared_pool, name, f"{start}; {quick}; pool.close()", **variables[1]))
    assert published(shared_pool, name, count - 1)


@pytest.mark.parametrize("case", CORRECT)
def test_a_job_whose_slow_rank_has_not_even_started_gets_no_error(shared_pool, case):
    start, slow, quick, count = CORRECT[case]
    for text in quick, slow:
        rank = run(shared_pool, f"late {case}", f"{start}; {text}; pool.close()", RANK=0, TIDEPOOL_RUN="r")
        assert rank.returncode == 0, rank.stderr
    assert published(shared_pool, f"late {case}", count - 1)


@pytest.mark.parametrize("case", ["fields", "turns", "ranges"])
def test_a_launch_that_shares_its_run_with_another_program_gets_no_error(shared_pool, case):
    start, slow, quick, count = CORRECT[case]
    name = f"coupled {case}"
    with slow_rank(shared_pool, name, f"{start}; pause(); {slow}", RANK=0, TIDEPOOL_RUN="r"):
        assert_quiet(launch(MPICH, 2, shared_pool, name, f"{start}; rank or {quick}", TIDEPOOL_RUN="r"))
    assert published(shared_pool, name, count - 1)


def test_a_launch_that_leaves_a_field_to_a_later_one_gets_no_error(shared_pool):
    for field in "uv":
        text = f"start(2, 'uv', run='r'); put([0, 1], rank, '{field}')"
        assert launch(MPICH, 2, shared_pool, "two launches", text).returncode == 0
    assert published(shared_pool, "two launches", 1)


def test_ranks_that_take_turns_beside_a_static_field_get_no_error(shared_pool):
    text = """
fields = {name: tidepool.Field((4,), "float32", 1, lossless=True, static=name == "grid")
          for name in ("u", "grid")}
sim = tidepool.connect(sys.argv[1]).open(sys.argv[2], fields=fields)
if rank == 0: pause(); put([0], name="grid")
put(range(rank, 6, 2))"""
    with slow_rank(shared_pool, "grid", text, **under_srun(0, 2)):
        assert_quiet(run(shared_pool, "grid", text, **under_srun(1, 2)))
    assert published(shared_pool, "grid", 5)


def test_ranks_that_take_turns_in_a_named_run_get_no_error(shared_pool):
    for rank, step in (0, 0), (1, 0), (1, 1), (1, 2), (0, 1), (0, 2):
        text = f"start(2, run='r'); put([{step}], rank)"
        assert run(shared_pool, "named programs", text, **under_srun(rank, 2)).returncode == 0
    assert published(shared_pool, "named programs", 2)


def test_ranks_that_connect_for_each_output_get_no_error(shared_pool):
    text = """
for step in 0, 1, 2:
    start(2); put([step], rank); pool.close()
    if (rank, step) == (0, 0): pause()"""
    with slow_rank(shared_pool, "each output", text, **under_srun(0, 2)):
        assert_passes(run(shared_pool, "each output", text, **under_srun(1, 2)))
    assert steps(shared_pool, "each output") == [0, 1, 2]


def test_a_launch_in_which_one_rank_connects_for_each_output_gets_no_error(shared_pool):
    text = "for step in 0, 1, 2:\n    start(2); put([step], 0); pool.close(); step or pause()"
    with slow_rank(shared_pool, "one returns", text, **under_srun(0, 2)):
        assert_passes(run(shared_pool, "one returns", "start(2); put([0, 1, 2], 1)", **under_srun(1, 2)))
    assert steps(shared_pool, "one returns") == [0, 1, 2]


def test_a_rank_that_starts_a_worker_for_each_output_gets_no_error(shared_pool):
    text = """
import multiprocessing
def write(step):
    start(2); put([step], 0)
    if step == 0: put([0], 1)  # So that it leaves no step open.
    pool.close()
for step in 0, 1:
    worker = multiprocessing.Process(target=write, args=[step])
    worker.start(); worker.join(); step or pause()"""
    with slow_rank(shared_pool, "one forks", text, **under_srun(0, 2)):
        assert_passes(run(shared_pool, "one forks", "start(2); put([0, 1], 1)", **under_srun(1, 2)))
    assert steps(shared_pool, "one forks") == [0, 1]


def test_ranks_whose_workers_send_their_steps_out_of_order_get_no_error(shared_pool):
    """The worker with step 1 connects only when all the others have closed."""
    assert_passes(launch(MPICH, 2, shared_pool, "workers", """
import multiprocessing
def write(step):
    start(2); put([step], rank); pool.close()
with multiprocessing.Pool(2) as workers:
    workers.map(write, [0, 2, 3, 4], 1)
    time.sleep(1 - rank)
    workers.map(write, [1])"""))
    assert steps(shared_pool, "workers") == [0, 1, 2, 3, 4]


@pytest.mark.parametrize("last", [0, 1])
def test_such_a_launch_is_told_of_a_missing_block_by_its_last_exit(shared_pool, last):
    texts = ["for step in 0, 1: start(2); put([step], 0); pool.close()",
             "start(2); put([0], 1); pool.close()"]
    assert_passes(run(shared_pool, f"mixed {last}", texts[1 - last], **under_srun(1 - last, 2)))
    assert_told(run(shared_pool, f"mixed {last}", texts[last], **under_srun(last, 2)), "step 1 of .*block 1")


def test_a_short_launch_names_the_block_of_a_rank_that_never_opens_the_run(shared_pool):
    rank = run(shared_pool, "absent", "start(2); put([0], rank); pool.close()", **under_srun(0, 2))
    assert rank.stderr.count("is missing 1 of its 2 blocks, the first being block 1") == 1, rank.stderr


def test_a_lone_process_that_closes_too_far_past_a_skipped_step_fails_instead_of_hanging(shared_pool):
    assert_told(run(shared_pool, "far", "start(2**18); put([1, 2]); pool.close()"),
                "InvalidBlock.*step 0 of .* has no blocks")


def test_a_rerun_after_its_folder_was_removed_is_a_new_run(pool):
    text = "start(run='r'); put([0, 1]); pool.close()"
    assert_quiet(run(pool, "jet", text))
    by_hand.remove(pool.store / "jet")
    assert_quiet(run(pool, "jet", text))
    assert steps(pool, "jet") == [0, 1]


def test_a_blocked_writer_says_why(pool):
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    text = "start(); pause(); put([0]); pool.close()"
    with subprocess.Popen(command(pool, "jet", text), env=environment(RANK=0), **pipes) as rank:
        try:
            rank.stdout.readline()
            with paused(pool):
                print(file=rank.stdin, flush=True)
                assert re.match(r"tidepool: still waiting, after \d+ s, to save step 0 of jet/\w+: \S",
                                rank.stderr.readline())
            assert (rank.stderr.read(), rank.wait(timeout=60)) == ("", 0)
        finally:
            rank.kill()
