"""With three helpers, a faulty one has no replacement. Every promise still holds, with no IN_DOUBT."""

import errno
import signal

import pytest

from faults.rig.shim import Call


@pytest.fixture
def drill(make_drill):
    return make_drill(3).start_usual_load()


def test_one_is_lost_and_its_lease_expires(drill):
    victim = drill.site.in_role("assembler", "wide")
    drill.await_burst()
    victim.destroy()
    drill.site.await_state(victim, "silent")
    drill.await_progress()
    drill.finish()


def test_one_has_a_full_disk(drill):
    victim = drill.site.in_role("assembler", "wide")
    victim.shim.set(Call.WRITE, f"{victim.dir}/", error=errno.ENOSPC)
    victim.shim.await_strike()
    drill.await_progress()
    drill.await_progress()
    drill.finish()


def test_a_fourth_joins_and_one_leaves_while_one_is_paused(drill):
    victim, leaver, _ = drill.site.ledger_members("wide")
    drill.await_burst()
    victim.signal(signal.SIGSTOP)
    drill.site.grow(1)
    drill.await_burst()
    drill.site.drain([leaver])
    drill.await_progress()
    victim.signal(signal.SIGCONT)
    drill.await_progress()
    drill.finish()
