"""A pool is stopped, or started, while its store or etcd fails."""

import contextlib
import os
import signal
import subprocess
import time

import pytest

import tidepool
from support.build import TIDEPOOL
from support.cluster import SEEDS
from support.layout import RunPaths
from support.processes import wait_until
from support.small_run import EDGE, assert_published, field_at, open_run, save


@contextlib.contextmanager
def away(store):
    aside = store.rename(store.with_name("aside"))
    yield
    aside.rename(store)


def is_draining(folder):
    return (folder / "phase").read_text().split()[1:] == ["draining"]


def save_within(run, step, seconds):
    deadline = time.monotonic() + seconds
    data = field_at(step)[:EDGE]
    while run.send(step, "rho", block=0, start=(0, 0, 0), data=data) != tidepool.Outcome.SAVED:
        if time.monotonic() > deadline:
            raise TimeoutError(tidepool.last_error())


def test_the_last_helpers_stay_until_complete_steps_are_published(cluster):
    run = open_run(cluster.file, run="r")
    obstacle = RunPaths(cluster.store, "jet", "r").manifests
    obstacle.touch()
    save(run, 0)
    cluster.signal(signal.SIGTERM, *SEEDS)
    wait_until(lambda: all(is_draining(cluster.dir / name) for name in SEEDS), what="the drain to begin")
    time.sleep(3)
    assert [cluster.processes[name].poll() for name in SEEDS] == [None, None, None]
    obstacle.unlink()
    assert [cluster.processes[name].wait(60) for name in SEEDS] == [0, 0, 0]
    assert list(tidepool.results(str(cluster.store))["jet"].steps()) == [0]


def test_tokens_work_after_an_interrupted_down(make_pool):
    pool = make_pool(3)
    token = pool.token("alice")
    run = open_run(token, run="r")
    with away(pool.store):
        save(run, 0, [0])
        with subprocess.Popen([TIDEPOOL, "down", pool.dir]) as down:
            wait_until(lambda: all(map(is_draining, pool.dir.glob("helpers/h*"))), what="the drain to begin")
            down.kill()
    pool.up(3)
    assert sorted(pool.helper_pids()) == ["h0001", "h0002", "h0003"]
    save(open_run(token, run="r"), 0, [1, 2, 3])
    assert_published(pool.store, [0])


def test_sends_go_on_if_etcd_fails_in_a_handover(cluster):
    run = open_run(cluster.file, run="r")
    save(run, 0)
    cluster.start("n1", "n2", "n3")
    cluster.signal(signal.SIGSTOP, "s2", "s3")  # The handover waits for them.
    cluster.signal(signal.SIGTERM, "s1")
    wait_until(lambda: is_draining(cluster.dir / "s1"), what="the handover")
    time.sleep(0.5)
    cluster.etcd.kill()
    cluster.signal(signal.SIGCONT, "s2", "s3")
    time.sleep(0.5)
    save_within(run, 1, 3)
    save(run, 1)
    assert_published(cluster.store, [0, 1])
    cluster.etcd.start()
    assert cluster.processes["s1"].wait(30) == 0
    save(run, 2)
    assert_published(cluster.store, [0, 1, 2])


def test_a_new_run_is_published_while_etcd_is_down(cluster):
    cluster.etcd.kill()
    save(open_run(cluster.file, run="r"), 0)
    assert_published(cluster.store, [0])


def test_a_ledger_moves_while_etcd_and_the_store_are_both_down(cluster):
    cluster.start("n1", "n2", "n3")
    run = open_run(cluster.file, run="r")
    save(run, 0)
    assert_published(cluster.store, [0])
    first, second, _ = cluster.status()["simulations"][0]["ledger"]
    with away(cluster.store):
        cluster.etcd.kill()
        cluster.signal(signal.SIGTERM, first, second)
        time.sleep(2)
        cluster.signal(signal.SIGSTOP, first, second)  # The old members have no quorum now.
        save_within(run, 1, 3)
        save(run, 1)
        cluster.signal(signal.SIGCONT, first, second)
    cluster.etcd.start()
    assert_published(cluster.store, [0, 1])


def test_helpers_that_start_while_the_store_is_down_take_blocks(cluster):
    run = open_run(cluster.file, run="r")
    save(run, 0)
    with away(cluster.store):
        for name in "s2", "s3":
            cluster.signal(signal.SIGKILL, name)
            cluster.processes[name].wait()
        cluster.start("s2", "s3", "n1")
        save(run, 1)
        cluster.drain("s1")
        save(run, 2)
    assert_published(cluster.store, [0, 1, 2])


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="only the store knows if the run has moved")
def test_a_run_goes_on_if_its_whole_ledger_restarts_while_the_store_is_down(cluster):
    run = open_run(cluster.file, run="r")
    save(run, 0)
    cluster.kill()
    with away(cluster.store):
        cluster.spawn(*SEEDS)
        save_within(run, 1, 4)


def test_down_starts_etcd_again_if_it_dies_meanwhile(make_pool):
    pool = make_pool(3)
    run = open_run(pool.file, run="r")
    etcd, = pool.status()["etcd_pids"]
    with away(pool.store):
        save(run, 0, [0])
        down = subprocess.Popen([TIDEPOOL, "down", pool.dir, "--timeout", "6"])
        wait_until(lambda: all(map(is_draining, pool.dir.glob("helpers/h*"))), what="the drain to begin")
        os.kill(etcd, signal.SIGKILL)
    if down.wait(60) != 0:
        raise TimeoutError("the helpers did not drain")


def test_scale_starts_etcd_again_if_it_dies_meanwhile(make_pool):
    pool = make_pool(4)
    etcd, = pool.status()["etcd_pids"]
    with subprocess.Popen([TIDEPOOL, "scale", pool.dir, "24", "--timeout", "10"]) as scale:
        wait_until((pool.dir / "helpers" / "h0005").exists, what="a new helper")
        os.kill(etcd, signal.SIGKILL)
    assert scale.returncode == 0
    assert len(pool.helpers()) == 24


def test_down_waits_for_as_long_as_steps_are_published(make_pool):
    steps = 1500
    pool = make_pool(3)
    field = tidepool.Field((1,), "float32", 1, lossless=True)
    client = tidepool.connect(str(pool.file))
    sim = client.open("jet", run="r", fields={"u": field})
    obstacle = RunPaths(pool.store, "jet", "r").manifests
    obstacle.touch()
    for step in range(steps):
        sim.put(step, "u", 0, (0,), field_at(0)[0, 0, :1])
    sim.flush(timeout=60)
    with contextlib.suppress(tidepool.Error):
        client.close(timeout=0)
    obstacle.unlink()
    pool.run("down", "--timeout", 3)
    assert len(tidepool.results(str(pool.store))["jet"].steps()) == steps


def test_a_pool_that_stops_keeps_no_run_that_it_was_opening(make_pool):
    first = make_pool(3)
    field = tidepool.Field((1,), "float32", 1, lossless=True)
    helpers = first.helper_pids()
    for name in "h0002", "h0003":  # The run is declared, and finds no members.
        os.kill(helpers[name], signal.SIGTERM)
    wait_until(lambda: len(first.helpers()) == 1, what="two helpers to leave")
    with tidepool.connect(str(first.file), open_timeout=1) as client, contextlib.suppress(tidepool.Error):
        client.open("jet", run="r", fields={"u": field})
    assert RunPaths(first.store, "jet", "r").declaration.exists()
    first.down()
    second = make_pool(3, "--store", first.store)
    with tidepool.connect(str(second.file)) as client:
        client.open("jet", run="r", fields={"u": field}).put(0, "u", 0, (0,), field_at(0)[0, 0, :1])
    tidepool.results(str(first.store))["jet"].wait(0, timeout=30)


def test_a_lone_helper_says_why_it_cannot_close_an_idle_run(cluster):
    save(open_run(cluster.file, run="r"), 0, [0])
    cluster.drain(*SEEDS)
    cluster.start("s1")
    assert "takes 2 active helpers" in cluster.run("close", "jet", check=False, timeout=10).stderr
    cluster.start("s2")
    cluster.run("close", "jet")
