"""An export or a dataset says which steps it lacks, and how to get them."""

import threading
import time
import warnings

import numpy as np
import pytest
import xarray

import tidepool
from support.build import run_tidepool
from support.layout import RunPaths
from support.writing import save

FIELDS = {"u": tidepool.Field((4,), "float32", blocks=2, lossless=True)}


def export(store, name, folder, *options):
    done = run_tidepool("export", store, name, "--zarr", folder, *options)
    return list(xarray.open_zarr(folder)["step"].values), done.stderr


def warnings_of(path, **options):
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        xarray.open_dataset(path, engine="tidepool", **options)
    return " ".join(str(entry.message) for entry in caught if entry.category is tidepool.LeftOutWarning)


def test_a_restart_names_the_steps_before_it(store, tmp_path):
    steps, said = export(store, "jet", tmp_path)
    assert steps == [100, 150, 200]
    assert "2 steps of earlier runs, from 0 to 50" in said and "--timeline" in said
    assert "timeline=True" in warnings_of(store / "jet")


@pytest.mark.parametrize("options", [["--timeline"], ["--run", "again"], ["--from", 100]])
def test_an_export_that_lacks_nothing_says_nothing(store, tmp_path, options):
    said = export(store, "jet", tmp_path, *options)[1]
    assert "left out" not in said and "leaves out" not in said


def test_a_dataset_that_lacks_nothing_warns_of_nothing(store):
    assert warnings_of(store / "jet", timeline=True) == warnings_of(store / "jet/again") == ""


def test_an_open_run_says_so_unless_the_range_is_whole(store, tmp_path):
    said = export(store, "died", tmp_path / "all", "--wait", 0)[1]
    assert "still open, so steps after 10" in said and "tidepool close" in said
    assert "still open" in warnings_of(store / "died")
    assert export(store, "died", tmp_path / "range", "--to", 14) == ([10], "")


def test_a_closed_run_names_its_incomplete_steps(own_store, tmp_path):
    RunPaths(own_store, "died", "0").closed.touch()
    said = export(own_store, "died", tmp_path)[1]
    assert "1 unpublished steps, from 15" in said and "tidepool salvage" in said


def test_export_waits_for_steps_that_are_being_published(own_store, tmp_path):
    run = RunPaths(own_store, "jet", "again")
    run.closed.unlink()
    late = sorted(run.manifests.iterdir())[1:]
    for manifest in late:
        manifest.rename(tmp_path / manifest.name)

    def publish():
        for manifest in late:
            time.sleep(0.5)
            (tmp_path / manifest.name).rename(manifest)
        run.closed.touch()

    publisher = threading.Thread(target=publish)
    publisher.start()
    assert export(own_store, "jet", tmp_path / "out")[0] == [100, 150, 200]
    publisher.join()


def test_export_straight_after_a_job_has_all_its_steps(pool, tmp_path):
    with tidepool.connect(pool.file) as client:
        sim = client.open("quick", run="1", fields=FIELDS)
        for block in range(2):  # Last of all comes the block that every step waits for.
            for step in reversed(range(200)):
                save(sim, step, "u", block, (2 * block,), np.full(2, step, np.float32))
    assert export(pool.store, "quick", tmp_path)[0] == list(range(200))


def restarted(write, name, *runs):
    """Each run is a range of steps."""
    for number, steps in enumerate(runs):
        path = write(name, {"u": tidepool.Field((1,), "int8", 1)}, [{"u": np.int8([number])}] * len(steps),
                     f"run{number}", steps[0])
    return path


@pytest.mark.parametrize("timeline", [True, False])
def test_steps_that_a_restart_superseded_are_named(write, tmp_path, timeline):
    path = restarted(write, f"back-{timeline}", range(10), range(2, 4))
    options = ["--timeline"] * timeline
    steps, said = export(path.parent, path.name, tmp_path / "all", *options)
    assert steps == [0, 1, 2, 3][0 if timeline else 2:]
    for text in said, warnings_of(path, timeline=timeline):
        assert f"6 steps of {path.name}/run0, from 4 to 9, are left out" in text
    assert "from 4 to 5" in export(path.parent, path.name, tmp_path / "some", *options, "--to", 5)[1]
    assert export(path.parent, path.name, tmp_path / "none", *options, "--from", 2, "--to", 3)[1] == ""


def test_a_run_that_is_replaced_whole_is_named_too(write):
    said = warnings_of(restarted(write, "anew", range(5), range(1, 3), range(1)), timeline=True)
    assert "2 steps of anew/run0, from 3 to 4" in said and "2 steps of anew/run1, from 1 to 2" in said


def test_a_deleted_restart_brings_no_abandoned_step_back_unless_asked(write):
    path = restarted(write, "branch", range(6), range(2, 8), range(8, 9))
    timeline = tidepool.results(path.parent).timeline("branch")
    remove = "rm", path.parent, "branch", "--run", "run1", "--all"
    for text in run_tidepool(*remove).stdout, warnings_of(path, timeline=True):
        assert "4 steps of branch/run0, from 2 to 5" in text and "--restore-older" in text
    assert timeline.sources() == {0: "run0", 1: "run0", 8: "run2"}
    with pytest.raises(KeyError):
        timeline[2]
    run_tidepool(*remove, "--restore-older")
    assert [timeline[step].run for step in timeline] == ["run0"] * 6 + ["run2"]
    assert warnings_of(path, timeline=True) == ""


def test_a_mistaken_restart_is_undone_in_one_command(write, tmp_path):
    path = restarted(write, "mistake", range(5), range(3, 4), range(1, 2))
    run_tidepool("rm", path.parent, "mistake", "--run", "run2", "--all", "--restore-older")
    run_tidepool("rm", path.parent, "mistake", "--run", "run1", "--all")
    assert export(path.parent, "mistake", tmp_path / "timeline", "--timeline")[0] == [0, 1, 2]
    assert export(path.parent, "mistake", tmp_path / "newest") == ([0, 1, 2, 3, 4], "")
