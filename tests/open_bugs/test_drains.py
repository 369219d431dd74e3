"""Drains that wait."""

import contextlib
import errno
import signal

from faults.rig.shim import Call
from faults.test_ailing_members import STEPS, kill_with_open_steps, start_with_a_bad_page
from open_bugs.expecting import expect, expect_soon, open_bug
from support.cluster import Cluster
from support.small_run import assert_published, open_run, save


@open_bug("the ledger has one helper to go to that can write, and is not parked")
def test_a_pool_of_three_drains_beside_a_disk_that_takes_no_writes(make_drill):
    site = make_drill(helpers=3).site
    save(open_run(site.file, run="r"), 0, [0])
    sick, leaver, _ = site.running()
    sick.shim.set(Call.WRITE | Call.SYNC, f"{sick.dir}/", error=errno.EROFS)
    leaver.signal(signal.SIGTERM)
    expect_soon(lambda: leaver not in site.running(), 10, "the drain")


@open_bug("nothing shows what the page held")
def test_a_helper_with_a_bad_page_drains_once_all_is_published(tmp_path):
    with contextlib.closing(Cluster(tmp_path / "site")) as cluster:
        run = kill_with_open_steps(cluster, ["s1", "s2"])
        start_with_a_bad_page(cluster, "s1", "records")
        cluster.start("s2", "s3", "n1")
        for step in STEPS:
            save(run, step, [1, 2, 3])
        assert_published(cluster.store, STEPS)
        cluster.run("close", "jet", "--run", "r")
        cluster.signal(signal.SIGTERM, "s1")
        expect(cluster.processes["s1"].wait(60) == 0, (cluster.dir / "s1.log").read_text())
