"""Ranks fail, lag or repeat themselves. All of them also resend old blocks, with the same and other bytes."""

import signal
import time
from dataclasses import replace

import pytest

import tidepool
from faults.history.record import CONFLICT, SAVED, UNANSWERED
from faults.history.workload import BRISK, WIDE
from faults.rig.drill import assert_kept
from faults.rig.shim import Call, Shim
from support.processes import is_stopped, wait_until

# A rank, and how many of its writes pass before the blow. To a shared uplink a send takes about four. A
# private one offers two copies, sends their parts, prepares and commits.
POINTS = pytest.mark.parametrize("block, points", [(0, range(4)), (2, range(1, 15, 3))],
                                 ids=["shared", "private"])


def start_with_shimmed_rank(drill, load, block):
    """That rank has a process to itself."""
    shim = Shim(drill.site.dir / "rank.rule")
    simulation = drill.simulation(load)
    rank = simulation.spawn([block], shim.variables)
    simulation.spawn(set(range(load.ranks)) - {block})
    drill.start()
    drill.await_progress()
    return simulation, rank, shim


@POINTS
def test_a_rank_pauses_at_each_point_of_a_send(make_drill, block, points):
    drill = make_drill()
    _, rank, shim = start_with_shimmed_rank(drill, WIDE, block)
    for writes in points:
        shim.set(Call.SEND, "", skipped=writes, signal=signal.SIGSTOP)
        wait_until(lambda: is_stopped(rank.pid), what="the rank to stop")
        time.sleep(1.3)
        rank.send_signal(signal.SIGCONT)
        drill.await_progress()
    drill.finish(paused_ranks=[block])


@POINTS
def test_a_rank_dies_at_each_point_of_a_send_and_starts_over(make_drill, block, points):
    drill = make_drill()
    simulation, rank, shim = start_with_shimmed_rank(drill, WIDE, block)
    for writes in points:
        shim.set(Call.SEND, "", skipped=writes, signal=signal.SIGKILL)
        assert rank.wait(30) == -signal.SIGKILL
        shim.clear()
        rank = simulation.join([block], shim.variables)
        drill.await_progress()
    [history] = drill.finish()
    assert any(attempt.outcome == UNANSWERED for attempt in history.attempts)


def test_every_block_is_sent_twice_at_once_while_a_member_dies(make_drill):
    drill = make_drill()
    simulation = drill.simulation(BRISK)
    simulation.spawn()
    simulation.spawn()
    drill.start()
    drill.await_progress()
    victim = drill.site.in_role("member", "brisk")
    drill.await_burst()
    victim.destroy()
    time.sleep(1)
    [history] = drill.finish()
    assert any(attempt.outcome == CONFLICT for attempt in history.attempts)


def test_a_straggler_is_100_steps_behind_during_a_resize(make_drill):
    drill = make_drill()
    simulation = drill.simulation(replace(BRISK, period_s=0.03))
    simulation.spawn_with_straggler()
    drill.start()
    wait_until(lambda: any(attempt.step > 100 for attempt in simulation.attempts()), 60)
    assert simulation.watcher.steps() == ()
    members = drill.site.ledger_members("brisk")
    drill.site.grow(1)
    drill.site.drain(members[:2])
    members[2].destroy()
    drill.finish()


def test_a_simulation_dies_in_mid_step_and_restarts_as_a_new_run(make_drill):
    drill = make_drill()
    first = drill.simulation(WIDE)
    first.spawn([0, 1], last_step=2)
    doomed = first.spawn(range(2, WIDE.ranks))
    drill.start()
    wait_until(lambda: any(attempt.step == 4 and attempt.outcome == SAVED for attempt in first.attempts()))
    drill.await_published(first, 2)
    drill.await_burst()
    doomed.kill()
    drill.site.in_role("assembler", "wide").destroy()
    [run] = drill.site.status()["simulations"]
    assert (run["unpublished"][0]["step"], run["unpublished"][0]["missing"]) == (3, {"u": [0, 1]})

    second = drill.simulation(replace(WIDE, run="second", first_step=2))
    second.spawn()
    drill.start()
    drill.await_published(second, 4)
    history, index = drill.close_and_salvage(first)
    assert_kept(history)
    assert list(history.results) == [0, 1, 2]
    assert [block["block"] for block in index["steps"][0]["missing"]] == [0, 1]
    with pytest.raises(tidepool.Closed):
        first.watcher.run.wait(3, timeout=30)

    first.kill()
    drill.simulations.remove(first)
    drill.finish()
    sources = tidepool.results(str(drill.site.store)).timeline("wide").sources()
    assert [sources[step] for step in range(4)] == ["first", "first", "second", "second"]


def test_salvage_gives_no_refused_bytes(make_drill):
    drill = make_drill()
    simulation = drill.simulation(BRISK)
    ranks = simulation.spawn(range(1, BRISK.ranks))
    drill.start()
    for helper in drill.site.running():
        helper.shim.set(Call.SYNC, f"{helper.dir}/records/", delay_s=1.3)
    drill.await_refusals()
    drill.site.mend_files()
    simulation.announce_end()
    assert ranks.wait(60) == 0
    history, _ = drill.close_and_salvage(simulation)
    assert_kept(history, one_fault=False)
    assert any(attempt.variant and attempt.outcome == SAVED for attempt in history.attempts)
