"""Ledgers that wait for the operator, or for the store."""

import contextlib
import signal

import tidepool
from open_bugs.expecting import expect, expect_soon, open_bug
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


@open_bug("two members can decide a successor only together")
def test_a_ledger_of_two_goes_on_without_one(tmp_path):
    with contextlib.closing(Cluster(tmp_path / "site")) as cluster:
        cluster.start("s1", "s2")
        run, block = open_run(cluster.file, run="r"), field_at(1)[:EDGE]
        save(run, 0, [0])
        cluster.signal(signal.SIGKILL, "s2")
        cluster.start("s3", "n1")
        expect_soon(lambda: run.send(1, "rho", 0, (0, 0, 0), block) == tidepool.Outcome.SAVED, 8, "a save")


@open_bug("only the store can declare a run")
def test_a_new_run_is_saved_while_the_store_is_down(tmp_path):
    with contextlib.closing(Cluster(tmp_path / "site")) as cluster:
        cluster.start(*SEEDS)
        cluster.store.rename(tmp_path / "away")
        with tidepool.connect(cluster.file, open_timeout=3) as client:
            try:
                client.open("jet", fields={"u": tidepool.Field((2,), "int8", 2)})
            except tidepool.Unavailable:
                expect(False, "an open")
