import pickle
import shutil

import numpy as np
import pytest
import xarray
from numpy.testing import assert_array_equal

import tidepool
from reader import sample
from support.layout import RunPaths

pytestmark = pytest.mark.filterwarnings("ignore::tidepool.LeftOutWarning")


def open_jet(store, **options):
    return xarray.open_dataset(store / "jet", engine="tidepool", **options)


def test_dimensions_and_coordinates(store):
    jet = open_jet(store)
    assert {name: field.dims for name, field in jet.items()} == {
        "line": ("step", "x_line"), "rho": ("step", "z", "y", "x"), "sea": ("step", "y", "x"),
        "slow": ("step", "z", "y", "x"), "u": ("step", "z", "y", "x_u")}
    assert_array_equal(jet["step"], [100, 150, 200])
    assert_array_equal(jet["rho"]["cycle"], [300, 450, 600])
    assert_array_equal(jet["rho"]["time"], [12.5, 18.75, 25])
    assert_array_equal(jet["z"], 1 + 0.5 * np.arange(12))
    assert_array_equal(jet["x_u"], 2 + 2 * np.arange(21))
    assert jet["rho"].attrs == {"units": "kg m-3"} and jet["rho"].dtype == np.float32


@pytest.mark.parametrize("name", sample.SHAPES)
@pytest.mark.parametrize("chunks", [None, {}])
def test_timeline_values(store, name, chunks):
    assert_array_equal(open_jet(store, timeline=True, chunks=chunks)[name], sample.jet_timeline(name))


def test_fill_values_can_be_kept(store):
    sea = open_jet(store, timeline=True, mask_and_scale=False)["sea"]
    assert_array_equal(sea, sample.jet_timeline("sea", 1e20))


def test_a_particular_run(store):
    by_path = xarray.open_dataset(f"{store}/jet/first/", engine="tidepool")
    by_name = xarray.open_dataset(store, engine="tidepool", simulation="jet", run="first")
    for first in (open_jet(store, run="first"), by_path, by_name):
        assert_array_equal(first["rho"].sel(step=150), sample.jet("rho", 150, "first"))
    for path, cause in [("nope", "no simulation 'nope'"), ("jet/nope", "no run 'nope'")]:
        with pytest.raises(KeyError, match=cause):
            xarray.open_dataset(store / path, engine="tidepool")


@pytest.mark.parametrize("selection", [
    {"step": -1, "z": 3, "y": 2, "x": 1}, {"step": [4, 0], "z": [7, 1, 1], "x": [0, 19]},
    {"step": slice(None, None, -2), "y": slice(1, None, 5), "z": 0}, {"step": slice(0, 0)}, {"z": []},
    {"z": xarray.DataArray([1, 5], dims="point"), "x": xarray.DataArray([9, 2], dims="point")},
])
def test_lazy_selections(store, selection):
    expected = xarray.DataArray(sample.jet_timeline("rho"), dims=("step", "z", "y", "x")).isel(selection)
    assert_array_equal(open_jet(store, timeline=True)["rho"].isel(selection), expected)


@pytest.mark.parametrize("stride", [-1, -2, -3, -7])
def test_lazy_slices_with_negative_strides(store, stride):
    lazy, whole = open_jet(store, cache=False)["rho"][0, 0, 0], sample.jet("rho", 100)[0, 0]
    for start in None, -30, 0, 6, 7, 17, 30:
        for stop in None, -30, 0, 3, 4, 18:
            cells = slice(start, stop, stride)
            assert_array_equal(lazy[cells].values, whole[cells], err_msg=str(cells))
            assert_array_equal(lazy[cells][::-3].values, whole[cells][::-3], err_msg=str(cells))
            assert_array_equal(lazy[1::2][cells].values, whole[1::2][cells], err_msg=str(cells))


@pytest.mark.parametrize("chunks", [None, {}])
def test_reads_nothing_until_asked_and_then_only_that_step(own_store, chunks):
    (RunPaths(own_store, "jet", "again").step(0) / "all.pack").unlink()
    rho = open_jet(own_store, drop_variables="u", chunks=chunks)["rho"]
    assert_array_equal(rho.sel(step=150), sample.jet("rho", 150))
    with pytest.raises(tidepool.Corrupt):
        rho.sel(step=100).load()


def test_dask_probes_small_steps_together(store):
    probe = open_jet(store, timeline=True, chunks={})["rho"][:, 3, 2, 1]
    assert probe.data.npartitions == 1
    assert_array_equal(probe, sample.jet_timeline("rho")[:, 3, 2, 1])


def test_dask_in_other_processes(store):
    wide = xarray.open_dataset(store / "wide", engine="tidepool", chunks={})["w"]
    assert wide.data.npartitions > 1
    highest = pickle.loads(pickle.dumps(wide)).max("z").compute(scheduler="processes", num_workers=2)
    assert_array_equal(highest[0], sample.cells(0, sample.WIDE).max(0))


def test_fields_keep_names_that_axes_would_take(store):
    folder, = (path for path in store.iterdir() if "41" in path.name)
    awkward = xarray.open_dataset(folder, engine="tidepool")
    assert sorted(awkward.data_vars) == sorted(sample.AWKWARD_FIELDS)
    assert awkward["x"].dims == ("step_", "z", "y", "x_")


@pytest.mark.parametrize("lazily", [{"chunks": {}}, {}])
def test_dask_tells_apart_runs_that_the_same_arguments_opened(own_store, tmp_path, lazily):
    def newest():
        jet = xarray.open_dataset(own_store, engine="tidepool", simulation="jet", **lazily)
        return jet.chunk()["rho"].isel(step=0, drop=True)

    RunPaths(own_store, "jet", "first").manifest(3).unlink()  # So that both runs have one shape.
    shutil.move(own_store / "jet/again", tmp_path)
    old = newest()
    shutil.move(tmp_path / "again", own_store / "jet")
    assert_array_equal(newest() - old, sample.jet("rho", 100) - sample.jet("rho", 0, "first"))


@pytest.mark.parametrize("keyword", ["decode_cf", "decode_times", "decode_timedelta", "decode_coords",
                                     "concat_characters", "use_cftime"])
@pytest.mark.parametrize("value", [True, False])
def test_the_usual_keywords(store, keyword, value):
    sea = open_jet(store, timeline=True, **{keyword: value})["sea"]
    raw = (keyword, value) == ("decode_cf", False)
    assert_array_equal(sea, sample.jet_timeline("sea", 1e20 if raw else np.nan))
    assert "time" in sea.coords
