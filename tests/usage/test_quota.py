"""A user over their quota is busy, loses nothing, and goes on once there is room."""

import itertools
import os
import signal

import numpy as np
import pytest

import tidepool
from faults.test_space import BLOCK, BLOCKS, leaving_gaps, open_noise, save_step, send
from support.bucket import serve_bucket
from support.build import run_tidepool
from support.cluster import SEEDS
from support.layout import RunPaths
from support.processes import wait_until
from usage.users import as_user, usage_of


def send_until_over_quota(run, first=0):
    """Returns the step that was refused."""
    for step, block in itertools.product(range(first, first + 100), range(BLOCKS)):
        def answer():
            outcome = send(run, step, block)
            is_over = outcome == tidepool.Outcome.BUSY and "'ann' is over the quota" in tidepool.last_error()
            return "over" if is_over else bool(outcome)
        if wait_until(answer, what="a block to be saved or over the quota") == "over":
            return step
    pytest.fail("the quota never applied")


def assert_whole(store, steps, name="large"):
    for step in steps:
        values = tidepool.results(str(store))[name].wait(step, timeout=60)["f"][...]
        assert np.array_equal(values, np.concatenate([BLOCK] * BLOCKS))


@pytest.mark.parametrize("kind", ["folder", "s3"])
def test_a_user_over_quota_is_busy_until_there_is_room(make_pool, monkeypatch, kind):
    with serve_bucket(monkeypatch) as bucket:
        pool = make_pool(3, *(["--store", bucket.location] if kind == "s3" else []))
        pool.run("quota", "ann", "--store", "10MB")
        with leaving_gaps(as_user(pool, "ann")) as ann, leaving_gaps(as_user(pool, "bo")) as bo:
            run = open_noise(ann)
            refused = send_until_over_quota(run)
            assert refused >= 4
            assert_whole(pool.dir, range(refused))
            save_step(open_noise(bo, "other"), 0)
            assert_whole(pool.dir, [0], "other")

            pool.run("rm", "large", "--before", refused)
            save_step(run, refused)
            again = send_until_over_quota(run, refused + 1)
            pool.run("quota", "ann", "--store", "none")
            save_step(run, again)
            assert_whole(pool.dir, range(refused, again + 1))
        pool.kill()


def test_a_quota_counts_closed_runs_and_outlasts_etcd(cluster):
    ann = as_user(cluster, "ann")
    with leaving_gaps(ann) as client:
        old = open_noise(client, "old")
        save_step(old, 0)
    cluster.run("close", "old")
    unpublished = RunPaths(cluster.store, "old", "0").step(9)
    unpublished.mkdir()
    with open(unpublished / "sparse.pack", "wb") as file:
        file.truncate(10**9)
    cluster.run("quota", "ann", "--store", "1GB")
    cluster.restore(None)
    cluster.start(*SEEDS)
    with leaving_gaps(ann) as client:
        run = open_noise(client)
        refused = send_until_over_quota(run)
        cluster.run("rm", "old", "--all")
        save_step(run, refused)
    assert_whole(cluster.store, range(refused + 1))


@pytest.mark.parametrize("blow", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_another_helper_takes_over_the_accounts(pool, blow):
    pool.run("quota", "ann", "--store", "10MB")
    with leaving_gaps(as_user(pool, "ann")) as client:
        run = open_noise(client)
        refused = send_until_over_quota(run)
        assert_whole(pool.store, range(refused))
        first = min((line, log.stem) for log in pool.dir.glob("logs/h*.log")
                    for line in log.read_text().splitlines() if "keeping the account of" in line)[1]
        os.kill(pool.helper_pids()[first], blow)
        pool.run("rm", "large", "--before", refused)
        save_step(run, refused)
        assert_whole(pool.store, range(refused, send_until_over_quota(run, refused + 1)))


def test_a_user_within_quota_sends_while_the_store_is_down(make_pool, tmp_path):
    pool = make_pool(3)
    pool.run("quota", "ann", "--store", "20MB")
    with leaving_gaps(as_user(pool, "ann")) as client:
        run = open_noise(client)
        save_step(run, 0)
        pool.store.rename(tmp_path / "away")
        for step in range(1, 6):
            save_step(run, step)
        (tmp_path / "away").rename(pool.store)
        assert_whole(pool.store, range(6))


def test_setting_and_showing_a_quota(make_pool):
    pool = make_pool(3)
    token = pool.token("ann")
    assert pool.run("quota", "ann").stdout == "ann has no quota\n"
    assert "1.5 GB (1500000000 bytes)" in pool.run("quota", "ann", "--store", "1.5", "gb").stdout
    assert "comma" in pool.refusal("quota", "ann", "--store", "1,5GB")
    assert "number" in pool.refusal("quota", "ann", "--store", "")
    assert "user's name" in pool.refusal("quota", "../ann", "--store", "1GB")
    assert run_tidepool("quota", token, "ann", "--store", "1PB", check=False).returncode == 1
    assert "1.5 GB" in run_tidepool("quota", token, "ann").stdout
    assert usage_of(pool.dir) == {"ann": {"stored_bytes": 0, "runs": 0, "quota_bytes": 1_500_000_000}}
    (pool.store / ".users/ann/quota").write_bytes(b"junk")
    assert "Set it again" in pool.refusal("usage")
    assert "no quota" in run_tidepool("quota", "--store", "None", pool.dir, "ann").stdout
    assert usage_of(pool.dir) == {}
