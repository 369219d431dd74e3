"""A scheduler sends SIGTERM, and SIGKILL a few seconds later. The drainers' machines do not come back."""

import errno
import shutil
import signal
import time

import pytest

from faults.rig.shim import Call
from faults.test_parity import Step
from support.dashboard import running_dashboard
from support.processes import wait_until

GRACE_S = 5
STORES = {"quick": None,
          "slow": (Call.WRITE | Call.SYNC, {"delay_s": 1.5}),
          "full": (Call.WRITE, {"error": errno.ENOSPC}),
          "dead": (Call.ANY_FILE, {"error": errno.EIO}),
          "hung": (Call.ANY_FILE, {"delay_s": 600})}


def preempt(helpers):
    """Gives their exit statuses."""
    for helper in helpers:
        helper.signal(signal.SIGTERM)
    deadline = time.monotonic() + GRACE_S
    while time.monotonic() < deadline and any(helper.running() for helper in helpers):
        time.sleep(0.05)
    statuses = [helper.process.poll() for helper in helpers]
    for helper in helpers:
        helper.kill()
        shutil.rmtree(helper.dir)
    return statuses


@pytest.mark.parametrize("store", STORES)
def test_half_of_a_pool_drains_within_its_grace_whatever_the_store_does(make_drill, store):
    site = make_drill(helpers=8, named=False).site
    step = Step(site)
    if STORES[store]:
        calls, fault = STORES[store]
        site.break_store(calls, **fault)
    assert preempt(step.data_holders[:4]) == [0] * 4
    step.data_holders[4].destroy()
    site.mend_files()
    step.finish()


def test_swings_of_the_pool_leave_no_surplus_while_the_store_is_down(make_drill):
    site = make_drill(helpers=8, named=False).site
    step = Step(site)
    step.break_store()
    for _ in range(4):
        going = site.running()[3:7]  # The seeds stay.
        site.grow(4)
        step.break_store()
        assert preempt(going) == [0] * 4
    sent = 32 << 20
    with running_dashboard(site.file) as dashboard:
        wait_until(lambda: sent < sum(dashboard.metric("helper_staged_bytes")) < 2.25 * sent,
                   what="at most two copies of each block")
    site.mend_files()
    step.finish()
