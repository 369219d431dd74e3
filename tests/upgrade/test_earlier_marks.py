"""Runs of earlier releases get the marks by which a lost file is told from a shorter run or a deletion."""

import contextlib
import shutil

import pytest

import tidepool
from cli.test_killed_release import OLD, unpacked
from store.test_full_bucket import bucket, drop_snapshots, released, steps_of  # noqa: F401
from support.build import run_tidepool
from support.cluster import Cluster
from support.layout import RunPaths, matches
from support.processes import wait_until


@pytest.fixture
def upgrade(released, tmp_path):  # noqa: F811
    """Runs the command on a pool that has no helper. The run "again" is as it was while it was open."""
    drop_snapshots(released, "again")
    with contextlib.closing(Cluster(tmp_path / "site", store=released.location)) as cluster:
        yield lambda: cluster.run("upgrade")


def test_a_pool_finds_the_unpublished_runs_of_a_stopped_release_on_an_empty_etcd(tmp_path):
    with unpacked(tmp_path, "stopped", "cbc8131") as cluster:
        cluster.start(*OLD)
        runs = wait_until(lambda: cluster.status()["simulations"], what="the run to be listed")
        assert [(run["name"], run["run"]) for run in runs] == [("jet", "r")]


def test_a_pool_makes_the_loss_of_a_killed_release_s_newest_manifest_show(tmp_path):
    with unpacked(tmp_path, "killed", "cbc8131") as cluster:
        for name in OLD:
            shutil.rmtree(cluster.dir / name)
        cluster.start(*OLD)
        wait_until((cluster.store / ".pools" / "upgraded").exists, what="the store to be upgraded")
        RunPaths(cluster.store, "jet", "r").manifest(0).unlink()
        with pytest.raises(tidepool.Corrupt):
            tidepool.results(cluster.store)["jet"][0]


def test_the_upgrade_command_makes_the_loss_of_a_newest_manifest_show(released, upgrade):  # noqa: F811
    newest = steps_of(released, "again")[-1]
    upgrade()
    del released.objects[str(RunPaths(released, "jet", "again").manifest(1))]
    with pytest.raises(tidepool.Corrupt):
        tidepool.results(released.location).run("jet", "again")[newest]


def test_the_command_only_adds_marks_and_can_be_repeated(released, upgrade):  # noqa: F811
    before = dict(released.objects)
    upgrade()
    after = dict(released.objects)
    assert [key for key in before if after[key] != before[key]] == ["jet/first/closed"]  # It was empty.
    assert not any(after[key] for key in after.keys() - before.keys() if key.startswith("jet/"))
    assert not [key for key in after.keys() - before.keys() if key.startswith("jet/gone/")]
    upgrade()
    assert released.objects == after


def test_a_deletion_from_a_full_store_is_then_told_from_a_loss(released, upgrade):  # noqa: F811
    first, second = steps_of(released, "again")
    upgrade()
    released.full = True
    done = run_tidepool("rm", released.location, "jet", "--run", "again", "--before", second)
    assert "read as damaged" not in done.stderr and steps_of(released, "again") == [second]
    folder = RunPaths(released, "jet", "again").step(1)
    del released.objects[max(key for key in released.objects if matches(key, folder))]
    assert steps_of(released, "again") == [second]


def test_steps_that_were_deleted_from_a_full_store_stay_deleted(released, tmp_path):  # noqa: F811
    second = steps_of(released, "again")[1]
    with contextlib.closing(Cluster(tmp_path / "site", store=released.location)) as cluster:
        released.full = True
        run_tidepool("rm", released.location, "jet", "--run", "again", "--before", second)
        assert "jet/again" in cluster.refusal("upgrade")
        released.full = False
        cluster.run("upgrade")
    assert steps_of(released, "again") == [second]


def test_salvage_notices_the_loss_of_a_closed_run_s_last_snapshot(released, upgrade, tmp_path):  # noqa: F811
    paths = RunPaths(released, "jet", "first")
    last = str(paths.numbered("ledgers", 2))
    released.objects[str(paths.numbered("ledgers", 1))] = released.objects[last]
    upgrade()
    del released.objects[last]
    done = run_tidepool("salvage", released.location, "jet", tmp_path / "out", "--run", "first", check=False)
    assert "snapshot" in done.stdout + done.stderr
