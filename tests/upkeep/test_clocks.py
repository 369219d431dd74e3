"""No one machine's time of day makes a step expire early, or keeps it."""

import email.utils
import os
import time
from pathlib import Path

import numpy as np
import pytest

import tidepool
from faults.conftest import make_drill  # noqa: F401
from faults.rig.members import FAKETIME
from support.bucket import serve_bucket
from support.build import run_program, run_tidepool
from support.layout import RunPaths
from support.processes import wait_until
from support.windows import wait_for_steps

pytestmark = pytest.mark.skipif(not FAKETIME, reason="needs libfaketime")
MONTH = 30 * 86400


def write(pool, names, **rule):
    with tidepool.connect(pool.file) as client:
        for name in names:
            with client.open(name, "0", writer=0, writers=1, **rule).step(0) as step:
                step.put("u", np.ones(4))
    for name in names:
        wait_until(RunPaths(pool.store, name, "0").manifest(0).exists)
    return [tidepool.results(pool.store)[name] for name in names]


@pytest.mark.parametrize("offset", ["-60d", "+60d"])
def test_the_oldest_helpers_machine_has_a_wrong_clock(make_drill, offset):  # noqa: F811
    site = make_drill(6, helpers_per_domain=2).site
    helpers = list(site.members.values())
    for helper in helpers:
        helper.use_false_clock()
        helper.restart()
    kept = write(site, [f"before{n}" for n in range(12)], expire_after=MONTH)
    for helper in helpers[:2]:
        helper.set_clock(offset)
    kept += write(site, [f"during{n}" for n in range(12)], expire_after=MONTH)
    site.run("expire", "before0", "--after", "31d")  # Every run is visited.
    for run in write(site, [f"brief{n}" for n in range(12)], expire_after=6):
        wait_for_steps(run, [])
    assert [run.steps() for run in kept] == [[0]] * len(kept)


@pytest.mark.parametrize("when_written, later", [("-60d", "+0"), ("+0", "+60d")])
def test_a_pool_on_one_machine_asks_the_store(make_pool, tmp_path, when_written, later):
    def set_clock(offset):
        (tmp_path / "new").write_text(offset + "\n")
        (tmp_path / "new").rename(tmp_path / "clock")
        time.sleep(2.5)  # Helpers look for a jump each second.

    (tmp_path / "clock").write_text("+0\n")
    pool = make_pool(0)
    pool.run("up", "--helpers", 3, env=os.environ | dict(
        LD_PRELOAD=str(FAKETIME), FAKETIME_TIMESTAMP_FILE=str(tmp_path / "clock"), FAKETIME_NO_CACHE="1",
        NO_FAKE_STAT="1", FAKETIME_DONT_FAKE_MONOTONIC="1"))
    set_clock(when_written)
    [kept] = write(pool, ["kept"], expire_after=MONTH)
    set_clock(later)
    pool.run("expire", "kept", "--after", "31d")
    pool.run("close", "kept")  # It is visited.
    time.sleep(2)
    pool.run("upkeep", "kept")
    assert kept.steps() == [0]


def test_a_wrong_clock_that_has_left_keeps_no_step(make_drill):  # noqa: F811
    site = make_drill(4, helpers_per_domain=3).site
    stray = list(site.members.values())[-1]
    stray.use_false_clock()
    stray.set_clock("-60d")
    site.drain([stray])
    stray.start()
    site.await_state(stray, "active")
    time.sleep(1)
    site.drain([stray])
    for run in write(site, ["a", "b", "c"], expire_after=1):
        wait_for_steps(run, [])


def test_the_command_has_a_wrong_clock(shared_pool):
    [run] = write(shared_pool, ["young"], expire_after=MONTH)
    shared_pool.run("upkeep", "young", env=os.environ | dict(
        LD_PRELOAD=str(FAKETIME), FAKETIME="+365d", NO_FAKE_STAT="1", FAKETIME_DONT_FAKE_MONOTONIC="1"))
    assert run.steps() == [0]


@pytest.fixture
def on_lustre(tmp_path):
    """Variables for a machine that dates the store's files by its own clock, which the test sets."""
    library, clock = tmp_path / "stamps.so", tmp_path / "clock"
    run_program("cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("client_stamps.c"))
    clock.write_text("+0\n")
    return os.environ | dict(LD_PRELOAD=f"{library} {FAKETIME}", FAKETIME_TIMESTAMP_FILE=str(clock),
                             FAKETIME_NO_CACHE="1", NO_FAKE_STAT="1", FAKETIME_DONT_FAKE_MONOTONIC="1")


def test_a_date_that_the_commands_own_clock_stamped_is_no_evidence(shared_pool, on_lustre, tmp_path):
    [run] = write(shared_pool, ["stamped"], expire_after=MONTH)
    (tmp_path / "clock").write_text("+365d\n")
    shared_pool.run("upkeep", "stamped", env=on_lustre)
    alone = run_tidepool("upkeep", shared_pool.store, "stamped", env=on_lustre, check=False)
    assert run.steps() == [0]
    assert alone.returncode and "second machine" in alone.stderr


def test_the_commands_own_date_does_not_bear_out_a_jump_of_a_pools_only_clock(make_pool, on_lustre, tmp_path):
    pool = make_pool(0)
    pool.run("up", "--helpers", 3, env=on_lustre)
    [kept] = write(pool, ["kept"], expire_after=MONTH)
    (tmp_path / "new").write_text("+60d\n")
    (tmp_path / "new").rename(tmp_path / "clock")
    time.sleep(2.5)  # Helpers look for a jump each second.
    pool.run("expire", "kept", "--after", "31d")
    pool.run("close", "kept")  # It is visited.
    time.sleep(2)
    assert kept.steps() == [0]


def test_a_local_pool_that_starts_with_a_wrong_clock_keeps_fresh_steps(make_pool, on_lustre, tmp_path):
    pool = make_pool(3)
    [kept] = write(pool, ["kept"], expire_after=MONTH)
    pool.run("down")
    (tmp_path / "clock").write_text("+365d\n")
    pool.run("up", env=on_lustre)
    pool.run("upkeep", "kept", env=on_lustre)
    [brief] = write(pool, ["brief"], expire_after=2)
    wait_for_steps(brief, [])
    assert kept.steps() == [0]


def test_a_bucket_s_clock_keeps_fresh_steps_from_a_wrong_one(make_pool, monkeypatch):
    with serve_bucket(monkeypatch) as bucket:
        bucket.headers["Date"] = email.utils.formatdate(usegmt=True)
        pool = make_pool(3, "--store", bucket.location)
        with tidepool.connect(pool.file) as client:
            with client.open("kept", "0", writer=0, writers=1, expire_after=MONTH).step(0) as step:
                step.put("u", np.ones(4))
        pool.down()
        run_tidepool("upkeep", bucket.location, "kept", env=os.environ | dict(
            LD_PRELOAD=str(FAKETIME), FAKETIME="+365d", FAKETIME_DONT_FAKE_MONOTONIC="1"))
        assert tidepool.results(bucket.location)["kept"].steps() == [0]
