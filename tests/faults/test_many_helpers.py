"""Several helpers fail. That may cost time, BUSY and IN_DOUBT, but never a lost or wrong result."""

import contextlib
import errno
import shutil
import signal
import time

from faults.history.record import BUSY, IN_DOUBT, SAVED
from faults.history.workload import BRISK
from faults.rig.drill import Drill, assert_kept
from faults.rig.network import TIED
from faults.rig.shim import Call
from support.layout import RunPattern
from support.processes import wait_until


def unpublished(site):
    return site.status()["simulations"][0].get("unpublished", [])


def test_a_whole_failure_domain_is_lost(make_drill):
    drill = make_drill(9, helpers_per_domain=3).start_usual_load()
    machine = drill.site.running()[3:6]
    drill.await_burst()
    for helper in machine:
        helper.signal(signal.SIGKILL)
    drill.await_progress()
    drill.finish(one_fault=False)


def test_a_pool_that_was_starved_of_cpu_recovers(make_drill):
    """Its helpers run one at a time, each for a moment in 6 s, so that their leases lapse again and again."""
    drill = make_drill(24, helpers_per_domain=4).start_usual_load()
    helpers = drill.site.running()
    with drill.site.paused():
        for helper in helpers * 3:
            helper.signal(signal.SIGCONT)
            time.sleep(0.005)
            helper.signal(signal.SIGSTOP)
            time.sleep(6 / len(helpers))
    drill.await_progress()
    wait_until(lambda: {helper["state"] for helper in drill.site.status()["helpers"]} == {"active"})
    drill.finish(one_fault=False)


def test_one_helper_after_another_restarts(drill):
    for helper in drill.site.running():
        drill.await_burst()
        helper.restart()
    drill.finish(one_fault=False)


def test_one_ledger_member_after_another_is_lost(drill):
    """The pool has replaced each before the next goes, so there is one fault at a time."""
    for helper in drill.site.ledger_members("lagging"):
        drill.site.grow(1)
        drill.await_burst()
        helper.destroy()
        drill.site.await_replaced(helper)
    drill.finish()


def test_the_whole_pool_is_killed_and_resumed(pool):
    with contextlib.closing(Drill(pool, TIED)) as drill:
        drill.start_usual_load()
        for helpers in 5, 3:
            drill.await_burst()
            pool.kill()
            drill.await_refusals(1)
            pool.up(helpers)
            drill.await_progress()
        drill.await_burst()
        pool.down()
        pool.up(4)
        drill.finish(one_fault=False)


def test_blocks_that_are_staged_too_late_stay_refused(drill):
    """Their records reach the disks after the rank's cut-off, beside retries with other bytes."""
    for helper in drill.site.running():
        helper.shim.set(Call.SYNC, f"{helper.dir}/records/", delay_s=1.3)
    drill.await_refusals(30)
    drill.site.mend_files()
    histories = drill.finish(one_fault=False)
    assert any(attempt.variant and attempt.outcome == SAVED for attempt in histories[0].attempts)


def test_two_ledger_members_pause_at_once(drill):
    first, second, _ = drill.site.ledger_members("brisk")
    drill.await_burst()
    with first.paused(), second.paused():
        time.sleep(3)
    drill.finish(one_fault=False)


def test_commits_that_two_members_sync_too_late_are_in_doubt_and_never_refused(drill):
    for member in drill.site.ledger_members("brisk")[:2]:
        member.shim.set(Call.SYNC, f"{member.dir}/votes/", delay_s=600)
    drill.await_refusals(2 * BRISK.ranks, outcomes=(BUSY, IN_DOUBT))
    drill.site.mend_files()
    histories = drill.finish(one_fault=False)
    assert any(attempt.outcome == IN_DOUBT for attempt in histories[1].attempts)


def test_forget_frees_a_ledger_that_waits_for_a_lost_disk(drill):
    lost, restarted, intact = drill.site.ledger_members("lagging")
    drill.await_burst()
    restarted.kill()
    lost.destroy()
    restarted.restart()
    drill.site.await_state(lost, "silent")
    assert lost in drill.site.ledger_members("lagging")
    assert intact.id in drill.site.refusal("forget", intact.id)
    drill.site.run("forget", lost.id)
    drill.site.await_replaced(lost)
    drill.finish(one_fault=False)


def test_a_block_that_loses_both_copies_is_reported_and_a_resend_repairs_it(make_drill):
    drill = make_drill(3)
    site = drill.site
    simulation = drill.simulation(BRISK)
    *victims, survivor = site.running()
    doomed, others = [0, 1, 2, 3], [4, 5, 6, 7]

    def await_saved(blocks):
        wait_until(lambda: {*blocks} <= {one.block for one in simulation.attempts() if one.outcome == SAVED})

    first = simulation.spawn(others, last_step=0)
    simulation.stragglers.append(first)
    drill.start()
    with victims[0].paused():
        simulation.release_stragglers()
        await_saved(others)
    # The doomed come last, so that no repair can ever give the survivor a copy of them.
    site.break_store(Call.NAME, f"/{RunPattern(name='brisk', run='first').steps}/", error=errno.ENOSPC)
    survivor.shim.set(Call.WRITE, f"{survivor.dir}/records/", error=errno.ENOSPC)
    simulation.join(doomed, last_step=0)
    await_saved(doomed)
    # Rank 0 sends step 0 twice, which must not be what repairs it.
    wait_until(lambda: sum(one.block == 0 and one.outcome == SAVED for one in simulation.attempts()) == 2)
    wait_until(lambda: [step["saved"] for step in unpublished(site)] == [BRISK.ranks])
    with site.paused():
        for helper in victims:
            helper.kill()
            shutil.rmtree(helper.dir / "records")
    for helper in victims:
        helper.restart()
    site.mend_files()

    def steps_reported():
        return [step for step in unpublished(site) if str(step["problem"]).startswith("lost")]
    [step] = wait_until(steps_reported, what="the loss to be reported")
    assert step["at_fault"]["u"] == doomed and simulation.watcher.steps() == ()
    simulation.join(doomed, last_step=0)
    drill.await_published(simulation, 0)
    assert_kept(simulation.history(), one_fault=False)
