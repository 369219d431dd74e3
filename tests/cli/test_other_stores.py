"""A helper must not write acknowledged blocks to a store that is not its pool's."""

import os
import re
import shutil
import signal
import subprocess
import threading
import time

import numpy as np
import pytest

import tidepool
from support.bucket import serve_bucket
from support.build import TIDEPOOL
from support.copying import copy_in_use
from support.processes import wait_until
from support.writing import published, save

FIELDS = {"u": tidepool.Field((4,), "float32", 1, lossless=True)}


def files_in(folder):
    return {file.relative_to(folder) for file in folder.rglob("*") if file.is_file()}


def helper_command(pool, store, folder):
    stale = pool.dir / "stale.toml"
    stale.write_text(pool.file.read_text().replace(f'"{pool.settings()["store"]}"', f'"{store}"'))
    stale.chmod(0o600)
    return [TIDEPOOL, "helper", stale, "--dir", folder / "helper", "--listen", "127.0.0.1:0"]


def test_a_helper_that_has_a_copy_of_the_store_is_refused(make_pool, tmp_path):
    pool = make_pool(3)
    pool.down()
    copy = shutil.copytree(pool.store, tmp_path / "copy")
    before = files_in(copy)
    pool.up(3)
    done = subprocess.run(helper_command(pool, copy, tmp_path), capture_output=True, text=True, timeout=30)
    assert done.returncode > 0
    assert "is not the one that the pool's running helpers use" in done.stderr
    assert len(pool.status()["helpers"]) == 3
    assert files_in(copy) == before


@pytest.mark.parametrize("is_copy", [True, False])
def test_a_helper_that_has_a_shard_elsewhere_joins_unless_that_is_a_copy(make_pool, tmp_path, is_copy):
    first, second, elsewhere = (tmp_path / name for name in ("first", "second", "elsewhere"))
    pool = make_pool(3, "--store", f"shards://{first}|{second}")
    if is_copy:
        copy_in_use(second, elsewhere)
    else:
        elsewhere.symlink_to(second)
    command = helper_command(pool, f"shards://{first}|{elsewhere}", tmp_path)
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as helper:
        verdict = next(line for line in helper.stderr if re.search("serving as|is not the one", line))
        helper.kill()
    assert ("serving as" in verdict) != is_copy


@pytest.mark.skipif(os.geteuid() != 0, reason="a mount of its own takes root")
def test_a_helper_that_has_a_copy_mounted_at_a_shard_s_place_is_refused(make_pool, tmp_path):
    pool = make_pool(3, "--store", f"shards://{tmp_path}/a|{tmp_path}/b")
    copy = copy_in_use(tmp_path / "b", tmp_path / "copy")
    command = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" "$1" && shift && exec "$@"', copy,
               tmp_path / "b", *helper_command(pool, pool.settings()["store"], tmp_path)]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as helper:
        verdict = next(line for line in helper.stderr if re.search("serving as|is not the one", line))
        helper.kill()
    assert "is not the one" in verdict
    wait_until(lambda: not list(tmp_path.glob("b/.probe-*")), what="the other helpers' files to go")


def test_a_helper_joins_while_a_shard_is_silent(make_pool, monkeypatch, tmp_path):
    with serve_bucket(monkeypatch) as bucket:
        pool = make_pool(3, "--store", f"shards://{tmp_path}/a|{bucket.location}")
        ended = threading.Event()
        bucket.before_answer = lambda method, key: ended.wait()
        try:
            pool.run("scale", 4, timeout=30)
        finally:
            ended.set()
        assert [helper["state"] for helper in pool.status()["helpers"]] == ["active"] * 4
        pool.down()


def test_a_running_pool_takes_a_new_store_at_its_stores_path_for_an_outage(make_pool):
    pool, other = make_pool(3), make_pool(3)
    other.down()
    untouched = files_in(other.store)
    values = np.arange(4, dtype="float32")
    with tidepool.connect(pool.file) as client:
        sim = client.open("jet", fields=FIELDS)
        save(sim, 0, "u", 0, (0,), values)
        published(pool, "jet", 0)
        aside = pool.store.rename(pool.dir / "aside")
        other.store.rename(pool.store)
        save(sim, 1, "u", 0, (0,), values + 1)
        wait_until(lambda: "another store has taken its place" in pool.log_tails(), what="a complaint")
        pool.store.rename(other.store)
        aside.rename(pool.store)
        assert np.array_equal(published(pool, "jet", 1)["u"][...], values + 1)
    assert files_in(other.store) == untouched


def test_a_copy_that_was_made_while_the_pool_ran_is_refused_too(make_pool, tmp_path):
    pool = make_pool(3)
    copy = copy_in_use(pool.store, tmp_path / "copy")
    with subprocess.Popen(helper_command(pool, copy, tmp_path), stderr=subprocess.PIPE, text=True) as helper:
        has_joined = any("serving as" in line for line in helper.stderr)
        helper.kill()
    assert not has_joined


def test_a_helper_that_joined_while_nobody_could_check_its_store_never_uses_it(make_pool, tmp_path):
    pool = make_pool(3)
    values = np.arange(4, dtype="float32")
    with tidepool.connect(pool.file) as client:
        sim = client.open("jet", fields=FIELDS)
        copy = copy_in_use(pool.store, tmp_path / "copy")
        before = files_in(copy)
        aside = pool.store.rename(pool.dir / "aside")
        command = helper_command(pool, copy, tmp_path)
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as helper:
            try:
                assert any("serving as" in line for line in helper.stderr)
                for step in range(40):
                    save(sim, step, "u", 0, (0,), values + step)
                    time.sleep(0.05)
                aside.rename(pool.store)
                assert helper.wait(60) > 0
            finally:
                helper.kill()
            assert "is not the one that the pool's running helpers use" in helper.stderr.read()
        for step in range(40):
            assert np.array_equal(published(pool, "jet", step)["u"][...], values + step)
    assert files_in(copy) == before
    assert len(pool.status()["helpers"]) == 3


def test_a_paused_pool_is_not_ousted_by_a_helper_with_a_copy(make_pool, tmp_path):
    pool = make_pool(3)
    copy = copy_in_use(pool.store, tmp_path / "copy")
    pids = pool.helper_pids().values()
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(7)  # Their leases end.
    with subprocess.Popen(helper_command(pool, copy, tmp_path), stderr=subprocess.PIPE, text=True) as helper:
        try:
            assert any("serving as" in line for line in helper.stderr)
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
            assert helper.wait(20) > 0
        finally:
            helper.kill()
    assert [helper["state"] for helper in pool.status()["helpers"]] == ["active"] * 3


def test_a_helper_that_alone_lacks_the_store_stays_out_until_it_is_there(make_pool, tmp_path):
    pool = make_pool(3)
    mount = tmp_path / "mount"
    with subprocess.Popen(helper_command(pool, mount, tmp_path), stderr=subprocess.PIPE, text=True) as helper:
        try:
            assert "not joining" in next(line for line in helper.stderr if re.search("joining|serving", line))
            assert len(pool.status()["helpers"]) == 3
            mount.symlink_to(pool.store)
            assert any("serving as" in line for line in helper.stderr)
        finally:
            helper.kill()


def test_helpers_join_after_the_stores_hidden_files_were_purged(make_pool):
    pool = make_pool(3)
    shutil.rmtree(pool.store / ".starts", ignore_errors=True)
    pool.run("scale", 4)
    assert [helper["state"] for helper in pool.status()["helpers"]] == ["active"] * 4
