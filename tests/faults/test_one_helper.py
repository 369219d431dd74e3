"""One helper is killed, paused, or given a false clock. Every promise holds, with no IN_DOUBT."""

import datetime
import signal
import time

import pytest

from faults.rig.members import FAKETIME
from faults.rig.shim import Call
from support.layout import RunPattern

ROLES = ["assembler", "member", "holder"]


@pytest.mark.parametrize("role", ROLES)
def test_killed_for_good(drill, role):
    victim = drill.site.in_role(role, "wide")
    drill.await_burst()
    victim.destroy()
    drill.await_progress()
    drill.finish()


@pytest.mark.parametrize("role", ROLES)
def test_paused_briefly(drill, role):
    victim = drill.site.in_role(role, "wide")
    for seconds in 0.3, 1.2, 2.1:
        drill.await_burst()
        with victim.paused():
            time.sleep(seconds)
    drill.finish()


@pytest.mark.parametrize("seconds", [0, pytest.param(60, marks=pytest.mark.slow)])
def test_paused_until_replaced_and_then_for(drill, seconds):
    victim = drill.site.in_role("assembler", "wide")
    drill.await_burst()
    with victim.paused():
        drill.await_progress()
        drill.site.await_replaced(victim)
        time.sleep(seconds)
    drill.site.await_state(victim, "active")
    drill.await_progress()
    drill.finish()


def test_stuttering(drill):
    """The pauses are below, near and above the 150 ms after which a helper can be late."""
    victim = drill.site.in_role("assembler", "wide")
    for seconds in [0.05] * 20 + [0.14] * 10 + [0.4] * 4:
        with victim.paused():
            time.sleep(seconds)
        time.sleep(0.005)
    drill.finish()


@pytest.mark.parametrize("folder", ["manifests", "steps"], ids=["manifest", "pack"])
@pytest.mark.parametrize("blow", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_assembler_struck_just_before_it_creates(drill, folder, blow):
    """One that was paused creates its file late, after the others have published that step."""
    victim = drill.site.in_role("assembler", "wide")
    victim.shim.set(Call.NAME, f"/{getattr(RunPattern(name='wide', run='first'), folder)}/", signal=blow)
    victim.shim.await_strike()
    drill.await_progress()
    victim.signal(signal.SIGCONT)
    drill.await_progress()
    drill.finish()


@pytest.mark.skipif(not FAKETIME, reason="needs libfaketime")
def test_clock_jumps(make_drill):
    drill = make_drill(3)
    victim = drill.site.members["h1"]
    victim.use_false_clock()
    victim.restart()
    drill.start_usual_load()
    for offset in "+2h", "-400d", "+400d":
        drill.await_burst()
        victim.set_clock(offset)
        drill.await_progress()
    drill.site.grow(1)
    drill.site.drain([victim])
    drill.finish()
    logged = datetime.date.fromisoformat(victim.log.read_text().splitlines()[-1][:10])
    assert (logged - datetime.date.today()).days > 390, "the helper did not see the false clock"
