"""A helper loses its disk while it writes a pack, whatever made it write."""

import signal

import pytest

from faults.history.record import SAVED
from faults.history.workload import Load
from faults.rig.drill import assert_kept
from faults.rig.shim import Call
from support.layout import RunPaths
from support.processes import wait_until

SPREAD = Load("spread", ranks=36, block_shape=(2, 16, 16), period_s=0.2)
BROAD = Load("broad", ranks=168, block_shape=(2, 16, 16), period_s=0.2)  # Enough to be written early.
LAST_STEP = 3


def await_acknowledged(simulation, count):
    def saved():
        return {(one.step, one.block) for one in simulation.attempts() if one.outcome == SAVED}
    wait_until(lambda: len(saved()) >= count, 60, f"{count} blocks to be saved")


def test_what_an_unfinished_upload_left_is_no_pack(make_drill):
    drill = make_drill()
    simulation = drill.simulation(SPREAD)
    simulation.spawn(range(SPREAD.ranks - 1), last_step=LAST_STEP)
    simulation.stragglers.append(simulation.spawn([SPREAD.ranks - 1], last_step=LAST_STEP))
    drill.start()
    await_acknowledged(simulation, SPREAD.ranks - 1)
    run = RunPaths(drill.site.store, SPREAD.name)
    for name in "cut-1.pack", "cut-2.stripe":
        (run.step(0) / name / "upload").mkdir(parents=True)
    simulation.release_stragglers()
    drill.await_published(simulation, LAST_STEP)
    assert_kept(simulation.history(), one_fault=False)


@pytest.mark.parametrize("cause", ["publish", "drain"])
def test_a_writer_loses_its_disk_before_its_pack_is_named(make_drill, cause):
    drill = make_drill(12)
    site = drill.site
    helpers = site.running()
    simulation = drill.simulation(SPREAD)
    simulation.spawn(range(SPREAD.ranks - 1), last_step=LAST_STEP)
    simulation.stragglers.append(simulation.spawn([SPREAD.ranks - 1], last_step=LAST_STEP))
    drill.start()
    await_acknowledged(simulation, (LAST_STEP + 1) * (SPREAD.ranks - 1))

    for helper in helpers:
        helper.shim.set(Call.NAME, ".pack", delay_s=30)
    leavers = helpers[4:] if cause == "drain" else []
    for helper in leavers:
        helper.signal(signal.SIGTERM)
    if cause == "publish":
        simulation.release_stragglers()
    wait_until(lambda: any(helper.shim.has_struck() for helper in helpers), what="a pack to be written")
    lost = next(helper for helper in helpers if helper.shim.has_struck())
    lost.destroy()
    site.mend_files()
    for helper in leavers:
        if helper is not lost:
            helper.await_drained()

    simulation.release_stragglers()
    drill.await_published(simulation, LAST_STEP)
    assert_kept(simulation.history(), one_fault=False)


def test_packs_are_written_before_the_last_block_comes_and_their_writer_may_lose_its_disk(make_drill):
    drill = make_drill(4)  # Few enough that each has records for a file.
    helpers = drill.site.running()
    for helper in helpers:
        helper.shim.set(Call.NAME, ".pack", delay_s=30)
    simulation = drill.simulation(BROAD)
    simulation.spawn(range(BROAD.ranks - 1), last_step=0)
    simulation.stragglers.append(simulation.spawn([BROAD.ranks - 1], last_step=0))
    drill.start()
    await_acknowledged(simulation, BROAD.ranks - 1)

    wait_until(lambda: any(helper.shim.has_struck() for helper in helpers), what="a pack to be written")
    next(helper for helper in helpers if helper.shim.has_struck()).destroy()
    drill.site.mend_files()

    simulation.release_stragglers()
    drill.await_published(simulation, 0)
    assert_kept(simulation.history(), one_fault=False)
