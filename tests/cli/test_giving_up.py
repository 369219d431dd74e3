"""`forget` and `down` give up no block that could have been kept."""

import shutil

import pytest

from support.cluster import SEEDS
from support.processes import wait_until
from support.small_run import assert_published, open_run, save


def lose(cluster, *lost):
    """Kills the pool, and starts it with new helpers in the places of these."""
    cluster.kill()
    for name in lost:
        shutil.rmtree(cluster.dir / name)
        cluster.ports["new-" + name] = cluster.ports[name]
    cluster.start(*("new-" + name if name in lost else name for name in SEEDS))
    wait_until(lambda: len(cluster.helpers("silent")) == len(lost), what="their leases to end")
    for name in lost:
        cluster.run("forget", name)


def test_forgetting_one_member_gives_up_nothing(cluster):
    save(open_run(cluster.file, run="r"), 0, [0, 1, 2])
    lose(cluster, "s1")
    save(open_run(cluster.file, run="r"), 0, [3])
    assert_published(cluster.store, [0])


@pytest.mark.parametrize("lost", [2, 3])
def test_forgetting_a_quorum_keeps_what_the_store_has(cluster, lost):
    run = open_run(cluster.file, run="r")
    save(run, 0)
    save(run, 1, [0, 1])
    cluster.drain(*SEEDS)
    cluster.start(*SEEDS)
    open_run(cluster.file, run="r")
    lose(cluster, *SEEDS[:lost])
    save(open_run(cluster.file, run="r"), 1, [2, 3])
    assert_published(cluster.store, [0, 1])


def test_after_down_the_store_has_every_block_even_of_a_pool_that_was_killed(make_pool, tmp_path):
    first, second = (make_pool(3, "--store", tmp_path / "store") for _ in range(2))
    run = open_run(first.file, run="r")
    save(run, 0, [0, 1])
    save(run, 1)
    first.kill()
    first.down()
    save(open_run(second.file, run="r"), 0, [2, 3])
    assert_published(tmp_path / "store", [0, 1])
