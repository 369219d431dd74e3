"""`tidepool restore`: a copy of a run's folder becomes the run of a name, under a new uid."""

import itertools
import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import tidepool
from support import by_hand
from support.copying import copy_in_use
from support.layout import RunPaths
from support.processes import wait_until
from support.windows import closed_windows
from support.writing import published, save

FIELDS = {"u": tidepool.Field((2,), "int32", 2)}


def send(pool, steps, value, half_step=None, run="r"):
    with tidepool.connect(pool.file) as client:
        sim = client.open("jet", run, fields=FIELDS)
        for number in steps:
            for block in 0, 1:
                save(sim, number, "u", block, (block,), np.int32([value + number]))
        if half_step is not None:
            save(sim, half_step, "u", 0, (0,), np.int32([value + half_step]))
    wait_until(lambda: steps[-1] in tidepool.results(pool.store).run("jet", run).steps(), what="the steps")


def values(pool, run="r"):
    found = tidepool.results(pool.store).run("jet", run)
    return {number: found[number]["u"][...].tolist() for number in found.steps()}


def names(pool, name="jet"):
    return [run.run for run in tidepool.results(pool.store).runs(name)]


def files_in(folder):
    return {str(file.relative_to(folder)): file.read_bytes() for file in folder.rglob("*") if file.is_file()}


@pytest.fixture
def backup(pool, tmp_path):
    """It has steps 0 and 1 and half of step 2. The run has gone on to step 3 since, and the pool is down."""
    send(pool, [0, 1], 10, half_step=2)
    pool.down()
    shutil.copytree(pool.store / "jet/r", tmp_path / "my backup")
    send(pool.up(), [2, 3], 10)
    pool.down()
    return tmp_path / "my backup"


def go_on_otherwise(pool, run="r"):
    with tidepool.connect(pool.up().file) as client:
        sim = client.open("jet", run, fields=FIELDS)
        with pytest.raises(tidepool.Conflict):
            save(sim, 2, "u", 0, (0,), np.int32([99]))
        save(sim, 2, "u", 1, (1,), np.int32([52]))
    send(pool, [3], 50, run=run)
    assert values(pool, run) == {0: [10, 10], 1: [11, 11], 2: [12, 52], 3: [53, 53]}


def test_a_restored_run_goes_on_and_the_one_that_it_replaces_stays(pool, backup):
    former, before = RunPaths(pool.store, "jet", "r"), files_in(backup)
    assert "2 published steps and 1 saved blocks" in pool.run("restore", "jet", "--from", backup).stdout
    assert RunPaths(pool.store, "jet", "r").uid != former.uid and files_in(backup) == before
    go_on_otherwise(pool)
    assert names(pool) == [f"r~{former.uid}", "r"]
    assert values(pool, f"r~{former.uid}") == {number: [10 + number] * 2 for number in range(4)}
    pool.run("rm", "jet", "--run", f"r~{former.uid}", "--all")
    assert names(pool) == ["r"] and not former.step_files() and values(pool)[0] == [10, 10]


def test_a_timeline_s_follower_goes_back_to_a_restored_run_and_on_with_it(pool, backup):
    follower = tidepool.results(pool.store).timeline("jet").follow(timeout=60)

    def next_four():
        return [step["u"][...].tolist() for step in itertools.islice(follower, 4)]

    assert next_four() == [[10 + number] * 2 for number in range(4)]
    pool.run("restore", "jet", "--from", backup)
    go_on_otherwise(pool)
    assert next_four() == [[10, 10], [11, 11], [12, 52], [53, 53]]
    pool.run("close", "jet", "--run", "r")
    assert next_four() == []


@pytest.mark.parametrize("how", ["--from", "--run"])
def test_a_copy_that_was_put_in_its_place_becomes_the_only_run(pool, backup, how):
    former = RunPaths(pool.store, "jet", "r")
    by_hand.remove(former.home)
    shutil.copytree(backup, former.home)
    pool.run("restore", "jet", how, former.home if how == "--from" else "r")
    assert not former.folder.exists()
    go_on_otherwise(pool)
    assert names(pool) == ["r"]


def test_a_copy_can_get_another_name_beside_its_original(pool, backup):
    pool.run("restore", "jet", "--from", backup, "--run", "fork")
    go_on_otherwise(pool, "fork")
    send(pool, [4], 10)
    assert values(pool) == {number: [10 + number] * 2 for number in range(5)}


def test_a_copy_beside_its_original_is_the_newest_only_once_that_is_deleted(pool, backup):
    results = tidepool.results(pool.store)
    for run in "z", "zz", "z":
        pool.run("restore", "jet", "--from", backup, "--run", run)
    assert [name for name in names(pool) if "~" not in name] == ["zz", "z", "r"]
    assert results.timeline("jet").steps() == [0, 1, 2, 3]
    pool.up().run("close", "jet", "--run", "r")
    pool.run("rm", "jet", "--run", "r", "--all")
    assert results["jet"].run == "z" and results.timeline("jet").steps() == [0, 1]


def test_a_copy_that_lacks_anything_is_refused_and_changes_nothing(pool, backup):
    [folder] = backup.glob("*/steps/..")
    before = files_in(pool.store / "jet")
    for pattern, cause in {"steps/*1/*.pack": "step 1", "manifests/*0": "step 0", "manifests/*1": "step 1",
                           "steps/*2/*.pack": "saved blocks of step 2", "declaration": "no decl"}.items():
        whole = {file: file.read_bytes() for file in folder.glob(pattern)}
        for file in whole:
            file.unlink()
        refusal = pool.run("restore", "jet", "--from", backup, check=False)
        assert refusal.returncode == 1 and cause in refusal.stderr
        for file, contents in whole.items():
            file.write_bytes(contents)
    for file in folder.glob("steps/*0/*.pack"):
        contents = file.read_bytes()
        file.write_bytes(contents[:-1] + bytes([contents[-1] ^ 1]))
    assert "step 0" in pool.run("restore", "jet", "--from", backup, check=False).stderr
    assert files_in(pool.store / "jet") == before
    send(pool.up(), [4], 10)


def test_a_run_in_use_and_a_stranger_are_not_replaced(pool, backup):
    with tidepool.connect(pool.up().file) as client:
        client.open("jet", "r", fields=FIELDS)
        assert "is in use" in pool.run("restore", "jet", "--from", backup, check=False).stderr
    pool.down()
    shutil.rmtree(pool.store / "jet/r")
    send(pool.up(), [0], 70)
    pool.down()
    assert "is another run" in pool.run("restore", "jet", "--from", backup, check=False).stderr
    assert values(pool) == {0: [70, 70]}


def write_means(pool, steps, first, finish=False):
    with tidepool.connect(pool.file) as client:
        sim = client.open("sea", "a", writer=0, writers=1, attributes={"title": "x" * 1000})
        for number in steps:
            with sim.step(number) as step:
                step.put("u", np.full(3, float(first + number)), mean_over=2)
                step.put("note", f"step {number}")
        if finish:
            sim.finish(number)
    published(pool, "sea", number)
    pool.down()
    pool.run("upkeep", "sea")


def means(run):
    return [run[number]["u_mean"][0] for number in run.steps()]


def test_the_windows_of_a_copy_come_before_its_original_s(pool, tmp_path):
    write_means(pool, range(2), 0)
    shutil.copytree(pool.store / "sea/a", tmp_path / "copy")
    pool.run("restore", "sea", "--from", tmp_path / "copy", "--run", "b")
    assert names(pool, "sea.over2") == ["b", "a"]


def test_a_restored_run_has_its_own_windows_and_gets_the_later_ones(pool, tmp_path):
    write_means(pool, range(2), 0)
    shutil.copytree(pool.store / "sea/a", tmp_path / "backup")
    write_means(pool.up(), range(2, 6), 0)
    pool.run("restore", "sea", "--from", tmp_path / "backup")
    assert means(tidepool.results(pool.store).run("sea.over2", "a")) == [0.5]
    write_means(pool.up(), range(2, 8), 100, finish=True)
    assert means(closed_windows(pool.store, "sea.over2")) == [0.5, 102.5, 104.5, 106.5]
    assert [means(run) for run in tidepool.results(pool.store).runs("sea.over2")][0] == [0.5, 2.5, 4.5]


@pytest.mark.parametrize("kind", ["bucket", "shards"])
def test_a_finished_run_with_deleted_steps_moves_to_another_store(pool, make_pool, tmp_path, request, kind):
    write_means(pool, range(4), 0, finish=True)
    pool.up().run("rm", "sea", "--before", "2")
    store = f"shards://{tmp_path}/a|{tmp_path}/b"
    if kind == "bucket":
        store = request.getfixturevalue("s3_server").location("restored")
    other = make_pool(3, "--store", store)
    assert "were not restored" in other.run("restore", "ocean", "--from", pool.store / "sea/a").stdout
    run = tidepool.results(store).run("ocean", "a")
    assert run.steps() == [2, 3] and run.state() == "finished"
    assert run[3]["u"][0] == 3 and run[3]["note"][...] == "step 3"
    assert run[3].attributes["title"] == "x" * 1000
    if kind == "bucket":
        other.run("restore", "again", "--from", store.replace("?", "/ocean/a?"))
        assert tidepool.results(store)["again"][2]["u"][0] == 2


def test_a_follower_passes_over_the_snapshots_that_a_restored_run_had_dropped(pool):
    with tidepool.connect(pool.file) as client:
        sim = client.open("sea", "a", writer=0, writers=1)
        for number in range(5):
            with sim.step(number) as step:
                step.put("u", np.ones(3), mean_over=2, drop_snapshots=True)
                if number == 0:
                    step.put("kept", np.ones(3))
        sim.finish(4)
    pool.down()
    pool.run("upkeep", "sea")
    former = RunPaths(pool.store, "sea", "a")
    kept = tidepool.results(pool.store)["sea"].steps()
    assert kept[0] == 0 and 1 not in kept
    pool.run("restore", "sea", "--run", "a")
    assert [step.number for step in tidepool.results(pool.store)["sea"].follow(timeout=30)] == kept
    assert not former.folder.exists()


def test_a_copy_of_an_open_run_is_restored_with_a_warning(pool, tmp_path):
    send(pool, [0, 1], 10, half_step=2)
    copy_in_use(pool.store / "jet/r", tmp_path / "open")
    pool.down()
    assert "was open" not in pool.run("restore", "jet", "--from", pool.store / "jet/r", "--run", "a").stdout
    assert "was open" in pool.run("restore", "jet", "--from", tmp_path / "open", "--run", "b").stdout


def test_an_archive_that_is_unpacked_over_a_later_run_does_not_hide_it(pool, tmp_path):
    send(pool, [0], 10)
    pool.run("close", "jet")
    (pool.store / "jet/r").rename(tmp_path / "archive")
    send(pool, [0, 1], 50)
    pool.run("close", "jet")
    later = f"r~{RunPaths(pool.store, 'jet', 'r').uid}"
    shutil.copytree(tmp_path / "archive", pool.store / "jet/r", dirs_exist_ok=True)
    assert names(pool) == ["r", later]
    assert values(pool) == {0: [10, 10]} and values(pool, later) == {0: [50, 50], 1: [51, 51]}
    pool.run("rm", "jet", "--run", later, "--all")
    assert names(pool) == ["r"]


def test_a_stopped_pool_that_remembers_more_than_its_restored_store_names_the_remedy(pool, tmp_path):
    send(pool, [0, 1], 10, half_step=2)
    pool.down()
    shutil.copytree(pool.store, tmp_path / "whole")
    send(pool.up(), [2, 3], 10)
    pool.down()
    shutil.rmtree(pool.store)
    shutil.copytree(tmp_path / "whole", pool.store)
    with tidepool.connect(pool.up().file) as client, pytest.raises(tidepool.Conflict, match="restore"):
        sim = client.open("jet", "r", fields=FIELDS)
        wait_until(lambda: sim.send(2, "u", 1, (1,), np.int32([52])), timeout=20, what="an answer")
    pool.run("restore", "jet", "--run", "r")
    go_on_otherwise(pool)


def test_restores_that_lose_a_race_leave_no_copy(pool, backup):
    with ThreadPoolExecutor(6) as threads:
        for _ in range(5):
            ends = threads.map(lambda _: pool.run("restore", "jet", "--run", "r", check=False), range(6))
            assert 0 in [end.returncode for end in ends]
    assert list(pool.store.glob("jet/r/*/declaration")) == [RunPaths(pool.store, "jet", "r").declaration]
    assert values(pool) == {number: [10 + number] * 2 for number in range(4)}


def test_ls_gives_a_restored_run_and_the_one_it_replaced_their_own_bytes(pool, backup):
    pool.run("restore", "jet", "--from", backup)
    listed = {run["run"]: run["stored_bytes"] for run in json.loads(pool.run("ls", "--json").stdout)}
    [former] = set(listed) - {"r"}
    assert listed[former] > listed["r"] > 0
    usage = json.loads(pool.run("usage", "--json").stdout)
    assert sum(listed.values()) == usage["users"]["(pool)"]["stored_bytes"]
