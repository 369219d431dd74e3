"""`tidepool fsck` names what does not read whole, in a store or a backup."""

import json
import re
import shutil
import time

import numpy as np
import pytest

import tidepool
from reader import sample
from support.bucket import serve_bucket
from support.build import run_tidepool
from support.layout import RunPaths
from support.small_run import assert_published, open_run, save


@pytest.fixture
def store(tmp_path):
    """Without the run "died", which lacks a block on purpose."""
    folder = sample.write_store(tmp_path / "store")
    shutil.rmtree(folder / "died")
    return folder


def faults(*arguments):
    done = run_tidepool("fsck", *arguments, "--json", check=False)
    found = json.loads(done.stdout)["faults"]
    assert done.returncode == (1 if found else 0)
    return [(fault["run"], fault["step"], fault["damaged"]) for fault in found]


def flip_a_bit(file, place=0.5):
    contents = bytearray(file.read_bytes())
    contents[int(len(contents) * place)] ^= 1
    file.unlink()
    file.write_bytes(contents)


def a_pack(store, run, index):
    return max(RunPaths(store, "jet", run).step(index).glob("*.pack"), key=lambda file: file.stat().st_size)


def files_in(folder):
    return {file: file.stat().st_mtime_ns for file in folder.rglob("*")}


def test_a_whole_store_passes_and_is_not_written_to(store):
    before = files_in(store)
    assert run_tidepool("fsck", store, "jet").stdout == "Whole: 7 steps in 2 runs.\n"
    assert faults(store) == [] and files_in(store) == before


@pytest.mark.parametrize("harm", [flip_a_bit, lambda file: file.unlink(), lambda file: file.write_text("x")],
                         ids=["flipped", "lost", "cut"])
def test_each_step_with_a_harmed_pack_or_manifest_is_named(store, harm):
    harm(a_pack(store, "first", 1))
    harm(RunPaths(store, "jet", "again").manifest(1))
    assert faults(store) == [("again", 150, True), ("first", 50, True)]
    assert faults(store, "jet", "--run", "first") == [("first", 50, True)]
    assert "jet/first step 50 is damaged" in run_tidepool("fsck", store, check=False).stdout


def test_a_damaged_declaration_hides_no_other_run(store):
    flip_a_bit(RunPaths(store, "jet", "again").declaration)
    flip_a_bit(a_pack(store, "first", 3))
    assert faults(store) == [("again", None, True), ("first", 150, True)]


def test_deleted_steps_and_runs_are_no_faults(store):
    run_tidepool("rm", store, "jet", "--run", "again", "--before", 200)
    run_tidepool("rm", store, "jet", "--run", "first", "--all")
    assert run_tidepool("fsck", store, "jet").stdout == "Whole: 1 step in 1 run.\n"


def test_a_copy_of_one_run_s_folder_is_checked(store, tmp_path):
    backup = shutil.copytree(store / "jet" / "first", tmp_path / "copy")
    assert run_tidepool("fsck", backup).stdout == "Whole: 4 steps in 1 run.\n"
    flip_a_bit(backup / a_pack(store, "first", 0).relative_to(store / "jet" / "first"))
    assert faults(backup) == [("first", 0, True)]


@pytest.mark.parametrize("arguments",
                         [["absent"], ["empty"], ["store", "jte"], ["store", "jet", "--run", "x"]])
def test_finding_nothing_to_check_is_no_success(store, tmp_path, arguments):
    (tmp_path / "empty").mkdir()
    done = run_tidepool("fsck", tmp_path / arguments[0], *arguments[1:], check=False)
    assert done.returncode == 1 and arguments[0] in done.stderr
    assert not list((tmp_path / "empty").iterdir()) and not (tmp_path / "absent").exists()


def test_a_bucket_is_checked(monkeypatch):
    with serve_bucket(monkeypatch) as bucket:
        sample.write_store(bucket.location)
        assert faults(bucket.location, "jet") == []
        del bucket.objects[str(RunPaths(bucket, "jet", "first").manifest(1))]
        assert faults(bucket.location, "jet") == [("first", 50, True)]


def test_a_long_check_shows_its_progress(monkeypatch):
    with serve_bucket(monkeypatch) as bucket:
        sample.write_store(bucket.location)
        slow = str(RunPaths(bucket, "jet", "first").manifest(1))
        bucket.before_answer = lambda _, key: key == slow and time.sleep(1.1)  # A line comes once a second.
        done = run_tidepool("fsck", bucket.location, "jet", "--run", "first")
    assert re.search(r"^jet/first: \d+ of \d+ steps$", done.stderr, re.MULTILINE), done.stderr
    assert done.stdout.startswith("Whole: ")


def test_a_bucket_of_another_ceph_tenant_is_asked_for_by_its_name(monkeypatch):
    with serve_bucket(monkeypatch) as bucket:
        asked = []
        bucket.before_answer = lambda _, key: asked.append(key)
        run_tidepool("fsck", bucket.location.replace("//bucket", "//project1:results"), check=False)
    assert asked and all(key.startswith("project1:results") for key in asked), asked


def test_a_stopped_pool_s_whole_steps_and_saved_blocks_are_checked(make_pool):
    pool = make_pool(3)
    run = open_run(pool.file, run="r")
    save(run, 0)
    save(run, 1, [0])
    whole = tidepool.connect(pool.file).open("blast", "w", writer=0, writers=1)
    with whole.step(41) as step:
        step.put("rho", np.random.default_rng(1).random((64, 64, 64)))
    whole.finish(41)
    assert_published(pool.store, [0])
    assert faults(pool.dir) == []
    pool.down()
    assert faults(pool.dir) == []
    flip_a_bit(max(RunPaths(pool.store, "blast").step_files("*.pack"), key=lambda file: file.stat().st_size))
    shutil.rmtree(RunPaths(pool.store, "jet").step(1))
    assert faults(pool.dir) == [("w", 41, True), ("r", None, True)]
    RunPaths(pool.store, "jet").manifest(0).unlink()
    assert ("r", 0, True) in faults(pool.dir, "jet")
