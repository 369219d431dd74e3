"""Ledgers that wait for the store."""

import contextlib
import signal

import tidepool
from open_bugs.expecting import expect, expect_soon, open_bug
from support.cluster import SEEDS, Cluster
from support.small_run import EDGE, field_at, open_run, save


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


@open_bug("the restarted disk may have forgotten that the store is the judge")
def test_a_ledger_of_two_goes_on_if_one_restarts_while_the_store_is_down(tmp_path):
    with contextlib.closing(Cluster(tmp_path / "site")) as cluster:
        cluster.start("s1", "s2")
        run, block = open_run(cluster.file, run="r"), field_at(1)[:EDGE]
        save(run, 0, [0])
        cluster.store.rename(tmp_path / "away")
        cluster.signal(signal.SIGKILL, "s2")
        cluster.processes["s2"].wait()
        cluster.start("s2")
        expect_soon(lambda: run.send(1, "rho", 0, (0, 0, 0), block) == tidepool.Outcome.SAVED, 8, "a save")
