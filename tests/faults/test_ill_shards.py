"""One of a store's folders is ill, is lost or is replaced, under the usual load."""

import errno
import glob
import os
import time
from pathlib import Path

import numpy as np
import pytest

import tidepool
from faults.history.reader import read_result
from faults.history.record import Result
from faults.history.workload import BRISK, Load
from faults.rig.shim import Call
from open_bugs.expecting import expect, open_bug
from support.processes import wait_until

ILL = 2
EVERY_CALL = Call.ANY_FILE | Call.STAT
ILLNESSES = {
    "slow": (Call.WRITE | Call.SYNC, {"delay_s": 5}),
    "full": (Call.WRITE | Call.NAME, {"error": errno.ENOSPC}),
    "silent": (EVERY_CALL, {"delay_s": 600}),
    "failing": (EVERY_CALL, {"error": errno.EIO}),
}


@pytest.fixture
def shards(tmp_path):
    """The first has the catalog."""
    return [tmp_path / f"shard{number}" for number in range(4)]


@pytest.fixture
def drill(make_drill, shards):
    for shard in shards:
        shard.mkdir()
        (shard / ".tidepool-store").touch()
    return make_drill(store="shards://" + "|".join(map(str, shards)))


def make_ill(helpers, folder, calls, **fault):
    for helper in helpers:
        helper.shim.set(calls, folder, **fault)


def packs_on(shard, pattern="*.pack"):
    """Unlike Path.rglob(), it passes over a folder that is tidied meanwhile."""
    return glob.glob(f"**/{pattern}", root_dir=shard, recursive=True)


@pytest.mark.parametrize("illness", ILLNESSES)
def test_runs_go_on_and_begin_beside_an_ill_shard(drill, shards, illness):
    site, (calls, fault) = drill.start_usual_load().site, ILLNESSES[illness]
    make_ill(site.running(), shards[ILL], calls, **fault)
    drill.await_progress()
    drill.simulation(Load("newcomer", ranks=3, block_shape=(2, 16, 16), period_s=0.25)).spawn()
    drill.start()
    with site.in_role("assembler", "brisk").paused():
        drill.await_progress()
    drill.await_progress()
    assert any(helper.shim.has_struck() for helper in site.running())
    drill.finish()


def test_whole_steps_and_their_indexes_go_to_other_shards(drill, shards):
    site = drill.start_whole_steps().site
    make_ill(site.running(), shards[ILL], Call.WRITE | Call.NAME, error=errno.ENOSPC)
    drill.await_progress()
    drill.await_progress()
    drill.finish()


def test_ranks_go_on_while_the_catalog_is_away(drill, shards):
    """A run's first pack on a folder needs the catalog, so each run has been on each shard before."""
    site = drill.start_usual_load().site
    folders = [shard / simulation.load.name for shard in shards[1:] for simulation in drill.simulations]
    wait_until(lambda: all(map(packs_on, folders)), 90, "a pack of each run on each shard")
    make_ill(site.running(), shards[0], EVERY_CALL, error=errno.EIO)
    time.sleep(1)
    packs = sum(len(packs_on(shard)) for shard in shards[1:])
    time.sleep(5)
    assert sum(len(packs_on(shard)) for shard in shards[1:]) > packs
    site.mend_files()
    drill.await_progress()
    drill.finish()


@open_bug("the catalog is asked who may read the run's folder there")
def test_a_run_begins_to_use_a_shard_while_the_catalog_is_away(make_drill, shards, tmp_path):
    for shard in shards[:2]:
        shard.mkdir()
        (shard / ".tidepool-store").touch()
    drill = make_drill(store=f"shards://{shards[0]}|{shards[1]}")
    make_ill(drill.site.running(), shards[1] / BRISK.name, EVERY_CALL, error=errno.EIO)
    drill.simulation(BRISK).spawn()
    drill.start()
    drill.await_progress()
    # Both are ill for a moment, or a write that has asked the catalog already could go on.
    make_ill(drill.site.running(), tmp_path / "shard*", EVERY_CALL, error=errno.EIO)
    time.sleep(1)
    assert not (shards[1] / BRISK.name).exists()
    make_ill(drill.site.running(), shards[0], EVERY_CALL, error=errno.EIO)
    time.sleep(8)
    packs = packs_on(shards[1])
    drill.site.mend_files()
    drill.await_progress()
    drill.finish()
    expect(packs, "the shard that answered got no pack")


def test_no_step_that_is_published_after_the_loss_of_a_shard_is_damaged(drill, shards):
    """The straggler's steps have packs there, and are published only afterwards."""
    site = drill.start_usual_load().site
    _, brisk, lagging = drill.simulations
    wait_until(lambda: packs_on(shards[ILL] / BRISK.name), what="a pack on that shard")
    for _ in range(5):
        drill.await_progress()
    for simulation in drill.simulations:
        simulation.watcher.stop()
    shards[ILL].rename(shards[ILL].with_name("gone"))
    for folder, _, files in os.walk(shards[ILL].with_name("gone")):
        for file in files:
            Path(folder, file).unlink(missing_ok=True)  # A write that has begun may still rename its file.
    time.sleep(1)
    first_sound = {simulation: len(simulation.watcher.run.steps()) for simulation in drill.simulations}
    assert first_sound[lagging] == 0
    last = {simulation: simulation.announce_end() for simulation in drill.simulations}
    for simulation in drill.simulations:
        simulation.watcher.run.wait(last[simulation], timeout=60)
    site.run("shards", "forget", ILL)

    def damaged(simulation):
        results = {step: read_result(simulation.watcher.run, simulation.load, step)
                   for step in range(last[simulation] + 1)}
        return [step for step, result in results.items() if not isinstance(result, Result)]

    for simulation in drill.simulations:
        assert all(step < first_sound[simulation] for step in damaged(simulation))
    report = site.run("fsck", check=False)
    assert report.returncode != 0 and damaged(brisk)
    named = [line for line in report.stdout.splitlines() if BRISK.name in line]
    assert all(any(f"step {step} is damaged" in line for line in named) for step in damaged(brisk))
    assert "lagging" not in report.stdout


def test_a_shard_is_replaced_under_load_while_a_helper_is_killed(drill, shards, tmp_path):
    site, added = drill.start_usual_load().site, tmp_path / "added"
    site.run("shards", "add", added)
    drill.await_burst()
    site.in_role("holder", "brisk").kill()
    site.run("shards", "retire", ILL)
    shards[ILL].rename(tmp_path / "retired")
    drill.await_progress()
    wait_until(lambda: packs_on(added, f"*@{len(shards)}.pack"), what="a helper to choose the added shard")
    drill.finish()


def test_a_new_run_gets_its_windows_beside_a_silent_shard(drill, shards, connect):
    site, (calls, fault) = drill.site, ILLNESSES["silent"]
    connect(site.file).open("first", "0", writer=0, writers=1)  # A store's first write marks every shard.
    make_ill(site.running(), shards[ILL], calls, **fault)
    sim = connect(site.file).open("jet", "0", writer=0, writers=1)
    for number in range(60):
        with sim.step(number) as step:
            step.put("u", np.full(8, number, "float32"), mean_over=2)
    sim.flush()
    results = tidepool.results("shards://" + "|".join(map(str, shards)))
    wait_until(lambda: 59 in results["jet"].steps(), 60, "the steps")
    assert results.wait("jet.over2", timeout=20).wait(58, timeout=20)["u_mean"][0] == 58.5
