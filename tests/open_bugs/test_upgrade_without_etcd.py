"""A pool of release 0.2.0 is stopped, and upgraded on an empty etcd."""

from cli.test_killed_release import OLD, unpacked
from open_bugs.expecting import expect_soon, open_bug


@open_bug("only the old etcd knew which runs have unpublished blocks")
def test_status_lists_unpublished_runs_after_an_upgrade_on_an_empty_etcd(tmp_path):
    with unpacked(tmp_path, "stopped", "cbc8131") as cluster:
        cluster.start(*OLD)
        expect_soon(lambda: cluster.status()["simulations"], 8, "the run to be listed")
