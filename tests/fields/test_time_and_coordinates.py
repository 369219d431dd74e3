"""A time with units and a calendar, and CF's `coordinates`, in xarray, Zarr and netCDF."""

import cftime
import numpy as np
import pytest
import xarray
from numpy.testing import assert_array_equal

import tidepool
from support.build import run_tidepool
from tidepool import Field

PLACES = np.arange(6, dtype="int16").reshape(2, 3)


def write(pool, name, attributes, run="0", first_step=0):
    with tidepool.connect(pool.file) as client:
        sim = client.open(name, run, first_step, attributes=attributes, fields={
            "sst": Field((2, 3), "int16", 1, attributes={"coordinates": "lat lon unknown"}),
            "lat": Field((2, 3), "int16", 1, static=True), "lon": Field((2, 3), "int16", 1, static=True)})
        sim.put(first_step, "lat", 0, (0, 0), PLACES)
        sim.put(first_step, "lon", 0, (0, 0), -PLACES)
        for step in range(first_step, first_step + 3):
            sim.put(step, "sst", 0, (0, 0), PLACES + step, time=58 + step)
        sim.finish(step)
    assert len(list(tidepool.results(pool.store).run(name, run).follow(timeout=60))) == 3
    return pool.store / name


@pytest.mark.parametrize("calendar, second", [("standard", np.datetime64("2000-02-29")),
                                              ("noleap", cftime.DatetimeNoLeap(2000, 3, 1))])
def test_dates_and_auxiliary_coordinates(shared_pool, tmp_path, calendar, second):
    path = write(shared_pool, calendar, {"time_units": "d since 2000-01-01", "calendar": calendar})
    for kind in "zarr", "netcdf":
        run_tidepool("export", shared_pool.store, calendar, "--field", "sst", f"--{kind}", tmp_path / kind)
    direct = xarray.open_dataset(path, engine="tidepool", chunks={})
    for dataset in direct, xarray.open_zarr(tmp_path / "zarr"), xarray.load_dataset(tmp_path / "netcdf"):
        assert (list(dataset.data_vars), dataset["time"].values[1]) == (["sst"], second)
        assert_array_equal(dataset["sst"]["lon"], -PLACES)
    assert direct["sst"].dims == ("step", "y", "x")
    xarray.testing.assert_equal(direct.sel(time=second), direct.sel(step=1))
    assert list(direct.sel(time="2000-03")["step"]) == ([2] if calendar == "standard" else [1, 2])
    assert list(direct["sst"].groupby("time.month").max()["month"]) == [2, 3]
    direct.to_netcdf(tmp_path / "again.nc")
    assert xarray.load_dataset(tmp_path / "again.nc")["time"].values[1] == second
    raw = xarray.open_dataset(path, engine="tidepool", decode_times=False)["time"]
    assert (list(raw), raw.attrs) == ([58, 59, 60], {"units": "d since 2000-01-01", "calendar": calendar})


def test_runs_that_count_time_differently_get_no_dates(shared_pool):
    write(shared_pool, "recounted", {"time_units": "days since 2000-01-01"})
    path = write(shared_pool, "recounted", {"time_units": "days since 2001-01-01"}, "1", 3)
    with pytest.warns(xarray.SerializationWarning, match="step 3 of recounted/1 changes `time_units`"):
        time = xarray.open_dataset(path, engine="tidepool", timeline=True)["time"]
    assert (time.dtype, time.attrs) == (float, {})


def test_an_unknown_calendar_leaves_numbers(shared_pool):
    path = write(shared_pool, "mars", {"time_units": "days since 2000-01-01", "calendar": "martian"})
    with pytest.warns(xarray.SerializationWarning, match="stays numbers"):
        assert xarray.open_dataset(path, engine="tidepool").sel(time=59)["step"] == 1
