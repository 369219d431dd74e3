"""A store, a pool and a helper are known by what they are, and not by a path, an address or a name."""

import base64
import contextlib
import os
import shutil
import signal
import time

import pytest

import tidepool
from support.bucket import serve_bucket
from support.build import run_tidepool
from support.cluster import SEEDS, Cluster
from support.processes import wait_until
from support.small_run import EDGE, assert_published, field_at, open_run, save


@pytest.fixture
def cluster(tmp_path):
    with contextlib.closing(Cluster(tmp_path / "site")) as made:
        yield made


def leave_half_built(cluster):
    cluster.start(*SEEDS)
    save(open_run(cluster.file, run="r"), 0, [0, 1])
    cluster.kill()


def assert_goes_on(cluster):
    cluster.start(*SEEDS)
    save(open_run(cluster.file, run="r"), 0, [2, 3])
    assert_published(cluster.store, [0])


def point_at(cluster, store):
    cluster.file.write_text(cluster.file.read_text().replace(str(cluster.store), str(store)))
    cluster.store = store


def log_of(cluster, name):
    return (cluster.dir / f"{name}.log").read_text()


def assert_all_refuse(cluster, words):
    cluster.spawn(*SEEDS)
    for name in SEEDS:
        assert cluster.processes[name].wait(20) > 0
        assert words in log_of(cluster, name)


def send(run, block):
    start = block * EDGE
    return run.send(0, "rho", block=block, start=(start, 0, 0), data=field_at(0)[start:start + EDGE])


def test_a_bucket_without_its_volume_is_down(make_pool, tmp_path, s3_server):
    prefix = f"volume-{os.getpid()}"
    pool = make_pool(3, "--store", s3_server.location(prefix))
    run = open_run(pool.file, run="r")
    save(run, 0)
    assert_published(s3_server.location(prefix), [0])
    volume = s3_server.dir / "data/tidepool" / prefix
    shutil.move(volume, tmp_path / "unmounted")
    save(run, 1)
    os.kill(min(pool.helper_pids().values()), signal.SIGKILL)  # Its partners write at once.
    time.sleep(4)
    shutil.rmtree(volume, ignore_errors=True)
    shutil.move(tmp_path / "unmounted", volume)
    assert_published(s3_server.location(prefix), [0, 1])


@pytest.mark.parametrize("words", ["it is a copy of", "for another store"])
def test_a_folder_with_blocks_refuses_any_store_but_its_own(cluster, tmp_path, words):
    own, other = cluster.store, shutil.copytree(cluster.store, tmp_path / "other")
    if "another" in words:
        (other / ".tidepool-store").write_text("another id")
    leave_half_built(cluster)
    point_at(cluster, other)
    assert_all_refuse(cluster, words)
    point_at(cluster, own)
    assert_goes_on(cluster)


@pytest.mark.parametrize("move", [os.rename, os.symlink])
def test_a_folder_follows_its_store_to_a_new_path(cluster, tmp_path, move):
    leave_half_built(cluster)
    move(cluster.store, tmp_path / "new")
    point_at(cluster, tmp_path / "new")
    assert_goes_on(cluster)


def test_a_folder_refuses_another_pool_until_it_has_drained(cluster, tmp_path):
    leave_half_built(cluster)
    own = cluster.file.read_text()
    run_tidepool("init", tmp_path / "other", "--etcd", cluster.etcd.url, "--store", cluster.store,
                 "--seeds", ",".join(cluster.settings()["seeds"]))
    shutil.copy(tmp_path / "other/pool.toml", cluster.file)
    assert_all_refuse(cluster, "another pool")
    cluster.file.write_text(own)
    assert_goes_on(cluster)
    cluster.signal(signal.SIGTERM, *SEEDS)
    assert [cluster.processes[name].wait(60) for name in SEEDS] == [0, 0, 0]
    shutil.copy(tmp_path / "other/pool.toml", cluster.file)
    cluster.start(*SEEDS)


def test_stores_with_empty_markers_do_not_pass_for_each_other(cluster, tmp_path):
    (cluster.store / ".tidepool-store").write_text("")
    cluster.restore_etcd(None)  # So that it has nothing from `init`.
    other = shutil.copytree(cluster.store, tmp_path / "other")
    cluster.start(*SEEDS)
    run = open_run(cluster.file, run="r")
    away = cluster.store.rename(tmp_path / "away")
    other.rename(cluster.store)
    save(run, 0)
    wait_until(lambda: any("another store has taken its place" in log_of(cluster, name) for name in SEEDS))
    cluster.store.rename(other)
    away.rename(cluster.store)
    assert_published(cluster.store, [0])


def test_a_folder_has_an_id_that_earlier_releases_refuse(cluster):
    """Release 0.3.1 allows one newline after it, and those before none."""
    leave_half_built(cluster)
    (cluster.dir / "s1/id").write_text("s1")
    (cluster.dir / "s2/id").write_text("s2\n")
    assert_goes_on(cluster)
    assert [(cluster.dir / name / "id").read_text() for name in SEEDS] == [f"{name}\n\n" for name in SEEDS]


def spawn_namesake(cluster, name):
    cluster.ids[f"new-{name}"] = name
    cluster.spawn(f"new-{name}")


def assert_namesakes_go_on(cluster):
    cluster.ports["seed"] = cluster.ports["s1"]
    cluster.start("seed", *(cluster.ids.keys() - cluster.processes.keys()))
    save(open_run(cluster.file, run="r"), 0, [2, 3])
    assert_published(cluster.store, [0])


def test_replacements_under_the_same_ids_wait_for_the_drain(cluster):
    cluster.start(*SEEDS)
    save(open_run(cluster.file, run="r"), 0, [0, 1])
    for name in SEEDS:
        spawn_namesake(cluster, name)
        wait_until(lambda: "joins once that has gone" in log_of(cluster, f"new-{name}"))
    cluster.drain(*SEEDS)
    wait_until(lambda: all(cluster.serves(f"new-{name}") for name in SEEDS))
    assert_namesakes_go_on(cluster)


def test_helpers_whose_ids_were_taken_in_a_pause_do_not_end_as_drained(cluster):
    cluster.start(*SEEDS)
    save(open_run(cluster.file, run="r"), 0, [0, 1])
    cluster.signal(signal.SIGSTOP, *SEEDS)
    for name in SEEDS:
        spawn_namesake(cluster, name)
    wait_until(lambda: all(cluster.serves(f"new-{name}") for name in SEEDS))
    cluster.signal(signal.SIGCONT, *SEEDS)
    wait_until(lambda: all("no further part" in log_of(cluster, name) for name in SEEDS))
    cluster.signal(signal.SIGTERM, *SEEDS)
    for name in SEEDS:
        if cluster.processes[name].wait(60) == 0:
            shutil.rmtree(cluster.dir / name)
    cluster.kill()
    cluster.start(*SEEDS)
    cluster.drain(*SEEDS)
    assert_namesakes_go_on(cluster)


@pytest.mark.parametrize("members", ["return", "are forgotten again"])
def test_a_forget_in_a_backup_gives_up_no_later_votes(cluster, members):
    away = ["s2", "s3", "a"]
    cluster.start(*away)
    cluster.kill()
    cluster.start("s1")
    wait_until(lambda: sum(helper["state"] == "silent" for helper in cluster.status()["helpers"]) == 3)
    for name in away:
        cluster.run("forget", name)
    cluster.drain("s1")
    backup = cluster.back_up()
    cluster.start(*away)
    save(open_run(cluster.file, run="r"), 0, [0, 1])
    cluster.restore(backup)
    cluster.start("s1", "b")
    run = open_run(cluster.file, run="r")
    assert tidepool.Outcome.SAVED not in [send(run, 2) for _ in range(3)]
    if members == "return":
        cluster.start(*away)
    else:
        for name in away:
            cluster.run("forget", name)
        save(run, 0, [0, 1])
    save(run, 0, [2, 3])
    assert_published(cluster.store, [0])


def test_a_newcomer_at_its_address_does_not_pass_for_a_dead_member(cluster):
    cluster.start(*SEEDS)
    save(open_run(cluster.file, run="r"), 0)
    assert_published(cluster.store, [0])
    cluster.start("a")
    cluster.processes["s3"].kill()
    cluster.processes["s3"].wait()
    cluster.ports["new"] = cluster.ports["s3"]
    cluster.start("new")
    status = cluster.status()
    assert not status["healthy"]
    assert "s3" not in status["simulations"][0]["ledger"] or status["bears"]["helpers"] == 0


def test_nothing_starts_on_a_bucket_that_has_lost_its_volume(make_pool, monkeypatch, tmp_path):
    with serve_bucket(monkeypatch) as bucket:
        pool = make_pool(3, "--store", bucket.location)
        pool.down()
        with contextlib.closing(Cluster(tmp_path / "site", store=bucket.location)) as site:
            volume, bucket.objects = bucket.objects, {}
            assert "volume" in pool.refusal("up")
            site.spawn("s1")
            wait_until(lambda: "volume" in log_of(site, "s1"), what="the helper to say why")
            assert not bucket.objects
        bucket.objects = volume
        pool.up()


@pytest.mark.parametrize("is_copy", [False, True])
def test_a_newcomer_with_another_store_does_not_shut_out_a_killed_pool(cluster, tmp_path, is_copy):
    own, other = cluster.store, tmp_path / "other"
    other.mkdir()
    marker = ".tidepool-store"
    (other / marker).write_bytes((own / marker).read_bytes() if is_copy else b"another id")
    leave_half_built(cluster)
    point_at(cluster, other)
    cluster.spawn("new")
    wait_until(lambda: "had another store" in log_of(cluster, "new"), what="the newcomer to wait")
    point_at(cluster, own)
    assert_goes_on(cluster)
    assert cluster.processes.pop("new").wait(30) != 0


def test_the_anchor_of_an_earlier_release_is_left_alone(cluster):
    cluster.start(*SEEDS)
    key = base64.b64encode(f"{cluster.settings()['etcd']['prefix']}pool/anchor".encode()).decode()
    cluster.etcd.call("kv/put", {"key": key, "value": "kA=="})
    cluster.start("new")
    assert cluster.etcd.call("kv/range", {"key": key})["kvs"][0]["value"] == "kA=="


def test_a_reader_s_policy_need_not_have_the_id_of_a_bucket_with_an_empty_marker(make_pool, monkeypatch):
    with serve_bucket(monkeypatch) as bucket:
        pool = make_pool(3, "--store", bucket.location)
        pool.run("quota", "alice", "--store", "5GB")
        pool.down()
        bucket.objects.update({key: b"" for key in bucket.objects if key.endswith(".tidepool-store")})
        bucket.refusal_of_read = lambda key: key.endswith(".tidepool-id") and (403, "AccessDenied")
        assert "may store" in pool.run("quota", "alice").stdout
