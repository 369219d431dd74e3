import json

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import tidepool
from reader import sample
from support.build import run_tidepool
from support.layout import RunPaths


def test_ls(store):
    assert ["jet", "again", "closed", "100", "to", "200", "(3)"] in [
        line.split()[:7] for line in run_tidepool("ls", store).stdout.splitlines()]
    assert json.loads(run_tidepool("ls", store, "died", "--json").stdout) == [
        {"name": "died", "run": "0", "closed": False, "state": "open", "steps": [10], "fields": ["t"],
         "user": "(pool)",
         "stored_bytes": sum(file.stat().st_size for file in store.glob("died/0/**/*") if file.is_file())}]


def test_ls_lists_the_others_beside_a_damaged_simulation(own_store):
    RunPaths(own_store, "died", "0").declaration.write_bytes(b"junk")
    done = run_tidepool("ls", own_store, check=False)
    assert done.returncode == 1 and "died" in done.stderr and "wide" in done.stdout


def test_show(store, tmp_path):
    text = run_tidepool("show", store, "jet", "--attachments", tmp_path).stdout
    assert "step 200, cycle 600, time 25" in text and "rho: 12x15x20 float32" in text
    assert '{"count":3}' in text
    assert (tmp_path / "rho" / "slice-z.png").read_bytes() == b"\x89PNG\0picture"
    shown = json.loads(run_tidepool("show", store, "jet", "--run", "first", "--step", 50, "--json").stdout)
    assert shown["fields"]["sea"]["shape"] == [15, 20]
    assert shown["step"]["fields"]["u"]["analysis"]["max"] == sample.jet("u", 50, "first").max()


@pytest.mark.parametrize("args, cause", [
    (["show", "nope"], "no simulation 'nope'"),
    (["show", "jet", "--step", 250], "not published"),
    (["export", "jet"], "--zarr"),
    (["export", "jet", "--zarr", "out", "--field", "p"], "no field 'p'"),
    (["export", "jet", "--zarr", "out", "--from", 201], "no published step"),
    (["export", "jet", "--zarr", "out", "--timeline", "--run", "first"], "not for both"),
    (["rm", "jet", "--run", "first"], "--before"),
    (["rm", "jet", "--all"], "name one with --run"),
    (["rm", "jet", "--all", "--run", ""], "no run"),
    (["rm", "died", "--all"], "tidepool close"),
    (["salvage", "jet", "out"], "name one with --run"),
    (["salvage", "wide", "out"], "tidepool close"),
])
def test_errors_name_the_cause_and_change_nothing(store, tmp_path, args, cause):
    before = {path: path.stat().st_size for path in store.rglob("*")}
    done = run_tidepool(args[0], store, *args[1:], check=False, cwd=tmp_path)
    assert done.returncode == 1 and cause in done.stderr
    assert before == {path: path.stat().st_size for path in store.rglob("*")} and not any(tmp_path.iterdir())


def test_rm(own_store):
    results = tidepool.results(own_store)
    run_tidepool("rm", own_store, "jet", "--run", "first", "--before", 100)
    assert results.run("jet", "first").steps() == [100, 150]
    with pytest.raises(KeyError, match="deleted"):
        results.run("jet", "first")[50]
    run_tidepool("rm", own_store, "jet", "--run", "again", "--all")
    assert [run.run for run in results.runs("jet")] == ["first"] and results["jet"].run == "first"
    assert not list(own_store.glob("jet/again/**/*.pack"))


def test_salvage(store, tmp_path):
    done = run_tidepool("salvage", store, "died", tmp_path, check=False)
    assert "step 15: 2 blocks written, 2 missing" in done.stdout
    assert done.returncode == 1 and "may be out of date" in done.stderr
    step, = json.loads((tmp_path / "index.json").read_text())["steps"]
    assert step["missing"] == [{"field": "t", "block": 1}, {"field": "t", "block": 2}]
    assert len(step["blocks"]) == len(list(tmp_path.rglob("*.npy"))) == 2
    for block in step["blocks"]:
        box = tuple(slice(start, start + size) for start, size in zip(block["start"], block["shape"]))
        assert_array_equal(np.load(tmp_path / block["file"]), sample.cells(1, (10, 15))[box])


def test_salvage_fails_and_names_saved_blocks_that_are_gone(own_store, tmp_path):
    (RunPaths(own_store, "died", "0").step(1) / "b.pack").unlink()
    done = run_tidepool("salvage", own_store, "died", tmp_path, check=False)
    assert done.returncode == 1 and "block 3 of 't': its record is not in the store" in done.stdout
    assert not list(tmp_path.rglob("*.npy"))
