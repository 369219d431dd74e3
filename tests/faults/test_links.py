"""Links are cut or slowed, with each helper in a network namespace of its own."""

import signal
import time
from dataclasses import replace

import pytest

from faults.history.record import BUSY, IN_DOUBT
from faults.history.workload import BRISK

BOTH_WAYS = ("input", "output")
RANKS_HOST = 100


@pytest.fixture
def drill(make_drill):
    return make_drill(namespaces=True).start_usual_load()


def cut_off(drill, victim, *cut):
    """More ranks begin once the victim is clogged, and they have not yet learnt to avoid it."""
    drill.simulation(replace(BRISK, name="late")).spawn()
    drill.site.in_role("assembler", "late")
    drill.await_burst()
    drill.site.network.cut(victim.host, *cut)
    time.sleep(0.6)
    drill.start()
    drill.await_progress()
    drill.await_progress()
    assert drill.site.network.has_dropped(victim.host)


@pytest.mark.parametrize("directions", [BOTH_WAYS, ["input"], ["output"]], ids=["both", "deaf", "mute"])
def test_assembler_cut_off_briefly(drill, directions):
    victim = drill.site.in_role("assembler", "wide")
    cut_off(drill, victim, directions)
    drill.site.network.mend(victim.host)
    drill.await_progress()
    drill.finish()


def test_member_cut_off_until_replaced(drill):
    victim = drill.site.in_role("member", "lagging")
    cut_off(drill, victim)
    drill.site.await_replaced(victim)
    drill.site.network.mend(victim.host)
    drill.site.await_state(victim, "active")
    drill.await_progress()
    drill.finish()


@pytest.mark.parametrize("role", ["assembler", "holder"])
def test_cut_off_from_helpers_but_not_from_ranks_or_etcd(drill, role):
    victim = drill.site.in_role(role, "wide")
    cut_off(drill, victim, BOTH_WAYS, [helper.host for helper in drill.site.running()])
    drill.finish()


def test_cut_off_from_ranks_and_etcd_but_not_from_helpers(drill):
    cut_off(drill, drill.site.in_role("assembler", "wide"), BOTH_WAYS, [0])
    drill.finish()


def test_a_cut_heals_and_then_another_member_dies(drill):
    """By the end of the cut, TCP retransmits only every 6 s."""
    healed, victim, _ = drill.site.ledger_members("brisk")
    drill.site.network.cut(healed.host, ["input"], [helper.host for helper in drill.site.running()])
    time.sleep(7)
    drill.site.network.mend(healed.host)
    time.sleep(1.5)
    drill.await_burst()
    victim.destroy()
    drill.await_progress()
    drill.finish()


@pytest.mark.parametrize("rate", ["20mbit", "500kbit"])
def test_slow_link(drill, rate):
    drill.await_burst()
    drill.site.network.throttle(drill.site.in_role("assembler", "wide").host, rate)
    for _ in range(3):
        drill.await_progress()
    drill.finish()


def test_drainer_cut_off(drill):
    victim = drill.site.in_role("assembler", "lagging")
    drill.site.network.cut(victim.host, BOTH_WAYS, [helper.host for helper in drill.site.running()])
    victim.signal(signal.SIGTERM)
    drill.await_progress()
    drill.site.network.mend(victim.host)
    victim.await_drained()
    drill.finish()


def test_ranks_cut_off(make_drill):
    """They may be left in doubt, but are still answered in time."""
    drill = make_drill(namespaces=True)
    network = drill.site.network
    drill.simulation(BRISK, network.on(RANKS_HOST)).spawn()
    drill.start()
    drill.await_progress()
    network.cut(RANKS_HOST, ["input"])
    drill.await_refusals(outcomes=(BUSY, IN_DOUBT))
    network.mend(RANKS_HOST)
    drill.finish(one_fault=False)
