"""However many helpers are silent, and whichever, an operator reaches the others."""

import os
import signal
import time

import pytest

from support.dashboard import running_dashboard
from support.processes import wait_until
from support.small_run import EDGE, assert_published, field_at, open_run, save


def pause_first(pool, count):
    """Returns their ids."""
    pids = dict(sorted(pool.helper_pids().items())[:count])
    for pid in pids.values():
        os.kill(pid, signal.SIGSTOP)
    return list(pids)


@pytest.mark.parametrize("helpers", [20, 128])
def test_with_the_first_16_paused_the_pool_is_up_and_they_are_named(make_pool, helpers):
    pool = make_pool(helpers)
    with running_dashboard(pool.file, "--interval", 0.2) as dashboard:
        paused = pause_first(pool, 16)
        alert = f"16 helpers not answering: {' '.join(paused)}"
        assert alert in pool.status()["alerts"]
        save(open_run(pool.file), 0)
        assert_published(pool.store, [0])
        assert pool.status()["simulations"][0]["stall_s"] > 0
        wait_until(lambda: dashboard.metric("run_stall_seconds"))
        assert alert in dashboard.pool()["alerts"]
        assert not any("did not answer" in sample["outage"] for sample in dashboard.pool()["samples"])
    with running_dashboard(pool.file) as dashboard:
        assert dashboard.metric("up") == [1] and dashboard.metric("helper_up").count(0) == 16
    pool.run("close", "jet", "--run", 0)


def test_the_stall_shows_while_the_first_16_of_20_are_paused(make_pool):
    pool = make_pool(20)
    runs = [open_run(pool.file, f"jet{i}") for i in range(8)]
    for run in runs:
        save(run, 0)
    paused = set(pause_first(pool, 16))
    stuck = next(i for i in range(8) if len(paused & set(pool.ledger(f"jet{i}"))) >= 2)
    began = time.monotonic()
    runs[stuck].put(1, "rho", 0, (0, 0, 0), field_at(1)[:EDGE])

    def blocked():
        run = pool.status()["simulations"][stuck]
        return run["state"] == "blocked" and run
    run = wait_until(blocked)
    assert 2 < run["stall_s"] < time.monotonic() - began and "ledger do not answer" in run["blocked_by"]
    for helper in pool.helpers("silent"):
        os.kill(helper["pid"], signal.SIGCONT)
    runs[stuck].flush(timeout=60)


def test_status_and_seeds_find_the_pool_though_no_seed_answers(make_pool):
    pool = make_pool(35)
    pause_first(pool, 32)
    status = pool.status()
    assert any(alert.startswith("32 helpers not answering") for alert in status["alerts"])
    assert any("No seed of the pool file answers" in alert for alert in status["alerts"])
    assert "seeds" in pool.run("seeds").stdout
