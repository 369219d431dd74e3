"""The pool grows and shrinks during bursts, and a helper fails meanwhile."""

import errno
import signal

import pytest

from faults.rig.shim import Call
from support.layout import RunPattern
from support.processes import wait_until

INSTALL, NOMINATE, DECIDED = "<36>", "<40>", "<38>"  # As in src/helper/ledger/messages.hpp.
BLOWS = pytest.mark.parametrize("blow", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])


def test_every_helper_is_replaced(drill):
    old = drill.site.running()
    drill.await_burst()
    drill.site.grow(3)
    drill.await_burst()
    drill.site.drain(old)
    drill.await_progress()
    drill.finish()


@BLOWS
def test_grow_and_shrink_with_a_member_out(drill, blow):
    victim, leaver, _ = drill.site.ledger_members("lagging")
    drill.await_burst()
    victim.signal(blow)
    added = drill.site.grow(3)
    drill.await_progress()
    drill.await_burst()
    drill.site.drain([leaver, *added[1:]])
    drill.await_progress()
    drill.finish()


@BLOWS
@pytest.mark.parametrize("before", [INSTALL, NOMINATE, DECIDED], ids=["install", "nominate", "decided"])
def test_drainer_struck_while_it_drives_handovers(make_drill, before, blow):
    """In a pool that was of three, it has every ledger. The old members are sealed at each of these moments.
    The new ones have no copy yet, or one that is undecided, or one whose decision is still untold."""
    drill = make_drill(3).start_usual_load()
    drill.site.grow(1)
    victim = drill.site.in_role("assembler", "wide")
    victim.shim.set(Call.REQUEST, before, signal=blow)
    drill.await_burst()
    victim.signal(signal.SIGTERM)
    victim.shim.await_strike()
    drill.await_progress()
    if blow == signal.SIGSTOP:
        victim.signal(signal.SIGCONT)
        victim.await_drained()
    drill.finish()


def test_drainer_killed_before_its_last_packs(make_drill):
    """In a pool that was of three, it is sure to hold blocks of every run."""
    drill = make_drill(3).start_usual_load()
    drill.await_progress()
    drill.site.grow(2)
    victim = drill.site.in_role("assembler", "lagging")
    victim.shim.set(Call.NAME, f"/{RunPattern(name='lagging', run='first').steps}/", signal=signal.SIGKILL)
    victim.signal(signal.SIGTERM)
    victim.shim.await_strike()
    victim.destroy()
    drill.await_progress()
    drill.finish()


@BLOWS
def test_new_member_struck_while_it_takes_a_ledger(make_drill, blow):
    drill = make_drill(3).start_usual_load()
    [victim] = drill.site.grow(1)
    victim.shim.set(Call.WRITE, f"{victim.dir}/votes/", signal=blow)
    drill.await_burst()
    leaver = drill.site.in_role("member", "lagging")
    leaver.signal(signal.SIGTERM)
    victim.shim.await_strike()
    leaver.await_drained()
    drill.await_progress()
    drill.finish()


def test_drain_while_the_store_is_down(drill):
    leavers = drill.site.ledger_members("lagging")[:2]
    drill.site.break_store(Call.ANY_FILE, error=errno.EIO)
    leavers[0].shim.await_strike()
    drill.await_burst()
    drill.site.drain(leavers)
    drill.site.running()[0].destroy()
    drill.site.mend_files()
    drill.finish(one_fault=False)


@BLOWS
def test_the_driver_of_a_repair_is_struck_just_before_its_nomination(drill, blow):
    """A member restarts, and whichever of the other two first has installed a successor is struck."""
    restarted, *drivers = drill.site.ledger_members("lagging")
    for driver in drivers:
        driver.shim.set(Call.REQUEST, NOMINATE, signal=blow)
    restarted.kill()
    wait_until(lambda: any(driver.shim.has_struck() for driver in drivers), what="a driver to be struck")
    drill.site.mend_files()
    restarted.restart()
    for driver in drivers:
        driver.signal(signal.SIGCONT)
        if blow == signal.SIGKILL and driver.shim.has_struck():
            driver.restart()
    drill.await_progress()
    drill.finish(one_fault=False)
