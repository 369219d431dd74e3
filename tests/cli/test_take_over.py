"""A store that has lost its marker, or is an older copy, counts as down until the operator takes it over."""

import contextlib
import shutil
import signal
import time

import pytest

from cli.test_folder_identity import assert_goes_on, cluster, leave_half_built, log_of, point_at  # noqa: F401
from cli.test_killed_release import killed, migrate  # noqa: F401
from support.bucket import serve_bucket
from support.cluster import SEEDS
from support.copying import copy_in_use
from support.layout import RunPaths
from support.processes import wait_until
from support.small_run import assert_published, open_run, save

MARKER = ".tidepool-store"


def counts(store):
    return sorted(file.name for file in store.glob(".pools/counters/[!.]*"))


def await_counts(cluster, before=()):  # noqa: F811
    """Until each helper has noted a count that is not among those."""
    def have_risen():
        return len(counts(cluster.store)) == len(set(counts(cluster.store)) - set(before)) == len(SEEDS)
    wait_until(lambda: have_risen() and all((cluster.dir / name / "count").exists() for name in SEEDS), 60)


def swap_in(cluster, copy):  # noqa: F811
    real = cluster.store.rename(cluster.dir / "real")
    copy.rename(cluster.store)
    return real


def await_refusal(cluster):  # noqa: F811
    def is_refused():  # Asking has the helpers write.
        has_advice = "tidepool take-over" in cluster.run("status", check=False).stdout
        return has_advice and all("older copy" in log_of(cluster, name) for name in SEEDS)
    wait_until(is_refused, 60, "each helper to notice")


def test_a_killed_pool_gives_no_block_to_an_old_copy_of_its_store(cluster, tmp_path):  # noqa: F811
    old = shutil.copytree(cluster.store, tmp_path / "old")
    leave_half_built(cluster)
    real = swap_in(cluster, old)
    cluster.start(*SEEDS)
    await_refusal(cluster)
    cluster.kill()
    assert not any(cluster.store.rglob("*.pack")) and not counts(cluster.store)
    shutil.rmtree(cluster.store)
    real.rename(cluster.store)
    assert_goes_on(cluster)


def test_a_store_that_is_restored_serves_once_it_is_taken_over(cluster, tmp_path):  # noqa: F811
    cluster.start(*SEEDS)
    save(open_run(cluster.file, run="r"), 0, [0])
    await_counts(cluster)
    cluster.run("take-over")  # An earlier one vouches for no later restore.
    cluster.kill()
    backup = shutil.copytree(cluster.store, tmp_path / "backup")
    cluster.start(*SEEDS)
    save(open_run(cluster.file, run="r"), 0, [1])
    await_counts(cluster, counts(backup))
    cluster.kill()
    swap_in(cluster, backup)
    cluster.start(*SEEDS)
    await_refusal(cluster)
    cluster.run("take-over")
    save(open_run(cluster.file, run="r"), 0, [0, 1, 2, 3])
    assert_published(cluster.store, [0])


def test_a_running_pool_notices_an_old_copy(cluster, tmp_path):  # noqa: F811
    old = shutil.copytree(cluster.store, tmp_path / "old")
    cluster.start(*SEEDS)
    await_counts(cluster)
    real = swap_in(cluster, old)
    await_refusal(cluster)
    shutil.rmtree(cluster.store)
    real.rename(cluster.store)
    save(open_run(cluster.file, run="r"), 0)
    assert_published(cluster.store, [0])


def test_a_helper_on_an_old_disk_takes_the_store_for_no_copy(cluster, tmp_path):  # noqa: F811
    cluster.start(*SEEDS)
    await_counts(cluster)
    cluster.kill()
    before = counts(cluster.store)
    old = shutil.copy(cluster.dir / "s1/count", tmp_path)
    cluster.start(*SEEDS)
    await_counts(cluster, before)
    cluster.kill()
    before = counts(cluster.store)
    shutil.copy(old, cluster.dir / "s1")
    cluster.start(*SEEDS)
    await_counts(cluster, before)
    assert "older copy" not in log_of(cluster, "s1")


@pytest.mark.parametrize("remedy", ["take-over", "up"])
@pytest.mark.parametrize("kind", ["folder", "bucket"])
def test_a_marker_that_has_expired_is_put_back(monkeypatch, make_pool, kind, remedy):
    with serve_bucket(monkeypatch) if kind == "bucket" else contextlib.nullcontext() as bucket:
        pool = make_pool(3, *(["--store", bucket.location] if bucket else []))
        store = bucket.location if bucket else pool.store
        run = open_run(pool.file, run="r")
        save(run, 0)
        assert_published(store, [0])
        wait_until(lambda: any(pool.dir.glob("helpers/*/count")), what="a count")
        del_marker = (lambda: bucket.objects.pop(MARKER)) if bucket else (store / MARKER).unlink
        del_marker()
        save(run, 1)
        wait_until(lambda: "tidepool take-over" in pool.run("status", check=False).stdout, 60, "the advice")
        if remedy == "up":
            pool.kill()
        pool.run(remedy)
        assert_published(store, [0, 1])
        pool.down()


def test_a_new_helper_gives_a_store_that_has_lost_its_marker_no_other(cluster):  # noqa: F811
    leave_half_built(cluster)
    (cluster.store / MARKER).unlink()
    cluster.spawn("n1")
    wait_until(lambda: "tidepool take-over" in log_of(cluster, "n1"), what="the advice")
    assert not (cluster.store / MARKER).exists()
    cluster.run("take-over")
    assert_goes_on(cluster)


def test_an_empty_mount_point_is_not_taken_over(cluster):  # noqa: F811
    leave_half_built(cluster)
    cluster.store.rename(cluster.dir / "real")
    cluster.store.mkdir()
    assert "is it mounted" in cluster.run("take-over", check=False).stderr
    assert not any(cluster.store.iterdir())


def test_a_helper_s_folder_gives_the_id_of_a_store_that_has_no_counts(cluster):  # noqa: F811
    leave_half_built(cluster)
    shutil.rmtree(cluster.store / ".pools", ignore_errors=True)  # As earlier releases left it.
    for count in cluster.dir.glob("*/count"):
        count.unlink()
    (cluster.store / MARKER).unlink()
    assert "--helper-folder" in cluster.run("take-over", check=False).stderr
    option = "--helper-folder", cluster.dir / "s1"
    real = cluster.store.rename(cluster.dir / "real")
    (cluster.store / "lost+found").mkdir(parents=True)
    assert "is it mounted" in cluster.run("take-over", *option, check=False).stderr
    shutil.rmtree(cluster.store)
    real.rename(cluster.store)
    cluster.run("take-over", *option)
    assert_goes_on(cluster)


@pytest.mark.parametrize("lacks", ["the counts", "nothing"])
def test_a_running_pool_gives_no_block_to_an_old_copy_of_its_store(cluster, tmp_path, lacks):  # noqa: F811
    cluster.start(*SEEDS)
    run = open_run(cluster.file, run="r")
    await_counts(cluster)
    cluster.signal(signal.SIGSTOP, *SEEDS)
    left_out = shutil.ignore_patterns(".tmp*", *[".pools"] * (lacks == "the counts"))
    real = swap_in(cluster, shutil.copytree(cluster.store, tmp_path / "old", ignore=left_out))
    cluster.signal(signal.SIGCONT, *SEEDS)
    save(run, 0)
    await_refusal(cluster)
    assert not any(cluster.store.rglob("*.pack"))
    shutil.rmtree(cluster.store)
    real.rename(cluster.store)
    assert_published(cluster.store, [0])


def test_no_pack_counts_in_a_bucket_that_has_gone_back(make_pool, monkeypatch):
    with serve_bucket(monkeypatch) as bucket:
        pool = make_pool(3, "--store", bucket.location)
        run = open_run(pool.file, run="r")
        wait_until(lambda: len(list(pool.dir.glob("helpers/*/count"))) == 3, what="the counts")
        with bucket.lock:
            real = bucket.objects
            bucket.objects = {key: body for key, body in real.items() if ".pools/counters" not in key}
        save(run, 0)
        wait_until(lambda: any(key.endswith(".pack") for key in list(bucket.objects)), what="a pack")
        wait_until(lambda: "older copy" in pool.log_tails(), what="a complaint")
        time.sleep(1)
        with bucket.lock:
            bucket.objects = real
        assert_published(bucket.location, [0])


def test_a_run_does_not_go_on_in_a_bucket_that_has_gone_back_by_its_last_step(make_pool, monkeypatch):
    with serve_bucket(monkeypatch) as bucket:
        pool = make_pool(3, "--store", bucket.location)
        run = open_run(pool.file, run="r")
        save(run, 0)
        paths = RunPaths(bucket, "jet", "r")
        wait_until(lambda: f"{paths.manifest(0)}.ok" in bucket.objects, what="the step and its mark")
        wait_until(lambda: pool.status()["simulations"][0]["published"] == 1, what="its ledger to know")
        with bucket.lock:
            of_step = (str(paths.manifest(0)), str(paths.step(0)))
            lost = {key: bucket.objects.pop(key) for key in list(bucket.objects) if key.startswith(of_step)}
        save(run, 1)
        wait_until(lambda: "may have gone back" in pool.run("status", check=False).stdout, what="the alert")
        assert not paths.published()
        with bucket.lock:
            bucket.objects.update(lost)
        assert_published(bucket.location, [0, 1])
        pool.down()


def test_a_snapshot_that_the_pool_has_written_to_can_be_merged_into_the_real_store(make_pool, monkeypatch):
    with serve_bucket(monkeypatch) as bucket:
        pool = make_pool(3, "--store", bucket.location)
        jet, wake = open_run(pool.file, run="r"), open_run(pool.file, "wake", run="r")
        save(jet, 0)
        paths = RunPaths(bucket, "jet", "r")
        wait_until(lambda: any(run["published"] for run in pool.status()["simulations"]), what="the step")
        with bucket.lock:
            real, of_step = bucket.objects, (str(paths.manifest(0)), str(paths.step(0)))
            bucket.objects = {key: body for key, body in real.items() if not key.startswith(of_step)}
        save(jet, 1)
        save(wake, 0)
        assert_published(bucket.location, [0], "wake")
        pool.down()
        assert not paths.published()
        bucket.objects = bucket.objects | real
        pool.run("fsck")
        save(open_run(pool.up().file, run="r"), 2)
        assert_published(bucket.location, [0, 1, 2])
        assert_published(bucket.location, [0], "wake")
        pool.down()


def test_a_copy_that_lacks_only_a_killed_pool_s_last_step_is_refused(cluster, tmp_path):  # noqa: F811
    cluster.start(*SEEDS)
    run = open_run(cluster.file, run="r")
    await_counts(cluster)
    old = copy_in_use(cluster.store, tmp_path / "old")
    save(run, 0)
    assert_published(cluster.store, [0])
    cluster.kill()
    shutil.copytree(cluster.store / ".pools", old / ".pools", dirs_exist_ok=True)  # If a count has risen.
    swap_in(cluster, old)
    cluster.start(*SEEDS)
    await_refusal(cluster)


def test_a_folder_of_an_earlier_release_takes_no_store_without_its_runs(killed):  # noqa: F811
    migrate(killed, *SEEDS)
    real = killed.store.rename(killed.dir / "real")
    killed.store.mkdir()
    (killed.store / MARKER).write_text("another id")
    killed.spawn(*SEEDS)
    wait_until(lambda: all("lacks a run" in log_of(killed, name) for name in SEEDS))
    killed.kill()
    assert [file.name for file in killed.store.iterdir()] == [MARKER]
    shutil.rmtree(killed.store)
    real.rename(killed.store)
    killed.start(*SEEDS)
    save(open_run(killed.file, run="r"), 1, [3])
    assert_published(killed.store, [0, 1])


@pytest.mark.parametrize("has_run", [False, True])
def test_a_helper_with_the_wrong_store_does_not_shut_out_a_stopped_pool(
        cluster, tmp_path, has_run):  # noqa: F811
    if has_run:
        cluster.restore_etcd(None)  # So that it has nothing from `init`.
        cluster.start(*SEEDS)
        cluster.drain(*SEEDS)
    own, other = cluster.store, tmp_path / "other"
    other.mkdir()
    (other / MARKER).write_text("another id")
    point_at(cluster, other)
    cluster.spawn("new")
    wait_until(lambda: "the pool has another store" in log_of(cluster, "new"), what="the newcomer to wait")
    point_at(cluster, own)
    cluster.start(*SEEDS)
    assert cluster.processes.pop("new").wait(30) > 0
    point_at(cluster, other)
    assert "Drain or forget" in cluster.refusal("take-over")
    cluster.drain(*SEEDS)
    cluster.run("take-over")
    cluster.start(*SEEDS)
    save(open_run(cluster.file, run="r"), 0)
    assert_published(other, [0])
