"""Runs of whole steps under faults: many fields, AMR with uneven writers, and particles."""

import contextlib
import copy
import shutil
import signal
from dataclasses import replace

import pytest

from faults.history.checker import check
from faults.history.record import CONFLICT, SAVED
from faults.history.whole_loads import AMR, MANY_FIELDS, PARTICLES
from faults.rig.drill import Drill, assert_kept
from faults.rig.network import TIED
from faults.rig.shim import Call, Shim
from support.build import BUILD


@pytest.mark.parametrize("blow", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_grow_and_shrink_with_a_member_out(make_drill, blow):
    drill = make_drill().start_whole_steps()
    victim, leaver, _ = drill.site.ledger_members(AMR.name)
    drill.await_burst()
    victim.signal(blow)
    drill.site.grow(1)
    drill.await_burst()
    drill.site.drain([leaver])
    drill.await_progress()
    histories = drill.finish()
    assert any(attempt.outcome == CONFLICT for history in histories for attempt in history.attempts)


def test_the_whole_pool_is_killed_and_resumed(make_drill):
    drill = make_drill().start_whole_steps()
    helpers = drill.site.running()
    drill.await_burst()
    for helper in helpers:
        helper.kill()
    for helper in helpers:
        helper.start()
    drill.await_progress()
    drill.finish(one_fault=False)


def test_an_assembler_is_lost_with_a_plugin_and_the_store_in_s3(s3_server, make_drill, tmp_path):
    shutil.copy(BUILD / "plugins" / "profile.so", tmp_path)
    (tmp_path / "new").mkdir()
    (tmp_path / "new/.tidepool-store").touch()  # As after any `init --offline`.
    s3_server.upload(tmp_path / "new")
    drill = make_drill(store=s3_server.location(), options=["--plugin-dir", tmp_path])
    drill.simulation(replace(AMR, plugins=("profile",), period_s=1)).spawn()
    drill.simulation(PARTICLES).spawn()
    drill.start()
    drill.await_progress()
    victim = drill.site.in_role("assembler", AMR.name)
    drill.await_burst()
    victim.destroy()
    drill.finish()


def test_the_only_writer_of_the_finest_level_dies_in_mid_step(make_drill):
    drill, finest = make_drill(3), AMR.ranks - 1
    shim = Shim(drill.site.dir / "rank.rule")
    simulation = drill.simulation(AMR)
    writer = simulation.spawn([finest], shim.variables)
    others = simulation.spawn(range(finest))
    drill.start()
    for life, writes in enumerate([1, 4, 7]):
        writer = simulation.join([finest], shim.variables) if life else writer
        drill.await_progress()
        shim.set(Call.SEND, "", skipped=writes, signal=signal.SIGKILL)
        assert writer.wait(60) == -signal.SIGKILL
    last = simulation.announce_end()
    assert others.wait(60) == 0
    history, index = drill.close_and_salvage(simulation)
    assert_kept(history)
    unended = index["steps"][-1]
    assert (unended["step"], unended["missing"]) == (AMR.number(last), [{"writer": finest}])


@pytest.mark.parametrize("load", [MANY_FIELDS, AMR, PARTICLES], ids=lambda load: load.name)
def test_a_forged_history_fails(shared_pool, load):
    with contextlib.closing(Drill(shared_pool, TIED)) as drill:
        drill.simulation(load).spawn()
        drill.start()
        drill.await_published(drill.simulations[0], 1)
        [sound] = drill.finish()
        published = drill.simulations[0].watcher.run[load.number(1)]
    with pytest.raises(KeyError, match="were sent"):
        load.read(2, published)

    def rules_broken(forge):
        history = copy.deepcopy(sound)
        forge(history)
        return {breach.rule for breach in check(history)}

    other = replace(sound.attempts[-1], step=1, block=0, variant=9, outcome=SAVED)
    assert "saved block replaced" in rules_broken(lambda history: history.attempts.append(other))
    assert rules_broken(lambda history: history.results[1].values.put(-1, 2)) == {"cells out of bound"}
    assert rules_broken(lambda history: [*history.results[1].analysis.values()][-1].update(count=0)) == {
        "cells not counted once"}
