"""An export or a dataset says which steps it lacks, and how to get them."""

import threading
import time
import warnings

import numpy as np
import pytest
import xarray

import tidepool
from support.build import run_tidepool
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
    (own_store / "died/0/closed").touch()
    said = export(own_store, "died", tmp_path)[1]
    assert "1 unpublished steps, from 15" in said and "tidepool salvage" in said


def test_export_waits_for_steps_that_are_being_published(own_store, tmp_path):
    run = own_store / "jet/again"
    (run / "closed").unlink()
    late = sorted((run / "manifests").iterdir())[1:]
    for manifest in late:
        manifest.rename(tmp_path / manifest.name)

    def publish():
        for manifest in late:
            time.sleep(0.5)
            (tmp_path / manifest.name).rename(manifest)
        (run / "closed").touch()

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
