"""A run that its writers finish is closed once its last step is published, and not before."""

import numpy as np
import pytest

import tidepool
from support.launchers import OPEN_MPI
from support.processes import wait_until
from writer.ranks import assert_quiet, launch, run, slow_rank, under_srun

FIELDS = {"u": tidepool.Field((4,), "float32", 1, lossless=True)}
BLOCK = np.ones(4, "float32")


def marks(pool, name):
    return [mark for mark in ("finished", "closed") if any((pool.store / name).glob(f"*/{mark}"))]


def assert_finished(pool, name, steps):
    wait_until(lambda: marks(pool, name) == ["finished", "closed"], what="the run to be closed as finished")
    assert tidepool.results(pool.store)[name].steps() == steps


def test_every_rank_may_finish_at_once(shared_pool):
    assert_quiet(launch(OPEN_MPI, 8, shared_pool, "all", "start(8); put(range(5), rank); sim.finish(4)"))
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
        tidepool.connect(token).open("hers", step_stride=10, fields=FIELDS)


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
    assert_quiet(launch(OPEN_MPI, 2, shared_pool, "stopped", text, NOTE=tmp_path / "rank0"))
    assert_finished(shared_pool, "stopped", [0, 1, 2])
