"""Two pools never acknowledge blocks of one run, and a pool keeps its runs when its name changes."""

import contextlib
import json
import os
import re
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import tidepool
from support.build import run_program, run_tidepool
from support.cluster import Cluster
from support.layout import RunPaths
from support.processes import free_port, is_stopped, send_signal, wait_until
from support.small_run import EDGE, assert_published, field_at, open_run, save

SEEDS = ("s1", "s2", "s3")


@pytest.fixture
def twins(tmp_path):
    with contextlib.closing(Cluster(tmp_path / "first")) as first:
        with contextlib.closing(Cluster(tmp_path / "second", copy_of=first)) as second:
            first.start(*SEEDS)
            second.start(*SEEDS)
            yield first, second


@pytest.fixture
def pools(make_pool, tmp_path):
    """Two pools on one store."""
    return [make_pool(3, "--store", tmp_path / "store") for _ in range(2)]


def send_other_values(run, step):
    return run.send(step, "rho", block=0, start=(0, 0, 0), data=field_at(99)[:EDGE])


def ends_in_conflict(run, step):
    with pytest.raises(tidepool.Conflict, match="another pool"):
        wait_until(lambda: send_other_values(run, step) == tidepool.Outcome.SAVED, what="an answer")


def signal_all(pool, number):
    send_signal(number, pool.pids())


def test_a_copied_pool_file_gets_a_conflict(twins):
    first, second = twins
    run = open_run(first.file, run="r")
    save(run, 0, [0])
    with pytest.raises(tidepool.Conflict, match="another etcd"):
        open_run(second.file, run="r")
    save(run, 0, [1, 2, 3])
    assert_published(first.store, [0])


def test_of_two_copies_that_open_a_run_at_once_one_gets_it(twins):
    with ThreadPoolExecutor() as threads:
        for name in "abcde":
            opens = [threads.submit(open_run, pool.file, name, run="r") for pool in twins]
            assert {type(done.exception()) for done in opens} == {type(None), tidepool.Conflict}


def test_adopt_leaves_a_pool_its_own_run_after_its_folder_has_moved(make_pool, tmp_path):
    pool, moved = make_pool(3, "--store", tmp_path / "store"), make_pool(0)
    save(open_run(pool.file, run="r"), 0, [0, 1])
    pool.kill()
    shutil.move(pool.dir, moved.dir)
    run = open_run(moved.up().file, run="r")
    save(run, 0, [2])
    assert "No other pool" in moved.run("adopt", "jet").stdout
    save(run, 0, [3])
    assert_published(tmp_path / "store", [0])


def copy_folder(pool, copy):
    shutil.copytree(pool.dir, copy.dir, ignore=shutil.ignore_patterns("*:1", "*.tmp"))
    return copy


def clone_folder(pool, copy):
    """A copy that nothing in its folders gives away, and that has no count, as of an earlier release."""
    copy_folder(pool, copy)
    for note in *copy.dir.glob("helpers/*/place"), *copy.dir.glob("helpers/*/count"):
        note.unlink()
    return copy


def test_a_copy_of_a_pool_cannot_adopt_from_it(make_pool, tmp_path):
    pool = make_pool(3, "--store", tmp_path / "store")
    pool.down()
    copy = copy_folder(pool, make_pool(0))
    save(open_run(pool.up().file, run="r"), 0, [0])
    assert "not gone" in copy.up().refusal("adopt", "jet")


def test_a_started_clone_of_a_running_pool_leaves_its_run_alone(make_pool, tmp_path):
    pool = make_pool(3, "--store", tmp_path / "store")
    run = open_run(pool.file, run="r")
    save(run, 0, [0, 1])
    signal_all(pool, signal.SIGSTOP)
    copy = clone_folder(pool, make_pool(0))
    signal_all(pool, signal.SIGCONT)
    copy.up()
    wait_until(lambda: "belongs to another pool" in copy.log_tails(), what="the copy to yield")
    with pytest.raises(tidepool.Conflict, match="another pool"):
        open_run(copy.file, run="r")
    save(run, 0, [2, 3])
    assert_published(tmp_path / "store", [0])
    copy.down()


@contextlib.contextmanager
def starting(pool, helpers, slow):
    """Runs `up`, in which the `slow` helpers hang on their disks. Gives a pool file that names another."""
    shutil.rmtree(pool.dir / "logs")
    logs = [pool.dir / "logs" / f"{name}.log" for name in helpers - slow]
    with ThreadPoolExecutor() as threads, contextlib.ExitStack() as hanging:
        for file in (pool.dir / "helpers" / name / "failures" for name in slow):
            file.unlink(missing_ok=True)
            os.mkfifo(file)
            hanging.callback(os.close, os.open(file, os.O_RDWR))
            hanging.callback(file.unlink)
        up = threads.submit(pool.up, len(helpers))
        wait_until(lambda: all(log.exists() and "serving as" in log.read_text() for log in logs), 60)
        seeds = [re.search(r"serving as \S+ at (\S+),", log.read_text())[1] for log in logs]
        early = pool.dir / "early.toml"
        early.write_text(re.sub(r"seeds = \[[^]]*]", f"seeds = {seeds}", pool.file.read_text()))
        yield early
    up.result()


def active_in(file):
    helpers = json.loads(run_tidepool("status", file, "--json").stdout)["helpers"]
    return {helper["id"] for helper in helpers if helper["state"] == "active"}


def test_a_copy_saves_no_block_while_the_copies_of_the_members_are_starting(make_pool, tmp_path):
    pool = make_pool(5, "--store", tmp_path / "store")
    run = open_run(pool.file, run="r")
    save(run, 0, [0, 1])
    helpers, members = set(pool.helper_pids()), set(pool.ledger("jet"))
    signal_all(pool, signal.SIGSTOP)
    copy = clone_folder(pool, make_pool(0))
    signal_all(pool, signal.SIGCONT)
    with starting(copy, helpers, slow=members) as file:
        # Its etcd still lists the first pool's members, but no block goes to them once their leases end.
        wait_until(lambda: active_in(file) == helpers - members, 60, "the copied leases to end")
        rival = open_run(file, run="r")
        assert send_other_values(rival, 1) == tidepool.Outcome.IN_DOUBT
    ends_in_conflict(rival, 1)
    save(run, 0, [2, 3])
    save(run, 1)
    assert_published(tmp_path / "store", [0, 1])


def test_a_copy_passes_no_block_to_the_first_pool_while_the_copied_leases_last(tmp_path):
    with (contextlib.closing(Cluster(tmp_path / "first")) as first,
          contextlib.closing(Cluster(tmp_path / "second", copy_of=first)) as second):
        first.start("s1", "a", "b")
        save(open_run(first.file, run="r"), 0, [0, 1])
        second.restore_etcd(first.back_up())
        for row in first.etcd.call("kv/range", {"key": "AA==", "range_end": "AA=="})["kvs"]:  # All keys.
            if "lease" in row:  # Without it, the key lasts however slowly the copy starts.
                second.etcd.call("kv/put", {"key": row["key"], "value": row["value"]})
        second.start("s2")
        rival = open_run(second.file, run="r")
        assert tidepool.Outcome.SAVED not in [send_other_values(rival, 1) for _ in range(20)]


def test_a_pool_on_a_copy_of_etcd_saves_no_block(tmp_path):
    """It has the first pool's name, and never replaces the members that its etcd lists."""
    with (contextlib.closing(Cluster(tmp_path / "first")) as first,
          contextlib.closing(Cluster(tmp_path / "second", copy_of=first)) as second):
        first.start("s1", "a", "b")
        run = open_run(first.file, run="r")
        save(run, 0, [0, 1])
        second.restore_etcd(first.back_up())
        second.start("s2", "s3")
        wait_until(lambda: active_in(second.file) == {"s2", "s3"}, 60, "the copied leases to end")
        rival = open_run(second.file, run="r")
        assert send_other_values(rival, 1) == tidepool.Outcome.IN_DOUBT
        second.kill()
        save(run, 0, [2, 3])
        save(run, 1)
        assert_published(first.store, [0, 1])


def test_a_writer_whose_run_has_gone_to_another_pool_gets_a_conflict(pools):
    first, second = pools
    run = open_run(first.file, run="r")
    save(run, 0, [1])
    first.down()
    save(open_run(second.file, run="r"), 0, [2])
    first.up()
    ends_in_conflict(run, 0)


def leave_unfinished(make_pool):
    pool = make_pool(3, "--idle-time", 1)
    save(open_run(pool.file, run="r"), 0, [0])
    wait_until(lambda: "jet" not in pool.run("status", "--brief").stdout, what="the run to leave")
    return pool


def names(pool):
    return [run["name"] for run in pool.status()["simulations"]]


def test_a_new_key_hides_no_run(make_pool):
    pool = leave_unfinished(make_pool)
    pool.down()
    pool.file.write_text(pool.file.read_text().replace(pool.settings()["key"], os.urandom(32).hex()))
    assert names(pool.up()) == ["jet"]


def test_a_moved_folder_hides_no_run(make_pool):
    pool, moved = leave_unfinished(make_pool), make_pool(0)
    pool.down()
    shutil.move(pool.dir, moved.dir)
    assert names(moved.up()) == ["jet"]
    save(open_run(moved.file, run="r"), 0, [1, 2, 3])
    assert_published(moved.store, [0])


@pytest.mark.parametrize("file", ["snapshot", "declaration"])
def test_a_damaged_run_stays_listed(make_pool, file):
    pool = leave_unfinished(make_pool)
    run = RunPaths(pool.store, "jet", "r")
    (max(run.ledgers.iterdir()) if file == "snapshot" else run.declaration).write_bytes(b"damaged")
    assert names(pool) == ["jet"]
    assert "Healthy" not in pool.run("status").stdout


def test_a_second_pool_stays_out_of_a_prefix_of_etcd_that_is_in_use(cluster, make_pool):
    second, address = make_pool(0), f"127.0.0.1:{free_port()}"
    made = second.run("init", "--etcd", cluster.etcd.url, "--store", second.store, "--seeds", address,
                      "--etcd-prefix", cluster.settings()["etcd"]["prefix"], check=False)
    assert made.returncode != 0, "`init` has taken the prefix of a running pool"
    assert "prefix" in made.stderr


def test_a_second_pool_on_one_prefix_stays_out_if_both_were_made_before_either_ran(cluster, tmp_path):
    with contextlib.closing(Cluster(tmp_path / "second", store=cluster.store)) as second:
        text = second.file.read_text().replace(second.etcd.url, cluster.etcd.url)
        second.file.write_text(text.replace(*(one.settings()["etcd"]["prefix"] for one in (second, cluster))))
        second.spawn("other")
        wait_until(lambda: "prefix" in (second.dir / "other.log").read_text(), what="the cause to be logged")
        time.sleep(1)
        assert {helper["id"] for helper in cluster.status()["helpers"]} == set(SEEDS)


def test_a_copy_of_a_running_pool_starts_with_its_own_store(make_pool):
    first, copy = make_pool(), make_pool(0)
    pids = first.pids()
    for pid in pids:  # As a snapshot of the file system would see it.
        os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: all(map(is_stopped, pids)), what="the pool to pause")
    run_program("cp", "-a", first.dir, copy.dir)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    started = copy.run("up", "--timeout", 15, check=False)
    assert started.returncode == 0, started.stderr
