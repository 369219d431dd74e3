"""`scale`, with helpers that are well, dead or paused."""

import os
import shutil
import signal
from pathlib import Path

from support.build import run_tidepool
from support.processes import is_running, kill_and_wait, wait_until
from support.small_run import assert_published, open_run, save


def test_grows_and_shrinks_under_a_half_built_step(pool):
    first = pool.helper_pids()
    pool.scale(20)
    grown = pool.helpers()
    assert len(grown) == len(pool.settings()["seeds"]) == 20
    earlier_file = shutil.copy(pool.file, pool.dir / "earlier.toml")
    run = open_run(pool.file)
    save(run, 0, [0, 1, 2])

    pool.scale(4)
    assert {helper["id"]: helper["pid"] for helper in pool.status()["helpers"]} == first
    for helper in grown[4:]:
        assert not Path(helper["dir"]).exists()
    assert len(pool.settings()["seeds"]) == 4
    assert "4 active" in run_tidepool("status", earlier_file).stdout
    save(run, 0, [3])
    assert_published(pool.store, [0])


def test_never_goes_below_three(pool):
    assert "3 to 4096" in pool.refusal("scale", 2)
    assert len(pool.helpers()) == 4


def test_dead_helpers_are_restarted_to_stay_or_to_drain(make_pool):
    pool = make_pool(5)
    run = open_run(pool.file)
    save(run, 0, [0, 1, 2])
    pids = pool.helper_pids()
    kill_and_wait([pids["h0002"], pids["h0005"]])
    pool.scale(4)
    assert [(helper["id"], helper["state"]) for helper in pool.status()["helpers"]] == [
        (f"h000{number}", "active") for number in range(1, 5)
    ]
    save(run, 0, [3])
    assert_published(pool.store, [0])


def test_a_paused_helper_is_resumed_only_if_it_must_leave(make_pool):
    pool = make_pool(5)
    save(open_run(pool.file), 0, [0])
    pids = pool.helper_pids()
    os.kill(pids["h0001"], signal.SIGSTOP)
    os.kill(pids["h0005"], signal.SIGSTOP)
    pool.scale(4)
    wait_until(lambda: not is_running(pids["h0005"]))
    assert [helper["id"] for helper in pool.helpers("silent")] == ["h0001"]
    os.kill(pids["h0001"], signal.SIGCONT)
    wait_until(lambda: len(pool.helpers()) == 4)


def test_a_helper_drained_by_hand_is_replaced(pool):
    os.kill(pool.helper_pids()["h0002"], signal.SIGTERM)
    wait_until(lambda: "h0002" not in pool.helper_pids())
    pool.scale(4)
    assert len(pool.helpers()) == len(pool.status()["helpers"]) == 4
