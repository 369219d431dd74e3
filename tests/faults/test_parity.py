"""Half of a step's blocks wait in stripes when the fault strikes. The rest come later."""

import collections
import errno
import re
import shutil
import signal
import time

import pytest

from faults.rig.shim import Call
from support.layout import RunPaths
from support.processes import wait_until

LEASE_S = 5
RECORD, STRIPE = b"TIDE\x02\x00\x01\x00", b"TIDE\x0c\x00\x01\x00"  # How their envelopes start.


def entries(helper, kind):
    """Named by the length and checksum in their envelopes."""
    return {entry for file in helper.dir.glob("records/*.seg")
            for entry in re.findall(kind + b".{16}", file.read_bytes(), re.DOTALL)}


class Step:
    """One step of 64 blocks that do not compress, on 8 helpers in as many domains."""

    def __init__(self, site):
        self.site = site
        for attempt in range(5):  # A sender that is short of CPU builds up no queue, and makes no stripe.
            self.prefix = f"try{attempt}"
            self.name = f"{self.prefix}-0"
            if self.begin():
                return
        pytest.fail("no block got parity")

    def begin(self):
        self.records = [self.site.dir / f"{self.prefix}-{half}.tsv" for half in range(2)]
        self.start = time.time() + 0.5
        helpers = self.site.running()
        earlier = set().union(*(entries(helper, RECORD) | entries(helper, STRIPE) for helper in helpers))
        for helper in helpers:  # Only records that queue in the uplink make stripes.
            helper.shim.set(Call.SYNC, f"{helper.dir}/records", delay_s=0.04)
        self.send(0)
        self.site.mend_files()
        held = {helper: entries(helper, RECORD) - earlier for helper in helpers}
        stripes = {helper: len(entries(helper, STRIPE) - earlier) for helper in helpers}
        copies = collections.Counter(record for records in held.values() for record in records)
        only_copies = {helper: sum(copies[record] == 1 for record in held[helper]) for helper in helpers}
        self.data_holders = sorted(helpers, key=only_copies.get, reverse=True)
        self.only_copies = only_copies
        self.parity_holder = max(helpers, key=stripes.get)
        return only_copies[self.data_holders[0]] and stripes[self.parity_holder]

    def send(self, half):
        options = "--simulations 1 --ranks 64 --steps 1 --run 0 --block 16x128x128 --kind noise --encode rank"
        self.site.run("generate", *options.split(), "--processes", 1, "--no-watch", "--start-at", self.start,
                      "--prefix", self.prefix, "--part", f"{half}/2", "--record", self.records[half])

    def break_store(self):
        self.site.break_store(Call.ANY_FILE, error=errno.EIO)

    def finish(self):
        self.send(1)
        wait_until(RunPaths(self.site.store, self.name, "0").published, 60, "the step to be published")
        self.site.run("verify", "--allow-in-doubt", "--record", *self.records)


@pytest.fixture
def step(make_drill):
    return Step(make_drill(helpers=8).site)


def test_a_data_holder_is_lost(step):
    step.data_holders[0].destroy()
    step.finish()


def test_the_parity_holder_is_lost(step):
    step.parity_holder.destroy()
    step.finish()


def test_a_data_holder_stays_paused(step):
    step.data_holders[0].signal(signal.SIGSTOP)
    step.finish()


def test_a_data_holder_returns_with_an_empty_disk(step):
    step.data_holders[0].destroy()
    step.data_holders[0].restart()
    step.finish()


@pytest.mark.parametrize("is_member", [False, True], ids=["a holder's", "a member's"])
def test_the_whole_pool_is_killed_and_one_disk_is_lost(step, is_member):
    """Restarted members cannot tell a fellow's new folder from one that took its id after a drain."""
    helpers, members = step.site.running(), step.site.ledger_members(step.name)
    victim = next(helper for helper in step.data_holders if (helper in members) == is_member)
    assert step.only_copies[victim] > 0
    for helper in helpers:
        helper.signal(signal.SIGSTOP)
    for helper in helpers:
        helper.kill()
    shutil.rmtree(victim.dir)
    for helper in helpers:
        helper.restart()
    if is_member:
        step.site.run("forget", victim.id)
    step.finish()


def test_the_whole_pool_drains(step):
    step.site.drain(step.site.running())
    for helper in list(step.site.members.values())[:3]:
        helper.restart()
    step.finish()


def test_half_of_the_pool_drains_while_the_store_is_down_and_then_a_disk_is_lost(step):
    members = step.site.ledger_members(step.name)  # They could not leave without the store.
    step.break_store()
    step.site.drain([helper for helper in step.data_holders if helper not in members][:4])
    max(step.site.running(), key=lambda helper: len(entries(helper, RECORD))).destroy()
    step.site.mend_files()
    step.finish()


@pytest.mark.parametrize("fault", [{"error": errno.EIO}, {"delay_s": 600}], ids=["down", "hung"])
def test_what_is_rebuilt_while_the_store_is_down_survives_the_next_loss(step, fault):
    members = step.site.ledger_members(step.name)
    first, second, *_ = (helper for helper in step.data_holders if helper not in members)
    step.site.break_store(Call.ANY_FILE, **fault)
    first.destroy()
    step.site.await_state(first, "silent")
    second.destroy()
    step.site.mend_files()
    step.finish()


@pytest.mark.parametrize("fault", [{"error": errno.EIO}, {"delay_s": 600}], ids=["down", "hung"])
def test_two_machines_lose_power_a_lease_apart_while_the_store_is_down(step, fault):
    members = step.site.ledger_members(step.name)
    first, second, *_ = (helper for helper in step.data_holders if helper not in members)
    step.site.break_store(Call.ANY_FILE, **fault)
    first.signal(signal.SIGSTOP)  # As with a power loss, no link closes.
    time.sleep(LEASE_S)
    second.signal(signal.SIGSTOP)
    for helper in first, second:
        helper.destroy()
    step.site.mend_files()
    step.finish()


@pytest.mark.parametrize("role", ["data", "parity"])
def test_a_disk_dies_under_its_helper_while_the_store_is_down_and_then_another_is_lost(step, role):
    first = step.parity_holder if role == "parity" else step.data_holders[0]
    second = next(helper for helper in step.data_holders if helper is not first)
    step.break_store()
    shutil.rmtree(first.dir)
    time.sleep(LEASE_S)
    second.destroy()
    first.kill()
    step.site.mend_files()
    step.finish()


@pytest.mark.parametrize("role", ["data", "parity"])
def test_a_pool_that_bears_two_failures_loses_two_holders_at_once_while_the_store_is_down(make_drill, role):
    site = make_drill(helpers=8).site
    site.run("failures", 2)
    step = Step(site)
    first = step.parity_holder if role == "parity" else step.data_holders[0]
    second = next(helper for helper in step.data_holders if helper is not first)
    step.break_store()
    with site.paused():
        first.destroy()
        second.destroy()
    site.await_state(second, "silent")
    site.mend_files()
    step.finish()
