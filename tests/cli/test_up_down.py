"""`up` and `down`: starting, stopping, and resuming after any kill."""

import os
import shutil
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.local_pool import LocalPool
from support.processes import is_running, kill_and_wait, wait_until
from support.small_run import assert_published, open_run, save


def occupy(address):
    return socket.create_server(("127.0.0.1", int(address.rsplit(":", 1)[1])))


def test_up_serves_and_down_leaves_nothing(pool):
    status = pool.status()
    helpers = status["helpers"]
    assert [helper["state"] for helper in helpers] == ["active"] * 4
    assert len({helper["domain"] for helper in helpers}) == 4
    assert all(Path(helper["dir"]).is_dir() for helper in helpers)
    assert sorted(pool.settings()["seeds"]) == sorted(helper["address"] for helper in helpers)
    pids = status["etcd_pids"] + [helper["pid"] for helper in helpers]
    assert sorted(pids) == sorted(pool.pids())
    assert os.getsid(0) not in map(os.getsid, pids)
    assert len({os.getsid(helper["pid"]) for helper in helpers}) == 1

    pool.down()
    assert not any(map(is_running, pids))
    assert list((pool.dir / "helpers").iterdir()) == []
    assert "Is the pool running?" in pool.refusal("status")
    assert "not running" in pool.refusal("scale", 4)
    pool.down()


def test_up_on_a_running_pool_disturbs_nothing(pool):
    before = pool.helper_pids()
    pool.run("up")
    assert pool.helper_pids() == before


def test_a_half_built_step_and_a_token_outlast_down(pool):
    token = pool.token("alice")
    run = open_run(token)
    save(run, 0)
    save(run, 1, [0, 1])
    pool.down()
    assert_published(pool.store, [0])
    pool.up(3)
    save(open_run(token), 1, [2, 3])
    assert_published(pool.store, [0, 1])


@pytest.mark.parametrize("etcd_members", [1, 3])
def test_resumes_smaller_after_everything_is_killed(make_pool, etcd_members):
    pool = make_pool(6, "--etcd-members", etcd_members)
    save(open_run(pool.file), 0, [0, 1, 2])
    pool.kill()
    pool.up(3)
    assert len(pool.status()["etcd_pids"]) == etcd_members
    assert [helper["id"] for helper in pool.status()["helpers"]] == ["h0001", "h0002", "h0003"]
    save(open_run(pool.file), 0, [3])
    assert_published(pool.store, [0])


def test_down_after_a_kill_publishes_what_was_acknowledged(pool):
    save(open_run(pool.file), 0)
    pool.kill()
    pool.down()
    assert pool.pids() == []
    assert_published(pool.store, [0])


def test_resumes_after_some_are_killed(pool):
    before = pool.helper_pids()
    kill_and_wait([before.pop("h0002"), *pool.status()["etcd_pids"]])
    pool.up(4)
    after = pool.helper_pids()
    assert len(after) == 4 and before.items() <= after.items()


def test_resumes_when_old_ports_are_taken(pool):
    save(open_run(pool.file), 0, [0, 1])
    old = pool.settings()
    kill_and_wait([pool.helper_pids()["h0001"], *pool.status()["etcd_pids"]])
    with occupy(old["seeds"][0]), occupy(old["etcd"]["endpoints"][0]):
        pool.up(4)
        assert pool.settings()["seeds"][0] != old["seeds"][0]
        assert pool.settings()["seeds"][1:] == old["seeds"][1:]
        save(open_run(pool.file), 0, [2, 3])
    assert_published(pool.store, [0])


def test_commands_on_one_folder_take_turns(make_pool):
    pool = make_pool(0)
    with ThreadPoolExecutor() as threads:
        list(threads.map(pool.up, [4, 4, 4]))
    assert len(pool.helpers()) == 4
    assert len(pool.pids()) == 5


def test_a_failed_up_says_why_and_leaves_nothing_running(pool):
    pool.kill()
    (pool.dir / "helpers/h0002/id").write_text("stranger")
    assert "belongs to helper stranger" in pool.refusal("up")
    assert pool.pids() == []


def test_three_etcd_members_find_each_other_though_a_proxy_is_set(make_pool):
    pool = make_pool(0)
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        proxy = f"http://127.0.0.1:{deaf.getsockname()[1]}"
        proxies = dict.fromkeys(["http_proxy", "HTTP_PROXY", "https_proxy", "HTTPS_PROXY"], proxy)
        pool.run("up", "--etcd-members", 3, env={**os.environ, **proxies, "no_proxy": "", "NO_PROXY": ""})
    assert len(pool.status()["etcd_pids"]) == 3


@pytest.fixture
def doomed(make_pool):
    """A pool that follows its load, and its processes, which cannot be found once it is deleted."""
    pool = make_pool(3, "--min", 3, "--max", 4)
    pids = pool.pids()
    assert len(pids) == 5
    yield pool, pids
    kill_and_wait(list(filter(is_running, pids)))


def test_a_pool_ends_when_its_folder_is_deleted_and_its_neighbour_does_not(doomed):
    pool, pids = doomed
    neighbour = LocalPool(f"{pool.dir}2")
    try:
        before = neighbour.up().pids()
        shutil.rmtree(pool.dir)
        wait_until(lambda: not any(map(is_running, pids)), what="the pool's processes to end")
        assert not pool.dir.exists() and neighbour.pids() == before
    finally:
        neighbour.kill()


@pytest.mark.parametrize("command", ["down", "up"])
def test_down_and_up_kill_what_is_left_of_a_deleted_pool(doomed, command):
    pool, pids = doomed
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    shutil.rmtree(pool.dir)
    assert "Killed 5 processes" in pool.run(command).stderr
    wait_until(lambda: not any(map(is_running, pids)), what="the pool's processes to end")
    assert len(pool.pids()) == {"down": 0, "up": 5}[command]


def test_a_missing_etcd_is_named(make_pool):
    assert "etcd-server" in make_pool(0).refusal("up", env={**os.environ, "PATH": "/nonexistent"})


def test_down_resumes_a_paused_helper(pool):
    os.kill(pool.helper_pids()["h0001"], signal.SIGSTOP)
    pool.down()
    assert pool.pids() == []


def test_a_helper_that_cannot_drain_keeps_its_folder(pool):
    save(open_run(pool.file), 0, [0, 1])
    pool.kill()
    aside = pool.store.rename(pool.dir / "aside")
    pool.store.write_text("not a folder")
    assert "Keep the folders" in pool.refusal("down", "--timeout", 1)
    assert pool.pids() == []
    assert len(list((pool.dir / "helpers").iterdir())) == 4

    pool.store.unlink()
    aside.rename(pool.store)
    pool.up(4)
    save(open_run(pool.file), 0, [2, 3])
    assert_published(pool.store, [0])


def test_the_store_may_be_elsewhere_but_cannot_move(make_pool, tmp_path):
    store = tmp_path / "my \"results\""
    pool = make_pool(3, "--store", store)
    save(open_run(pool.file), 0)
    assert_published(store, [0])
    pool.up(3, "--store", f"{store}/")
    assert "cannot be changed" in pool.refusal("up", "--store", tmp_path / "other")
    assert "--etcd-members 1" in pool.refusal("up", "--etcd-members", 3)


def test_bad_requests_start_nothing(make_pool):
    pool = make_pool(0)
    assert "3 to 4096" in pool.refusal("up", "--helpers", 2)
    assert "`tidepool up`" in pool.refusal("down")
    assert not pool.dir.exists()
    assert "cannot use the store" in pool.refusal("up", "--store", "/dev/null/store")
    assert pool.pids() == []
