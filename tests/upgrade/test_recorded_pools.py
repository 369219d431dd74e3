"""What a release left, stopped or killed with steps half built, opens whole and goes on. See runs.py."""

import json

import numpy as np
import pytest

import tidepool
from support.build import run_tidepool
from support.cluster import SEEDS
from support.processes import wait_until
from support.windows import closed_windows
from upgrade import runs, sites

ARCHIVES = sorted(file.name.removesuffix(".tar.xz") for file in sites.ARCHIVES.glob("*.tar.xz"))
ALL_STEPS = [*runs.PUBLISHED, runs.HALF_BUILT, runs.WAITING]


@pytest.fixture
def cluster(archive, tmp_path, monkeypatch):
    with sites.new_site(tmp_path, archive.split("-")[1], monkeypatch) as (cluster, store):
        sites.unpack(cluster, store, archive)
        yield cluster


def upgrade(cluster, helpers=SEEDS):
    """The steps of docs/upgrading.md."""
    if str(cluster.store).startswith("shards://"):
        cluster.run("upgrade")
    cluster.start(*helpers)


def check_steps(cluster, name, kind, steps):
    run = tidepool.results(cluster.store)[name]
    assert run.steps() == steps
    for step in steps:
        kind.check(run, step)


def check_finished_runs(cluster):
    results = tidepool.results(cluster.store)
    for name, kind in runs.FINISHED.items():
        check_steps(cluster, name, kind, kind.KEPT)
        assert results[name].state() == "finished"
        runs.check_windows(results[f"{name}.over2"], runs.PUBLISHED)


def go_on(cluster):
    """Each job sends only what the old pool had not acknowledged."""
    results = tidepool.results(cluster.store)
    with runs.job(cluster.file) as client, runs.job(cluster.token(runs.OWNER)) as owner:
        for name, kind in runs.UNFINISHED.items():
            writer = kind(owner if name == "owned" else client, name)
            for step, parts in kind.SAVED.items():
                writer.send(step, range(parts, kind.PARTS))
            results[name].wait(runs.WAITING, timeout=60)
            writer.send(runs.WAITING + 1)
            writer.finish(runs.WAITING + 1)
    steps = [*ALL_STEPS, runs.WAITING + 1]
    for name, kind in runs.UNFINISHED.items():
        wait_until(lambda: results[name].state() == "finished", 60, f"{name} to be finished")
        check_steps(cluster, name, kind, steps)
        runs.check_windows(closed_windows(cluster.store, f"{name}.over2"), steps)
    check_finished_runs(cluster)


def test_every_kind_of_store_is_recorded_with_both_endings():
    assert {f"68db136-{kind}-{ending}" for kind in sites.STORES for ending in sites.ENDINGS} <= {*ARCHIVES}


@pytest.mark.parametrize("archive", ARCHIVES)
def test_its_store_reads_whole_with_no_pool(cluster):
    results = tidepool.results(cluster.store)
    names = [*runs.UNFINISHED, *runs.FINISHED]
    assert sorted(results) == sorted([*names, *(f"{name}.over2" for name in names)])
    for name, kind in runs.UNFINISHED.items():
        check_steps(cluster, name, kind, runs.PUBLISHED)
        runs.check_windows(results[f"{name}.over2"], runs.PUBLISHED[:2])
        assert results[name].state() in ("open", "idle")
    check_finished_runs(cluster)
    assert "the last 100 steps" in run_tidepool("expire", cluster.store, "declared").stdout


@pytest.mark.parametrize("archive", ARCHIVES)
def test_its_parked_blocks_are_salvaged(cluster, tmp_path):
    for name in "parked-declared", "parked-whole":
        run_tidepool("salvage", cluster.store, name, tmp_path / name)
        steps = json.loads((tmp_path / name / "index.json").read_text())["steps"]
        kind = runs.UNFINISHED[name]
        sent = [runs.values(step)[:8 * parts // kind.PARTS] for step, parts in kind.SAVED.items()]
        for step, expected in zip(steps, sent, strict=True):
            blocks = sorted((one["start"], one["file"]) for one in step["blocks"] if one["field"] == "u")
            found = np.concatenate([np.load(tmp_path / name / file) for _, file in blocks])
            np.testing.assert_allclose(found, expected, rtol=0, atol=runs.ERROR)


@pytest.mark.parametrize("archive", ARCHIVES)
def test_its_runs_go_on_with_every_saved_block(cluster):
    upgrade(cluster)
    go_on(cluster)


@pytest.mark.parametrize("archive", [archive for archive in ARCHIVES if "folder" in archive])
def test_they_do_on_an_empty_etcd_too(cluster):
    cluster.restore_etcd(None)
    upgrade(cluster)
    go_on(cluster)


@pytest.mark.parametrize("archive", [archive for archive in ARCHIVES if "stopped" in archive])
def test_a_stopped_pool_needs_none_of_its_helpers_folders(cluster):
    cluster.ports = {f"new-{name}": port for name, port in cluster.ports.items()}
    upgrade(cluster, list(cluster.ports))
    go_on(cluster)


@pytest.mark.parametrize("archive", ARCHIVES)
def test_a_resend_is_compared_with_what_was_saved(cluster):
    upgrade(cluster)
    for name in "declared", "whole", "parked-declared", "parked-whole":
        for step in runs.PUBLISHED[-1], runs.HALF_BUILT:
            with runs.job(cluster.file) as client:
                runs.UNFINISHED[name](client, name).send(step, [0])
        with pytest.raises(tidepool.Conflict), runs.job(cluster.file) as client:
            runs.UNFINISHED[name](client, name).send(runs.HALF_BUILT, [0], offset=1)


@pytest.mark.parametrize("archive", [archive for archive in ARCHIVES if "killed" in archive])
def test_its_users_keep_their_names_and_quotas(cluster):
    upgrade(cluster)
    with pytest.raises(tidepool.Denied, match="another user"), runs.job(cluster.token("bo")) as client:
        runs.Whole(client, "owned")
    users = json.loads(cluster.run("usage", "--json").stdout)["users"]
    assert users[runs.OWNER]["quota_bytes"] == runs.QUOTA and users[runs.OWNER]["stored_bytes"] > 0


@pytest.mark.parametrize("archive", [archive for archive in ARCHIVES if "stopped" in archive])
def test_its_runs_go_on_after_they_are_restored_in_place(cluster):
    upgrade(cluster, [])
    results = tidepool.results(cluster.store)
    for name in *runs.UNFINISHED, *runs.FINISHED:
        done = cluster.run("restore", name, "--run", results[name].run)
        assert "not restored" not in done.stdout
    upgrade(cluster)
    go_on(cluster)
