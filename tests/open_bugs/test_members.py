"""Ledgers that wait for the operator."""

import contextlib

import tidepool
from open_bugs.expecting import expect_soon, open_bug
from support.cluster import SEEDS, Cluster
from support.small_run import EDGE, field_at, open_run, save


@open_bug("a member that has drained counts as absent, and not as emptied")
def test_a_ledger_goes_on_without_an_emptied_member_that_has_drained(tmp_path):
    with contextlib.closing(Cluster(tmp_path / "site")) as cluster:
        cluster.start(*SEEDS)
        save(open_run(cluster.file, run="r"), 0, [0])
        cluster.restore(None)
        (cluster.dir / "s3").rename(tmp_path / "lost")
        cluster.start("s3")
        cluster.drain("s3")
        cluster.start("s1", "s2", "n1")
        run, block = open_run(cluster.file, run="r"), field_at(1)[:EDGE]
        expect_soon(lambda: run.send(1, "rho", 0, (0, 0, 0), block) == tidepool.Outcome.SAVED, 8, "a save")
