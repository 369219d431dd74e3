"""`forget`, `adopt` and `down` give up no block that could have been kept."""

import contextlib
import itertools
import shutil
import signal

import pytest

import tidepool
from support.cluster import SEEDS
from support.processes import wait_until
from support.small_run import EDGE, assert_published, field_at, open_run, save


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


def test_adopting_keeps_what_the_store_has(make_pool, tmp_path):
    first, second = (make_pool(3, "--store", tmp_path / "store") for _ in range(2))
    save(open_run(first.file, run="r"), 0, [0, 1])
    first.down()
    open_run(first.up().file, run="r")
    first.kill()
    second.run("adopt", "jet")
    save(open_run(second.file, run="r"), 0, [2, 3])
    assert_published(tmp_path / "store", [0])


def test_after_down_the_store_has_every_block_even_of_a_pool_that_was_killed(make_pool, tmp_path):
    first, second = (make_pool(3, "--store", tmp_path / "store") for _ in range(2))
    run = open_run(first.file, run="r")
    save(run, 0, [0, 1])
    save(run, 1)
    first.kill()
    first.down()
    save(open_run(second.file, run="r"), 0, [2, 3])
    assert_published(tmp_path / "store", [0, 1])


@pytest.mark.parametrize("then", ["sends", "stops"])
def test_a_pool_that_was_cut_off_in_an_adoption_says_what_it_gives_up(cluster, make_pool, tmp_path, then):
    run = open_run(cluster.file, run="r")
    store = cluster.store.rename(tmp_path / "store")
    cluster.signal(signal.SIGSTOP, *SEEDS)
    assert "cut off from the store" in make_pool(3, "--store", store).run("adopt", "jet").stdout
    cluster.signal(signal.SIGCONT, *SEEDS)
    save(run, 0, [0])
    store.rename(cluster.store)
    if then == "stops":
        cluster.drain(*SEEDS)

    def has_told():
        with contextlib.suppress(tidepool.Conflict):
            if then == "sends":
                run.send(next(steps), "rho", block=0, start=(0, 0, 0), data=field_at(0)[:EDGE])
        return any("not published are given up" in log.read_text() for log in cluster.dir.glob("*.log"))

    steps = itertools.count(1)
    wait_until(has_told, what="the error in a log")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it cannot tell that from an outage")
def test_a_pool_that_is_cut_off_from_the_store_saves_nothing_after_an_adoption(cluster, make_pool, tmp_path):
    run = open_run(cluster.file, run="r")
    save(run, 0)
    assert_published(cluster.store, [0])
    store = cluster.store.rename(tmp_path / "store")
    cluster.signal(signal.SIGSTOP, *SEEDS)  # `adopt` cannot reach the pool either.
    make_pool(3, "--store", store).run("adopt", "jet")
    cluster.signal(signal.SIGCONT, *SEEDS)
    outcomes = (run.send(1, "rho", block=0, start=(0, 0, 0), data=field_at(1)[:EDGE]) for _ in range(10))
    if tidepool.Outcome.SAVED in outcomes:
        pytest.fail("the former pool has acknowledged a block")
