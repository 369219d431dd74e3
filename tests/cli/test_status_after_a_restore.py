"""etcd is restored from a backup in which a run was idle, and the run has gone on since."""

import pytest

from support.small_run import open_run, save


@pytest.mark.parametrize("closed", [False, True], ids=["idle", "closed"])
def test_status_goes_by_the_store(cluster, closed):
    helpers = set(cluster.processes)

    def park():
        cluster.drain(*helpers)
        cluster.start(*helpers)

    save(open_run(cluster.file, run="r"), 0, [0, 1])
    park()
    backup = cluster.back_up()
    run = open_run(cluster.file, run="r")
    save(run, 0, [2, 3])
    save(run, 1, [0])
    save(run, 2)
    if closed:
        cluster.run("close", "jet")
    cluster.drain(*helpers)
    cluster.restore(backup)
    cluster.start(*helpers)
    [shown] = cluster.status()["simulations"]
    assert (shown["unpublished_count"], shown["closed"]) == (2, closed)
