"""What `usage`, `ls` and the dashboard say of each user."""

import json
import tarfile

import pytest

from faults.test_space import BLOCKS, leaving_gaps, open_noise, save_step
from support.build import ROOT, run_tidepool
from support.dashboard import await_text, running_browser, running_dashboard
from support.processes import wait_until
from support.small_run import assert_published, open_run, save
from usage.users import as_user, bytes_in, usage_of


@pytest.mark.parametrize("kind", ["folder", "shards"])
def test_usage_agrees_with_the_disk(make_pool, tmp_path, kind):
    folders = [tmp_path / "a", tmp_path / "b"]
    pool = make_pool(3, "--store", "shards://{}|{}".format(*folders) if kind == "shards" else folders[0])
    names = {"ann": ["jet", "gap"], "bo": ["wave"]}
    for user in names:
        with leaving_gaps(as_user(pool, user)) as client:
            for name in names[user]:
                run = open_noise(client, name)
                for step in range(2):
                    save_step(run, step, BLOCKS - (name == "gap"))

    def check(runs_of_ann):
        def agrees():  # Helpers may still be tidying.
            return {user: figures["stored_bytes"] for user, figures in usage_of(pool.dir).items()} == {
                user: sum(bytes_in(folder / name / "0") for folder in folders for name in names[user])
                for user in names}
        wait_until(agrees, what="usage to agree with the disk")
        assert usage_of(pool.dir)["ann"]["runs"] == runs_of_ann

    for name in "jet", "gap", "wave":
        pool.run("close", name)
    check(2)
    listed = json.loads(pool.run("ls", "gap", "--json").stdout)[0]
    assert (listed["user"], listed["steps"]) == ("ann", []) and listed["stored_bytes"] > 2e6
    pool.run("rm", "jet", "--before", 1)
    check(2)
    pool.run("rm", "gap", "--all")
    pool.kill()
    check(1)
    assert [line.split()[:2] for line in pool.run("usage").stdout.splitlines()] == [
        ["USER", "RUNS"], ["ann", "1"], ["bo", "1"]]


@pytest.mark.parametrize("release", ["e6803db-stopped", "cbc8131-stopped"])
def test_usage_of_an_earlier_release_in_a_folder_and_on_s3(s3_server, tmp_path, release):
    with tarfile.open(ROOT / f"tests/cli/released/{release}.tar.xz") as archive:
        archive.extractall(tmp_path)
    runs = [file.parent for file in tmp_path.rglob("declaration")]
    store = runs[0].parents[1]
    s3_server.upload(store)
    for location in store, s3_server.location():
        users = usage_of(location).values()
        assert sum(user["stored_bytes"] for user in users) == sum(map(bytes_in, runs))
        assert sum(user["runs"] for user in users) == len(runs)
    assert "no store" in run_tidepool("usage", tmp_path / "absent", check=False).stderr


def test_an_earlier_release_s_run_counts_beside_what_a_killed_restore_has_left(tmp_path):
    with tarfile.open(ROOT / "tests/cli/released/e6803db-stopped.tar.xz") as archive:
        archive.extractall(tmp_path)
    runs = [file.parent for file in tmp_path.rglob("declaration")]
    stored = sum(map(bytes_in, runs))
    for run in runs:
        (run / "0123456789abcdef/steps/000000000000").mkdir(parents=True)
        (run / "0123456789abcdef/steps/000000000000/a.pack").touch()
    assert sum(user["stored_bytes"] for user in usage_of(runs[0].parents[1]).values()) == stored


def test_the_metrics_and_the_page_show_users(make_pool):
    pool = make_pool(3)
    pool.run("quota", "bo", "--store", "2GB")
    save(open_run(pool.token("ann")), 0)
    assert_published(pool.store, [0])
    with running_dashboard(pool.file, "--port", 0, "--interval", 0.2) as dashboard:
        folder = pool.store / "jet/0"
        wait_until(lambda: dashboard.metric("user_stored_bytes", user="ann") == [bytes_in(folder)])
        assert dashboard.metric("user_runs") == [1, 0]
        assert dashboard.metric("user_quota_bytes") == [2e9]
        with running_browser() as browser:
            browser.get(dashboard.url)
            await_text(browser, "#users", "bo\t0\t0 B\t2 GB")
