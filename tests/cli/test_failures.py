"""The setting of how many failures a pool bears."""

import shutil

import pytest

import tidepool
from support.build import run_tidepool
from support.dashboard import running_dashboard
from support.processes import kill_and_wait, wait_until
from support.small_run import assert_published, open_run, save


def borne(pool):
    status = pool.status()
    return status["failures"], status["bears"]["domains"]


def test_bad_values_and_small_pools_are_refused(make_pool):
    pool = make_pool(0)
    init = ["init", "--etcd", "http://127.0.0.1:1", "--store", pool.store, "--offline", "--seeds"]
    for value, words in (0, "{1,2}"), (3, "{1,2}"), (2**32 + 2, "{1,2}"), (-1, "whole"), ("two", "whole"):
        for command in ["up", "--failures"], [*init, "a:1,b:1,c:1", "--failures"], ["failures"]:
            assert words in pool.refusal(*command, value)
    for size in ["--helpers", 4], ["--min", 3, "--max", 8]:
        assert "at least 5 helpers" in pool.refusal("up", "--failures", 2, *size)
    assert "5 failure domains" in pool.refusal(*init, "a:1,b:1,a:1", "--failures", 2)
    assert not pool.file.exists()

    assert "etcd needs 5 members" in pool.run(*init, "a:1,b:1,c:1", "--failures", 2).stderr
    assert "at least 5 helpers" in pool.refusal("autoscale", "--min", 4, "--max", 8, "--hook", "/bin/true")
    text = pool.file.read_text()
    pool.file.write_text(text.replace("c:1", "a:1"))
    assert "It has 2 seeds" in pool.refusal("failures", 2)
    for value in "0", "3", '"2"', "2.0":
        pool.file.write_text(text.replace("failures = 2", f"failures = {value}"))
        assert '"failures" must be a whole number from 1 to 2' in pool.refusal("token", "ann")


def test_a_running_pool_is_changed_both_ways(pool):
    run = open_run(pool.file)
    save(run, 0, [0])
    assert "5 failure domains" in pool.refusal("failures", 2)
    pool.scale(5)
    assert "pool's key" in run_tidepool("failures", pool.token("ann"), 2, check=False).stderr
    assert borne(pool) == (1, 1)

    assert "bears 2 failures" in pool.run("failures", 2).stdout
    assert borne(pool) == (2, 2) and len(pool.ledger("jet")) == 5
    save(run, 0, [1])
    assert "at least 5 helpers" in pool.refusal("scale", 4)

    pool.run("failures", 1)
    assert borne(pool) == (1, 1) and len(pool.ledger("jet")) == 3
    pool.scale(3)
    save(run, 0, [2, 3])
    assert_published(pool.store, [0])


def test_the_setting_outlasts_a_stop_and_the_loss_of_etcd(make_pool):
    pool = make_pool(3)
    pool.run("up", "--failures", 2)
    run = open_run(pool.file)
    save(run, 0, [0, 1])
    pool.down()
    shutil.rmtree(pool.dir / "etcd")
    pool.run("up")
    assert borne(pool) == (2, 2)
    save(run, 0, [2, 3])
    assert_published(pool.store, [0])


def test_helpers_remember_a_change_that_their_pool_file_lacks(make_pool):
    pool = make_pool(5)
    unchanged = pool.file.read_text()
    pool.run("failures", 2)
    pool.kill()
    shutil.rmtree(pool.dir / "etcd")
    pool.file.write_text(unchanged)
    pool.run("up")
    assert pool.status()["failures"] == 2


@pytest.mark.parametrize("old", ["helpers", "etcd"])
def test_old_folders_or_an_old_etcd_do_not_undo_a_change(make_pool, tmp_path, old):
    pool = make_pool(5, "--failures", 2)
    pool.run("failures", 1)
    pool.kill()
    shutil.copytree(pool.dir / old, tmp_path / "backup", ignore=shutil.ignore_patterns("*:*"))  # Sockets.
    pool.run("up")
    pool.run("failures", 2)
    pool.kill()
    for lost in "helpers", "etcd":
        shutil.rmtree(pool.dir / lost)
    shutil.move(tmp_path / "backup", pool.dir / old)
    pool.run("up", "--helpers", 5)
    assert pool.status()["failures"] == 2


def test_status_counts_down_as_helpers_are_lost(make_pool):
    pool = make_pool(5, "--failures", 2)
    assert "set to bear 2 failures, and does" in pool.run("status").stdout
    for left, pid in zip([1, 0], pool.helper_pids().values()):
        kill_and_wait([pid])
        wait_until(lambda: borne(pool) == (2, left))
    assert any("now bears 0" in alert for alert in pool.status()["alerts"])
    with running_dashboard(pool.file) as dashboard:
        wait_until(lambda: dashboard.metric("failures_wanted") == [2])
        assert dashboard.metric("failures_borne") == [0, 0]
    save(open_run(pool.file), 0)
    assert_published(pool.store, [0])
    pool.run("up")
    wait_until(lambda: borne(pool) == (2, 2) and pool.status()["healthy"])


def test_a_pool_in_too_few_domains_takes_no_run(cluster):
    cluster.file.write_text("failures = 2\n" + cluster.file.read_text())
    cluster.start("s4")
    wait_until(lambda: all((cluster.dir / name / "failures").exists() for name in cluster.processes))
    field = tidepool.Field((8,), "float32", 1, lossless=True)
    with tidepool.connect(cluster.file, open_timeout=2) as pool:
        with pytest.raises(tidepool.Unavailable, match="in 5 failure domains, and has them in 4"):
            pool.open("jet", fields={"u": field})
    cluster.start("s5")
    save(open_run(cluster.file), 0)
    assert_published(cluster.store, [0])
