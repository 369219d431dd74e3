"""Shards are away, lost, added and retired while a real pool runs."""

import contextlib
import glob
import json
import shutil
import signal
import subprocess
import threading
import time

import numpy as np
import pytest

import tidepool
from support.bucket import serve_bucket
from support.build import TIDEPOOL, run_tidepool
from support.processes import kill_and_wait, wait_until

LOAD = ["--simulations", "2", "--ranks", "8", "--block", "16x16x16", "--period", "0.25"]


@pytest.fixture
def store(tmp_path):
    return "shards://" + "|".join(str(tmp_path / name) for name in "abc")


def values(number):
    return np.arange(8, dtype="float32") + number


def write(sim, numbers):
    for number in numbers:
        with sim.step(number) as step:
            step.put("u", values(number))
    sim.flush(timeout=60)


def write_run(pool, name, count):
    with tidepool.connect(pool.file) as client:
        sim = client.open(name, "0", writer=0, writers=1)
        write(sim, range(count))
        sim.finish(count - 1)
    wait_until(lambda: tidepool.results(pool.file)[name].state() == "finished", 60)


def steps_on(shard, name="jet"):
    files = glob.glob(f"{name}/0/*/steps/*/*", root_dir=shard)  # Path.glob() fails at a folder that goes.
    return {int(file.split("/")[-2]) for file in files}


def states(pool):
    return [shard["state"] for shard in json.loads(pool.run("shards", "--json").stdout)["shards"]]


@contextlib.contextmanager
def away(shard):
    aside = shard.rename(shard.with_name("away"))
    yield aside
    aside.rename(shard)


@contextlib.contextmanager
def load(pool, record, steps):
    command = [TIDEPOOL, "generate", pool.dir, *LOAD, "--steps", str(steps), "--record", record]
    with subprocess.Popen(command, cwd=pool.dir) as ranks:
        try:
            wait_until(lambda: any(run.get("published") for run in pool.status()["simulations"]), 60)
            yield
            assert ranks.wait(120) == 0
        finally:
            ranks.kill()


def test_a_catalog_apart_has_the_small_files_and_readers_need_not_name_it(make_pool, store, tmp_path):
    pool = make_pool(3, "--store", store, "--catalog", tmp_path / "catalog")
    write_run(pool, "jet", 4)
    assert len(list(tmp_path.glob("catalog/jet/0/*/manifests/*.ok"))) == 4
    assert not list(tmp_path.glob("[abc]/jet/0/*/manifests")) and not list(tmp_path.glob("catalog/**/*.pack"))
    assert tidepool.results(store)["jet"][3]["u"][:].tolist() == values(3).tolist()
    assert json.loads(run_tidepool("ls", store, "--json").stdout)[0]["stored_bytes"] == sum(
        file.stat().st_size for file in tmp_path.glob("*/jet/0/**/*") if file.is_file())
    assert "is only the catalog" in run_tidepool("ls", tmp_path / "catalog", check=False).stderr
    assert "--catalog" in make_pool(0).refusal("up", "--catalog", tmp_path / "other")


def test_a_plain_store_is_a_table_of_one(shared_pool, tmp_path):
    assert states(shared_pool) == ["active"]
    assert "is not a store of shards" in shared_pool.refusal("shards", "add", tmp_path)
    assert "no shard's id" in shared_pool.refusal("shards", "retire", "1.5")


def test_after_a_loss_fsck_names_just_the_steps_that_had_files_there(make_pool, store, tmp_path):
    pool = make_pool(3, "--store", store)
    write_run(pool, "jet", 30)
    pool.down()
    backup = tmp_path / "backup"
    for shard in "abc":
        shutil.copytree(tmp_path / shard / "jet/0", backup, dirs_exist_ok=True)
    assert "Whole: 30 steps" in run_tidepool("fsck", store).stdout
    name, id_ = max(("b", 1), ("c", 2), key=lambda shard: len(steps_on(tmp_path / shard[0])))
    lost = steps_on(tmp_path / name)
    assert lost and "answers" in pool.refusal("shards", "forget", id_)
    shutil.rmtree(tmp_path / name)

    def named(as_what):
        done = run_tidepool("fsck", store, check=False)
        assert done.returncode == 1
        lines = [line for line in done.stdout.splitlines() if as_what in line and " step " in line]
        return {int(line.split()[2]) for line in lines}

    assert json.loads(run_tidepool("ls", store, "--json").stdout)[0]["steps"] == list(range(30))
    assert (named("could not be checked"), named("is damaged")) == (lost, set())
    pool.run("shards", "forget", id_)
    assert states(pool)[id_] == "forgotten"
    assert (named("could not be checked"), named("is damaged")) == (set(), lost)
    for number in set(range(30)) - lost:
        assert tidepool.results(store)["jet"][number]["u"][:].tolist() == values(number).tolist()

    pool.up()
    write_run(pool, "later", 5)
    run_tidepool("fsck", store, "later")
    pool.run("restore", "again", "--from", backup)
    assert "Whole: 30 steps" in run_tidepool("fsck", store, "again").stdout
    run_tidepool("rm", store, "jet", "--all")


def test_a_deletion_takes_effect_while_a_shard_is_away_and_frees_its_room_later(make_pool, store, tmp_path):
    pool = make_pool(3, "--store", store)
    write_run(pool, "jet", 30)
    pool.down()
    shard = max(tmp_path / "b", tmp_path / "c", key=lambda one: len(steps_on(one)))
    with away(shard):
        assert "shard that is away" in run_tidepool("rm", store, "jet", "--before", 29).stderr
        assert tidepool.results(store)["jet"].steps() == [29]
        assert "may be too low" in run_tidepool("usage", store, check=False).stderr
    assert steps_on(shard) - {29}
    run_tidepool("rm", store, "jet", "--before", 29)
    assert set().union(*(steps_on(tmp_path / name) for name in "abc")) == {29}
    assert len(list(tmp_path.glob("a/jet/0/*/digests/*"))) == 29
    with away(shard):
        assert "is still listed" in run_tidepool("rm", store, "jet", "--all", check=False).stderr
    run_tidepool("rm", store, "jet", "--all")
    assert not list(tmp_path.glob("*/jet/0/*/steps"))


def test_expiry_goes_on_while_a_shard_is_away_and_sweeps_it_later(make_pool, connect, store, tmp_path):
    pool = make_pool(3, "--store", store)
    sim = connect(pool.file).open("jet", "0", writer=0, writers=1)
    write(sim, range(30))
    run = tidepool.results(store).wait("jet", timeout=60)
    run.wait(29, timeout=60)
    shard = max(tmp_path / "b", tmp_path / "c", key=lambda one: len(steps_on(one)))
    with away(shard) as aside:
        pool.run("expire", "jet", "--keep-last", 1)
        wait_until(lambda: run.steps() == [29] and list(tmp_path.glob("a/jet/0/*/unswept")), 60, "expiry")
        assert steps_on(aside) - {29}
    write(sim, [30])
    wait_until(lambda: set().union(*(steps_on(tmp_path / name) for name in "abc")) == {30}, 60, "the sweep")


def test_shards_come_and_go_under_load_and_with_a_helper_killed(make_pool, store, tmp_path):
    pool = make_pool(4, "--store", store, "--catalog", tmp_path / "catalog")
    with load(pool, tmp_path / "record", 40):
        assert "shard 3" in pool.run("shards", "add", tmp_path / "d").stdout
        kill_and_wait([min(pool.helper_pids().values())])
        pool.run("shards", "retire", 0)
        shutil.rmtree(tmp_path / "a")
        run_tidepool("fsck", store)
    assert states(pool) == ["retired", "active", "active", "active"]
    assert list(tmp_path.glob("d/**/*.pack"))
    pool.run("verify", "--record", tmp_path / "record")


def test_a_retirement_that_is_killed_loses_nothing_and_can_be_repeated(make_pool, monkeypatch, tmp_path):
    with serve_bucket(monkeypatch) as bucket:
        store = f"shards://{bucket.location}|{tmp_path}/b"
        pool = make_pool(3, "--store", store)
        write_run(pool, "jet", 20)
        pool.down()
        with subprocess.Popen([TIDEPOOL, "shards", pool.dir, "retire", "1"]) as retiring:
            bucket.before_answer = lambda verb, key: verb == "PUT" and "/steps/" in key and retiring.kill()
        assert retiring.returncode == -signal.SIGKILL and states(pool) == ["active", "retiring"]
        bucket.before_answer = lambda method, key: None
        run_tidepool("fsck", store)
        pool.run("shards", "retire", 1)
        shutil.rmtree(tmp_path / "b")
        assert "Whole: 20 steps" in run_tidepool("fsck", store).stdout


def test_opening_and_reading_ask_no_shard_that_they_do_not_need(make_pool, monkeypatch, tmp_path):
    with serve_bucket(monkeypatch) as bucket:
        store = f"shards://{tmp_path}/a|{tmp_path}/b"
        pool = make_pool(3, "--store", store)
        write_run(pool, "jet", 5)
        pool.down()
        pool.run("shards", "add", bucket.location)
        asked = []
        bucket.before_answer = lambda method, key: asked.append((method, key))
        run = tidepool.results(store)["jet"]
        assert [run[number]["u"][0] for number in run.steps()] == list(range(5))
        run_tidepool("show", store, "jet")
        assert asked == []


def test_a_silent_first_shard_holds_up_no_command(make_pool, monkeypatch, tmp_path):
    with serve_bucket(monkeypatch) as bucket:  # Its requests may take 120 s.
        store = f"shards://{bucket.location}|{tmp_path}/b"
        pool = make_pool(3, "--store", store, "--catalog", tmp_path / "catalog")
        write_run(pool, "jet", 3)
        pool.down()
        ended = threading.Event()
        bucket.before_answer = lambda method, key: ended.wait()
        try:
            assert "jet" in run_tidepool("expire", store, "jet", timeout=60).stdout
            shards = json.loads(pool.run("shards", "--json", timeout=60).stdout)["shards"]
            assert [shard["error"] is None for shard in shards] == [False, True]
            pool.run("shards", "forget", 0, timeout=60)
            assert json.loads(pool.run("ls", "--json", timeout=60).stdout)[0]["steps"] == [0, 1, 2]
        finally:
            ended.set()


@pytest.mark.parametrize("is_forgotten", [False, True])
def test_a_run_goes_on_after_a_restart_without_a_shard(make_pool, store, tmp_path, is_forgotten):
    pool = make_pool(3, "--store", store, "--catalog", tmp_path / "catalog")
    with tidepool.connect(pool.file) as client:
        write(client.open("jet", "0", writer=0, writers=1), range(3))
    wait_until(lambda: len(list(tmp_path.glob("catalog/jet/0/*/manifests/*.ok"))) == 3, 60, "three steps")
    pool.kill()
    lost = next(id_ for id_, name in enumerate("abc") if 2 in steps_on(tmp_path / name))
    shutil.rmtree(tmp_path / "abc"[lost])
    if is_forgotten:
        pool.run("shards", "forget", lost)
    pool.up(4)
    with tidepool.connect(pool.file) as client:
        sim = client.open("jet", "0", writer=0, writers=1)
        write(sim, range(3, 9))
        sim.finish(8, 60)
    run = tidepool.results(store)["jet"]
    assert run.steps() == list(range(9))
    assert [run[number]["u"][0] for number in range(3, 9)] == list(range(3, 9))


def test_take_over_mends_a_shards_id_and_passes_over_a_bare_mount_point(make_pool, store, tmp_path):
    pool = make_pool(3, "--store", store)
    pool.down()
    (tmp_path / "b/.tidepool-store").unlink()
    shutil.rmtree(tmp_path / "c")
    (tmp_path / "c").mkdir()
    pool.run("take-over")
    shards = json.loads(pool.run("shards", "--json").stdout)["shards"]
    assert [shard["error"] is None for shard in shards] == [True, True, False]
    assert not list((tmp_path / "c").iterdir())


def test_a_forgotten_shard_that_answers_again_gets_no_file_of_a_later_step(make_pool, store, tmp_path):
    pool = make_pool(8, "--store", store, "--catalog", tmp_path / "catalog")
    with tidepool.connect(pool.file) as client:
        sim = client.open("jet", "0", writer=0, writers=1)
        write(sim, range(3))
        run = tidepool.results(store).wait("jet", timeout=60)
        run.wait(2, timeout=60)
        with away(tmp_path / "b"):
            pool.run("shards", "forget", 1)
        time.sleep(1)  # The life of a helper's table.
        for number in range(3, 20):
            write(sim, [number])
            run.wait(number, timeout=60)
        sim.finish(19, 60)
    run = tidepool.results(store)["jet"]
    assert [run[number]["u"][0] for number in range(3, 20)] == list(range(3, 20))
    assert steps_on(tmp_path / "b") <= {0, 1, 2}


def test_a_shard_that_is_only_slow_is_not_forgotten(make_pool, monkeypatch, tmp_path):
    with serve_bucket(monkeypatch) as bucket:
        pool = make_pool(3, "--store", f"shards://{tmp_path}/a|{bucket.location}")
        pool.down()
        bucket.before_answer = lambda method, key: time.sleep(2.5)
        assert "answers" in pool.refusal("shards", "forget", 1)


def test_a_shard_cannot_be_added_inside_another_part(make_pool, store, monkeypatch, tmp_path):
    with serve_bucket(monkeypatch) as bucket:
        pool = make_pool(3, "--store", store, "--catalog", tmp_path / "catalog")
        pool.run("shards", "add", bucket.location.replace("?", "/d?"))
        for inner in tmp_path / "b/more", tmp_path / "catalog/more", bucket.location.replace("?", "/d/more?"):
            assert "lies inside" in pool.refusal("shards", "add", inner)
        for beside in tmp_path / "b2", bucket.location.replace("?", "/d2?"):
            pool.run("shards", "add", beside)
        assert states(pool) == ["active"] * 6


@pytest.mark.parametrize("gateways", [2, 5])
def test_a_retirement_is_refused_while_a_gateway_lacks_its_volume(make_pool, monkeypatch, tmp_path, gateways):
    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(serve_bucket(monkeypatch)) for _ in range(gateways)]
        for server in servers:
            server.objects, server.lock = servers[0].objects, servers[0].lock
        endpoints = ",".join(f"http://127.0.0.1:{server.server_port}" for server in servers)
        store = f"shards://{tmp_path}/a|s3://bucket?endpoint={endpoints}"
        pool = make_pool(3, "--store", store)
        write_run(pool, "jet", 6)
        pool.down()
        servers[-1].objects = {}
        for _ in range(20):  # Each begins at a gateway of its own choice.
            assert "shard 1" in pool.refusal("shards", "retire", 1)
        assert not servers[-1].objects
        servers[-1].objects = servers[0].objects
        pool.run("shards", "retire", 1)
        assert "Whole: 6 steps" in run_tidepool("fsck", store).stdout


@pytest.mark.parametrize("lapse", ["listing", "read"])
def test_a_retirement_copies_what_one_request_has_missed(make_pool, monkeypatch, tmp_path, lapse):
    with serve_bucket(monkeypatch) as bucket:
        store = f"shards://{tmp_path}/a|{bucket.location}"
        pool = make_pool(3, "--store", store)
        write_run(pool, "jet", 6)
        pool.down()
        once = [{}]
        bucket.volume = lambda method, key: (
            once.pop() if once and ("/steps/" in key if lapse == "read" else not key) else bucket.objects)
        pool.run("shards", "retire", 1)
        assert not once and "Whole: 6 steps" in run_tidepool("fsck", store).stdout


def test_a_retirement_goes_on_when_its_successor_is_retired_meanwhile(make_pool, monkeypatch, tmp_path):
    with serve_bucket(monkeypatch) as bucket:
        store = f"shards://{bucket.location}|{tmp_path}/b"
        pool = make_pool(3, "--store", store, "--catalog", tmp_path / "catalog")
        write_run(pool, "jet", 20)
        pool.down()
        lock, others = threading.Lock(), [("add", tmp_path / "c"), ("retire", 1)]

        def retire_the_successor(method, key):
            if "/steps/" in key:
                with lock:
                    while others:
                        pool.run("shards", *others.pop(0))

        bucket.before_answer = retire_the_successor
        pool.run("shards", "retire", 0)
        assert states(pool) == ["retired", "retired", "active"]
        assert "Whole: 20 steps" in run_tidepool("fsck", store).stdout
