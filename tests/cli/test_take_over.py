"""A store that has lost its marker, or is an older copy, counts as down until the operator takes it over."""

import contextlib
import shutil

import pytest

from cli.test_folder_identity import assert_goes_on, cluster, leave_half_built, log_of  # noqa: F401
from support.bucket import serve_bucket
from support.cluster import SEEDS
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
