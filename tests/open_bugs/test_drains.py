"""Drains that wait."""

import errno
import signal

from faults.rig.shim import Call
from open_bugs.expecting import expect_soon, open_bug
from support.small_run import open_run, save


@open_bug("the ledger has one helper to go to that can write, and is not parked")
def test_a_pool_of_three_drains_beside_a_disk_that_takes_no_writes(make_drill):
    site = make_drill(helpers=3).site
    save(open_run(site.file, run="r"), 0, [0])
    sick, leaver, _ = site.running()
    sick.shim.set(Call.WRITE | Call.SYNC, f"{sick.dir}/", error=errno.EROFS)
    leaver.signal(signal.SIGTERM)
    expect_soon(lambda: leaver not in site.running(), 10, "the drain")
