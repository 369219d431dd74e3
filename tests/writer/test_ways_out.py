"""However a program ends, it hears of a step that cannot be published, and a correct one hears nothing."""

import os
import signal

import pytest

import tidepool
from support.build import BUILD, run_program
from support.processes import wait_until
from support.uplinks import await_no_uplink, uplinks
from writer.ranks import assert_passes, assert_quiet, environment, run, slow_rank, under_srun

# Each is given a function that opens the run and puts its blocks.
WAYS = {
    "thread": """
import threading
thread = threading.Thread(target=lambda: (write(), pool.close())); thread.start(); thread.join()""",
    "second connection": "start(2); pool.close(); write(); pool.close()",
    "sys.exit": "write()\nwith pool: sys.exit(0)",
    "caught exception": """
write()
try:
    with pool: sim.flush(); raise KeyError
except KeyError:
    pass""",
    "worker": """
import multiprocessing, threading
def work():
    thread = threading.Thread(target=lambda: (write(), pool.close())); thread.start(); thread.join()
worker = multiprocessing.get_context("fork").Process(target=work)
worker.start(); worker.join(); sys.exit(worker.exitcode)""",
}
LACKS_BLOCK_1 = "missing 1 of its 2 blocks, the first being block 1"


def program(way, puts):
    return f"def write(): start(2); {puts}\n{WAYS[way]}"


@pytest.mark.parametrize("way", WAYS)
def test_a_process_s_last_block_is_missed(shared_pool, way):
    rank = run(shared_pool, f"lone {way}", program(way, "put([0, 1], 0); put([0], 1)"))
    assert rank.returncode != 0 and rank.stderr.count(LACKS_BLOCK_1) == 1, rank.stderr
    assert_quiet(run(shared_pool, f"whole {way}", program(way, "put([0, 1], 0); put([0, 1], 1)")))


@pytest.mark.parametrize("way", [way for way in WAYS if way != "worker"])  # That is in open_bugs.
def test_the_last_block_of_a_rank_that_has_gone_is_missed(shared_pool, way):
    text = program(way, "put(range(2 - rank), rank)")
    assert_passes(run(shared_pool, f"launch {way}", text, **under_srun(1, 2)))
    rank = run(shared_pool, f"launch {way}", text, **under_srun(0, 2))
    assert rank.returncode != 0 and LACKS_BLOCK_1 in rank.stderr, rank.stderr


def test_a_rank_s_worker_names_that_block(shared_pool):
    text = program("worker", "put(range(2 - rank), rank)")
    ranks = [run(shared_pool, "warned", text, **under_srun(rank, 2)) for rank in (1, 0)]
    assert ranks[1].stderr.count(LACKS_BLOCK_1) == 1, ranks[1].stderr


def test_an_error_that_the_program_has_handled_does_not_come_again_at_exit(shared_pool):
    assert_quiet(run(shared_pool, "handled", """
start(2); pool.close(); start(2); put([0, 1, 2], 0)
try:
    pool.close()
except tidepool.InvalidBlock:
    sys.exit(0)
sys.exit("no error")"""))


def test_a_failing_worker_keeps_its_status(shared_pool):
    text = program("worker", "put([0], 0)").replace("thread.join()", "thread.join(); sys.exit(3)")
    rank = run(shared_pool, "failing worker", text)
    assert (rank.returncode, rank.stderr) == (3, "")


def test_an_exit_handler_may_send_and_read(shared_pool):
    def write(ending):
        return run_program(BUILD / "bin/exiting_rank", shared_pool.file, shared_pool.store, ending,
                           env=environment(MALLOC_PERTURB_=165), check=False)

    rank = write("send")
    assert_quiet(rank)
    assert [float(value) for value in rank.stdout.split()] == pytest.approx([64 * 64] * 2, abs=0.02)
    rank = write("nothing")
    assert rank.returncode == 120 and rank.stderr.count(LACKS_BLOCK_1) == 1, rank.stderr


def test_the_last_plain_process_names_a_block_that_nobody_has_sent(shared_pool):
    rank = run(shared_pool, "plain", "start(2, run='r'); put([0, 1], 0)")
    assert (rank.returncode, rank.stderr) == (
        0, f"tidepool: step 0 of plain/r is {LACKS_BLOCK_1} of field 'u'. "
           "No later step is published until another process sends the rest\n")


def test_the_pool_remembers_who_has_left_an_idle_run(make_pool):
    pool = make_pool(3, "--idle-time", 1)
    text = "start(2); put(range(2 - rank), rank)"
    assert_passes(run(pool, "jet", text, **under_srun(1, 2)))
    wait_until(lambda: tidepool.results(pool.store)["jet"].state() == "idle", what="the run to go idle")
    rank = run(pool, "jet", text, **under_srun(0, 2))
    assert rank.returncode != 0 and LACKS_BLOCK_1 in rank.stderr, rank.stderr


def test_a_writer_is_on_the_roster_once_it_has_opened_the_run(shared_pool):
    """Rank 0 stops at once, and has yet to send step 0."""
    text = "start(run='r'); os.kill(os.getpid(), 9)"
    assert run(shared_pool, "roster", text, **under_srun(0, 2000)).returncode == -signal.SIGKILL
    assert_quiet(run(shared_pool, "roster", "start(run='r'); put([1, 2, 3])"))


def test_a_rank_replaces_its_uplink_between_steps(make_pool):
    """Only an uplink tells the pool that the run is alive."""
    pool = make_pool(3)
    with tidepool.connect(pool.file) as client:
        client.open("jet", fields={"u": tidepool.Field((4,), "float32", 1, lossless=True)})
        [first] = uplinks(pool.dir)
        os.kill(first, signal.SIGKILL)
        wait_until(lambda: set(uplinks(pool.dir)) - {first}, what="another uplink")


def test_a_forked_child_does_not_keep_its_parent_s_uplink(make_pool):
    pool = make_pool(3)
    child = int(run(pool, "jet", """
start()
if child := os.fork():
    print(child)
    os._exit(0)
os.closerange(0, 3)
time.sleep(60)""").stdout)
    try:
        await_no_uplink(pool.dir)
    finally:
        os.kill(child, signal.SIGKILL)


def test_a_block_may_move_to_a_rank_that_is_between_two_connections(shared_pool):
    slow = "start(3); put([0], 1); pool.close(); pause(); start(3); put([1, 2, 3], 1); put([2], 2)"
    with slow_rank(shared_pool, "moving", slow, **under_srun(1, 2)):
        quick = "start(3); put(range(4), 0); put([0, 1, 3], 2); put([1], 1); pool.close()"
        assert_passes(run(shared_pool, "moving", quick, **under_srun(0, 2)))
    assert tidepool.results(shared_pool.store)["moving"].steps() == [0, 1, 2, 3]
