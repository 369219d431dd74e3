"""Ordinary work gives the same on the backend's dataset as on one that is made by hand."""

import numpy as np
import pytest
import xarray

import tidepool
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
