"""A pool that has just started has yet to find its users' runs."""

import time

import pytest

from faults.conftest import make_drill, make_site  # noqa: F401
from faults.rig.shim import Call
from support.processes import wait_until
from support.sized_runs import KIB, Noise
from support.writing import published
from usage.test_quota_edges import fill_quota


@pytest.mark.parametrize("slow", ["/another/", "/jet/"], ids=["another user's runs", "their own"])
def test_a_quota_stays_used_up_after_a_restart_while_the_store_is_surveyed(
        make_site, connect, slow):  # noqa: F811
    site = make_site(3, options=["--idle-time", "2"])
    site.run("quota", "ann", "--store", "8MB")
    token = site.token("ann")
    Noise(connect(site.file), 1, 64, name="another").save(0)
    published(site, "jet", fill_quota(Noise(connect(token), 1, 512 * KIB)) - 1)
    for name in "another", "jet":
        site.run("close", name)
    site.run("quota", "ann", "--store", "4MB")
    wait_until(lambda: not site.status("--brief")["simulations"], 60, "the runs to leave the pool")
    site.drain(site.running())
    site.grow(3)
    site.break_store(Call.OPEN | Call.STAT, slow, delay_s=600)  # As if there were many.
    run = Noise(connect(token), 1, 64 * KIB, name="wake")
    for step in range(12):
        if run.is_refused(step, 0, "over the quota", 1):
            return
        time.sleep(0.25)  # Helpers report once a second.
    pytest.fail("twelve blocks were saved")
