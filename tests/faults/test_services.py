"""etcd or the store fails. That may cost time and BUSY, but never a lost or wrong result."""

import errno
import time

import pytest

from faults.rig.shim import Call
from support.processes import wait_until

LEASE_S = 5


def test_etcd_loses_its_leader_during_a_drain(make_drill):
    drill = make_drill(etcd_members=3).start_usual_load()
    leaver = drill.site.in_role("assembler", "lagging")
    leader = wait_until(lambda: next((member for member in drill.site.etcd if member.leads()), None))
    drill.await_burst()
    leader.kill()
    drill.site.drain([leaver])
    drill.await_progress()
    drill.finish()


def test_sends_and_publishing_go_on_without_etcd_and_one_helper(drill):
    victim = drill.site.in_role("assembler", "wide")
    [etcd] = drill.site.etcd
    etcd.kill()
    drill.await_burst()
    victim.destroy()
    time.sleep(LEASE_S + 1)
    drill.await_progress()
    etcd.start()
    drill.site.await_replaced(victim)
    drill.finish()


def test_all_leases_are_revoked_at_once(drill):
    [etcd] = drill.site.etcd
    leases = etcd.call("lease/leases")["leases"]
    assert len(leases) == len(drill.site.running())
    drill.await_burst()
    for lease in leases:
        etcd.call("lease/revoke", ID=lease["ID"])
    drill.await_progress()
    for helper in drill.site.running():
        drill.site.await_state(helper, "active")
    drill.finish(one_fault=False)


def test_all_leases_expire_while_the_helpers_are_paused(drill):
    [etcd] = drill.site.etcd
    drill.await_burst()
    with drill.site.paused():
        wait_until(lambda: "leases" not in etcd.call("lease/leases"), what="the leases to expire")
    drill.await_progress()
    drill.finish(one_fault=False)


def test_slow_store(drill):
    drill.site.break_store(Call.SYNC, delay_s=0.3)
    drill.await_progress()
    drill.site.mend_files()
    drill.finish()


@pytest.mark.parametrize("calls, fault", [
    (Call.WRITE, {"error": errno.ENOSPC}), (Call.SYNC, {"error": errno.EIO}),
    (Call.ANY_FILE, {"error": errno.EIO}), (Call.ANY_FILE, {"delay_s": 600}),
], ids=["full", "failing-sync", "down", "hung"])
def test_store_fails_until_staging_is_full(make_drill, calls, fault):
    drill = make_drill(options=["--staging-limit", "16MiB"]).start_usual_load()
    drill.await_burst()
    drill.site.break_store(calls, **fault)
    drill.await_refusals()
    drill.site.mend_files()
    drill.finish(one_fault=False)
