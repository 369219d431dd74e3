"""Ordinary work gives the same on the backend's dataset as on one that is made by hand."""

import numpy as np
import pytest
import xarray

import tidepool
from support.layout import await_run
from support.processes import wait_until
from support.whole_steps import Simulation
from support.writing import noise

VALUES = noise((4, 3), "float64")
CALLS = {
    "product": lambda u: u * u,
    "anomaly": lambda u: u - u.mean("step"),
    "where": lambda u: u.where(u > 0),
    "sortby": lambda u: u.sortby("step", ascending=False),
    "concat": lambda u: xarray.concat([u[2:], u[:2]], "step"),
    "groupby": lambda u: u.groupby("time.month").mean(),
    "reindex": lambda u: u.reindex(step=[0, 5]),
    "sel": lambda u: u.swap_dims(step="time").sel(time="2000-02"),
    "index": lambda u: u.set_xindex("time").sel(time="2000-02"),
    "resample": lambda u: u.swap_dims(step="time").resample(time="40D").mean()}


@pytest.fixture(scope="module")
def path(shared_pool):
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open("jet", writer=0, writers=1, attributes={"time_units": "days since 2000-01-01"})
        for at, values in enumerate(VALUES):
            with sim.step(20 * at, time=20 * at) as step:
                step.put("u", values)
        sim.finish(60)
    assert len(list(tidepool.results(shared_pool.store)["jet"].follow(timeout=60))) == 4
    return shared_pool.store / "jet"


@pytest.mark.parametrize("call", CALLS.values(), ids=CALLS)
def test_whole_steps_with_times(path, call):
    steps = np.arange(0, 80, 20)
    dates = (np.datetime64("2000-01-01") + steps).astype("datetime64[ns]")
    plain = xarray.DataArray(VALUES, {"step": steps, "x": [0., 1, 2], "time": ("step", dates)}, ("step", "x"))
    xarray.testing.assert_equal(call(xarray.open_dataset(path, engine="tidepool")["u"]), call(plain))


@pytest.mark.parametrize("chunks", [None, {}])
@pytest.mark.parametrize("before", [None, "product", "anomaly", "where", "concat"])
def test_selecting_by_time(path, before, chunks):
    u = xarray.open_dataset(path, engine="tidepool", chunks=chunks)["u"]
    if before:
        u = CALLS[before](u).sortby("step")
    xarray.testing.assert_identical(u.sel(time="2000-02"), u[2:3])
    xarray.testing.assert_identical(u.sel(time=slice("2000-01-15", "2000-02-15"), x=1), u[1:3, 1])
    xarray.testing.assert_identical(u.sel(time="2000-01-19", method="nearest"), u[1])
    xarray.testing.assert_equal(u.loc[{"time": "2000-01"}] * u, (u * u)[:2])
    with pytest.raises(KeyError, match="not all values found"):
        u.sel(time="2000-01-19")


def test_reindexing_by_time(path):
    dataset = xarray.open_dataset(path, engine="tidepool")
    dates = np.array(["2000-02-10", "2000-01-22"], "datetime64[ns]")
    like = xarray.DataArray([0, 0], {"time": dates}, "time")
    for u in dataset.reindex(time=dates)["u"], dataset["u"].reindex_like(like):
        np.testing.assert_array_equal(u.transpose("time", "x"), [VALUES[2], [np.nan] * 3])
    np.testing.assert_array_equal(dataset["u"].reindex(time=dates, method="nearest"), VALUES[[2, 1]])


def test_other_arrays_select_as_without_the_backend(path):
    xarray.open_dataset(path, engine="tidepool")
    with pytest.raises(KeyError, match="no index found"):
        xarray.DataArray([1, 2], {"time": ("step", [0, 5])}, "step").sel(time=5)


def test_dask_keeps_the_time_bounds_of_two_runs_apart(shared_pool, tmp_path):
    simulation, opened = Simulation(shared_pool, tmp_path), []
    windows = f"{simulation.name}.over2"
    for year in "2000", "2050":
        simulation.write([0, 1], lambda step: step.put("u", np.ones(2), mean_over=2), year,
                         time_units=f"days since {year}-01-01")
        wait_until(await_run(shared_pool.store, windows, year).published)
        opened.append(xarray.open_dataset(shared_pool.file, engine="tidepool", simulation=windows, chunks={}))
    bounds = xarray.concat([dataset["time_bounds"] for dataset in opened], "step").compute()
    assert bounds.dt.year.values.tolist() == [[2000, 2000], [2050, 2050]]
