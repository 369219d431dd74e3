"""What an operator sees, and does about dead simulations and lost helpers."""

import os
import shutil
import signal

import numpy as np
import pytest

import tidepool
from support.processes import kill_and_wait, wait_until
from support.small_run import EDGE, assert_published, open_run, save


def simulation(pool, name):
    return next(run for run in pool.status()["simulations"] if run["name"] == name)


def test_status_names_the_missing_blocks(shared_pool):
    run = open_run(shared_pool.file, "jet", run="a", first_step=100, step_stride=10)
    save(run, 100)
    save(run, 110, [2])
    assert_published(shared_pool.store, [100])
    jet = wait_until(lambda: (jet := simulation(shared_pool, "jet"))["published"] == 1 and jet)
    assert (jet["run"], jet["next_step"]) == ("a", 110)
    assert sorted(jet["ledger"]) == sorted(shared_pool.helper_pids())
    assert [(step["step"], step["missing"]) for step in jet["unpublished"]] == [(110, {"rho": [0, 1, 3]})]
    text = shared_pool.run("status", "--simulation", "jet").stdout
    assert "step 110: 1 of 4 blocks saved; missing rho 0-1, 3" in text


def test_status_names_the_blocks_that_overlap(shared_pool):
    run = open_run(shared_pool.file, "overlap")
    save(run, 0, [0, 1, 2])
    run.put(0, "rho", block=3, start=(2 * EDGE, 0, 0), data=np.zeros((EDGE,) * 3, np.float32))
    with pytest.raises(tidepool.InvalidBlock, match="overlap"):
        run.finish(0)
    wait_until(lambda: simulation(shared_pool, "overlap")["unpublished"][0]["problem"])
    assert simulation(shared_pool, "overlap")["unpublished"][0]["at_fault"] == {"rho": [2, 3]}


def test_a_killed_helper_is_never_shown_active(pool):
    kill_and_wait([pool.helper_pids()["h0001"]])
    assert [helper["id"] for helper in pool.helpers("silent")] == ["h0001"]


def test_status_answers_with_the_first_seed_paused(make_pool):
    pool = make_pool(3)
    save(open_run(pool.file), 0, [0, 1, 2])
    os.kill(pool.helper_pids()["h0001"], signal.SIGSTOP)
    assert "missing rho 3" in pool.run("status", timeout=10).stdout


def test_close_ends_a_run(shared_pool):
    import tidepool

    run = open_run(shared_pool.file, "dying")
    save(run, 0)
    save(run, 1, [0])
    assert "Unpublished steps: 1" in shared_pool.run("close", "dying").stdout
    assert_published(shared_pool.store, [0], "dying")
    dying = simulation(shared_pool, "dying")
    assert dying["closed"] and dying["unpublished"][0]["missing"] == {"rho": [1, 2, 3]}
    with pytest.raises(tidepool.Closed):
        save(run, 1, [1])
    shared_pool.run("close", "dying")


def test_close_does_not_guess_between_runs(shared_pool):
    for run in "ab":
        save(open_run(shared_pool.file, "twice", run=run), 0, [0])
    assert "(a, b)" in shared_pool.refusal("close", "twice")
    shared_pool.run("close", "twice", "--run", "a")
    runs = [run for run in shared_pool.status()["simulations"] if run["name"] == "twice"]
    assert {run["run"]: run["closed"] for run in runs} == {"a": True, "b": False}
    assert "nothing" in shared_pool.refusal("close", "nothing")
    assert "twice/c" in shared_pool.refusal("close", "twice", "--run", "c")


def test_only_a_silent_helper_can_be_forgotten(pool):
    assert "h0004" in pool.refusal("forget", "h0004")
    assert "nobody" in pool.refusal("forget", "nobody")
    helper = pool.helpers()[3]
    kill_and_wait([helper["pid"]])
    shutil.rmtree(helper["dir"])
    wait_until(lambda: pool.run("forget", "h0004", check=False).returncode == 0, what="its lease to expire")
    wait_until(lambda: [helper["id"] for helper in pool.helpers("lost")] == ["h0004"])
    pool.scale(4)
    assert len(pool.helpers()) == 4


def test_a_run_goes_on_after_its_whole_ledger_is_forgotten(make_pool):
    pool = make_pool(6)
    run = open_run(pool.file)
    save(run, 0)
    assert_published(pool.store, [0])
    members, pids = pool.ledger("jet"), pool.helper_pids()
    kill_and_wait([pids[member] for member in members])
    for member in members:
        wait_until(lambda: pool.run("forget", member, check=False).returncode == 0, what="its lease to end")
    save(run, 1)
    assert_published(pool.store, [0, 1])
