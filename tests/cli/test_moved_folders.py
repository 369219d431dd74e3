"""A helper's folder that is found at a new place joins its own pool, and no other without `take-over`."""

import contextlib
import os
import shutil
import signal
import time

import pytest

import tidepool
from cli.test_folder_identity import assert_goes_on, cluster, leave_half_built, log_of, send  # noqa: F401
from cli.test_pool_identity import copy_folder, signal_all
from support.cluster import SEEDS, Cluster
from support.processes import wait_until
from support.small_run import assert_published, open_run, save

MOVED = "was moved or copied"


@pytest.fixture
def copy(cluster, tmp_path):  # noqa: F811
    with contextlib.closing(Cluster(tmp_path / "copy", copy_of=cluster)) as made:
        yield made


def copy_folders(first, second):
    for name in SEEDS:
        shutil.copytree(first.dir / name, second.dir / name)


def spawn_moved(pool, *names):
    pool.spawn(*names)
    wait_until(lambda: all(MOVED in log_of(pool, name) for name in names), what="the helpers to say why")


def take_over(pool):
    def serves():
        pool.run("take-over")
        return all(map(pool.serves, SEEDS))
    wait_until(serves, what="the moved helpers to serve")


def move_to_another_disk(folder):
    shutil.copytree(folder, folder.with_name("moving"))
    shutil.rmtree(folder)
    folder.with_name("moving").rename(folder)


def await_generations(pool):
    """The note ends with the generations, an empty list and false."""
    def has_one(name):
        return not (pool.dir / name / "place").read_bytes().endswith(b"\x90\x90\xc2")
    wait_until(lambda: all(map(has_one, SEEDS)), what="each folder to note the generation")


@pytest.mark.parametrize("etcd", ["empty", "copied"])
def test_a_copy_on_other_machines_leaves_a_silent_pool_its_run(cluster, copy, etcd):  # noqa: F811
    cluster.start(*SEEDS)
    run = open_run(cluster.file, run="r")
    save(run, 0, [0])
    await_generations(cluster)
    cluster.signal(signal.SIGSTOP, *SEEDS)
    copy_folders(cluster, copy)
    if etcd == "copied":
        copy.restore_etcd(cluster.back_up())
    copy.options = dict.fromkeys(SEEDS, ["--advertise", "localhost"])  # Another host, by its name.
    spawn_moved(copy, *SEEDS)
    copy.ports["new"] = copy.ports["s1"]
    copy.start("new", "newer")  # They have the copy's etcd, and must not vouch for it.
    with contextlib.suppress(tidepool.Unavailable, tidepool.Conflict):
        assert send(open_run(copy.file, run="r"), 1) != tidepool.Outcome.SAVED
    cluster.signal(signal.SIGCONT, *SEEDS)  # Nor must those, which have another.
    save(run, 0, [1, 2, 3])
    assert_published(cluster.store, [0])
    time.sleep(3)
    assert not any(map(copy.serves, SEEDS))
    copy.signal(signal.SIGTERM, "s1")
    assert copy.processes["s1"].wait(20) > 0


def test_a_folder_on_a_cloned_disk_is_known_by_its_host(cluster):  # noqa: F811
    leave_half_built(cluster)
    for name in SEEDS:
        note, host = cluster.dir / name / "place", os.uname().nodename.encode()
        note.write_bytes(note.read_bytes().replace(host, b"#" * len(host), 1))
    spawn_moved(cluster, *SEEDS)
    take_over(cluster)
    save(open_run(cluster.file, run="r"), 0, [2, 3])
    assert_published(cluster.store, [0])


def test_one_moved_folder_needs_no_operator(cluster):  # noqa: F811
    cluster.start(*SEEDS)
    save(open_run(cluster.file, run="r"), 0, [0, 1])
    await_generations(cluster)
    cluster.kill()
    move_to_another_disk(cluster.dir / "s1")
    spawn_moved(cluster, "s1")
    cluster.start("s2", "s3")
    wait_until(lambda: cluster.serves("s1"))
    cluster.kill()
    assert_goes_on(cluster)
    assert log_of(cluster, "s1").count(MOVED) == 1


def test_a_moved_folder_needs_no_operator_if_a_new_helper_starts_first(cluster):  # noqa: F811
    cluster.start(*SEEDS)
    save(open_run(cluster.file, run="r"), 0, [0, 1])
    await_generations(cluster)
    cluster.restore(None)  # So that no lease of theirs is left.
    move_to_another_disk(cluster.dir / "s1")
    notes = {name: (cluster.dir / name / "place").read_bytes() for name in ("s2", "s3")}
    cluster.start("new")
    cluster.start(*notes)
    wait_until(lambda: all((cluster.dir / name / "place").read_bytes() != notes[name] for name in notes),
               what="them to note the newcomer's generation")
    cluster.start("s1")
    save(open_run(cluster.file, run="r"), 0, [2, 3])
    assert_published(cluster.store, [0])


def test_a_restored_store_does_not_make_an_earlier_move_pass_for_a_copy(cluster, tmp_path):  # noqa: F811
    def told():
        return [file.read_text() for file in cluster.store.glob(".pools/moves/[!.]*")]

    def move():
        before = told()
        cluster.signal(signal.SIGKILL, "s1")
        cluster.processes["s1"].wait()
        move_to_another_disk(cluster.dir / "s1")
        cluster.start("s1")
        wait_until(lambda: told() != before, what="the store to hear of the move")
        wait_until(lambda: (cluster.dir / "s1" / "place").read_bytes().endswith(b"\xc3"), what="its note")

    cluster.start(*SEEDS)
    save(open_run(cluster.file, run="r"), 0, [0, 1])
    await_generations(cluster)
    wait_until((cluster.dir / "s1" / "count").exists)
    move()
    cluster.signal(signal.SIGSTOP, *SEEDS)
    backup = shutil.copytree(cluster.store, tmp_path / "backup")
    cluster.signal(signal.SIGCONT, *SEEDS)
    move()
    last = told()
    cluster.kill()
    shutil.rmtree(cluster.store)
    backup.rename(cluster.store)
    cluster.run("take-over")
    cluster.spawn(*SEEDS)
    wait_until(lambda: told() == last, what="the store to hear of the last move again")
    save(open_run(cluster.file, run="r"), 0, [2, 3])
    assert_published(cluster.store, [0])
    assert "has taken its place" not in log_of(cluster, "s1")


def test_a_pool_that_wakes_after_a_take_over_stops_and_keeps_its_blocks(cluster, copy):  # noqa: F811
    cluster.start(*SEEDS)
    save(open_run(cluster.file, run="r"), 0, [0, 1])
    wait_until(lambda: all((cluster.dir / name / "count").exists() for name in SEEDS))
    cluster.signal(signal.SIGSTOP, *SEEDS)
    copy_folders(cluster, copy)
    spawn_moved(copy, *SEEDS)
    take_over(copy)
    save(open_run(copy.file, run="r"), 0, [2, 3])
    assert_published(cluster.store, [0])
    cluster.signal(signal.SIGCONT, *SEEDS)
    wait_until(lambda: all("not joining, since a copy" in log_of(cluster, name) for name in SEEDS))
    cluster.signal(signal.SIGTERM, *SEEDS)
    assert all(cluster.processes[name].wait(20) > 0 for name in SEEDS)


def test_a_local_pool_that_has_moved_with_its_store_just_starts(make_pool):
    pool = make_pool(3)
    save(open_run(pool.file, run="r"), 0, [0, 1])
    pool.kill()
    moved = copy_folder(pool, make_pool(0))
    save(open_run(moved.up().file, run="r"), 0, [2, 3])
    assert_published(moved.store, [0])


def test_a_copy_of_a_local_pool_on_the_same_store_starts_only_after_a_take_over(make_pool, tmp_path):
    pool = make_pool(3, "--store", tmp_path / "store")
    save(open_run(pool.file, run="r"), 0, [0, 1])
    signal_all(pool, signal.SIGSTOP)
    copy = copy_folder(pool, make_pool(0))
    assert all("tidepool take-over" in copy.refusal(command) for command in ("up", "down"))
    assert not copy.pids()
    pool.kill()
    assert "h0001, h0002, h0003" in copy.run("take-over").stdout
    save(open_run(copy.up().file, run="r"), 0, [2, 3])
    assert_published(tmp_path / "store", [0])


def test_a_newcomer_on_a_copy_of_etcd_leads_no_rank_to_the_first_pool(cluster, copy):  # noqa: F811
    cluster.start("s1", "a", "b")
    for row in cluster.etcd.call("kv/range", {"key": "AA==", "range_end": "AA=="})["kvs"]:  # All keys.
        copy.etcd.call("kv/put", {"key": row["key"], "value": row.get("value", "")})
    copy.file.write_text(copy.file.read_text().replace(str(copy.store), str(copy.dir / "unmounted")))
    copy.spawn("s2")
    wait_until(lambda: "not joining" in log_of(copy, "s2"), what="it to stay outside")
    with pytest.raises(tidepool.Unavailable):
        tidepool.connect(str(copy.file), open_timeout=3).open("jet", "r", writer=0, writers=1)


def test_new_helpers_with_its_members_ids_leave_a_paused_pool_its_run(cluster, copy):  # noqa: F811
    cluster.start(*SEEDS)
    run = open_run(cluster.file, run="r")
    save(run, 0, [0])
    cluster.signal(signal.SIGSTOP, *SEEDS)
    copy.start(*SEEDS)
    with contextlib.suppress(tidepool.Unavailable, tidepool.Conflict):
        rival = open_run(copy.file, run="r")
        assert tidepool.Outcome.SAVED not in [send(rival, 1) for _ in range(3)]
    cluster.signal(signal.SIGCONT, *SEEDS)
    save(run, 0, [1, 2, 3])
    assert_published(cluster.store, [0])
