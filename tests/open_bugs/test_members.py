"""Ledgers that wait for the store."""

import contextlib

import tidepool
from open_bugs.expecting import expect, open_bug
from support.cluster import SEEDS, Cluster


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
