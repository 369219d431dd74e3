"""Every language writes the same run, which the reader, xarray, Zarr and VTK then show alike."""

import numpy as np
import pytest
import xarray
from numpy.testing import assert_array_equal
from vtkmodules.util.numpy_support import vtk_to_numpy

import tidepool
from support.build import BUILD, run_program, run_tidepool
from support.exports import read_series, values_of
from support.writing import published

pytestmark = pytest.mark.filterwarnings("ignore:.* is still open")

AXES = ("k", "j", "i")
OF_RUN = {"title": "Flow at 20 °C", "cells": 24}
OF_V = {"long_name": "velocity", "limits": [0.0, 200.0]}
FIELDS = {
    "v": tidepool.Field((2, 3, 4), "float32", 1, lossless=True, components=3, axes=AXES, attributes=OF_V),
    "id": tidepool.Field((2, 3, 4), "int32", 1, fill_value=-1, axes=AXES),
    "mask": tidepool.Field((3, 4), "int8", 1, static=True, axes=AXES[1:]),
    "i": tidepool.Field((4,), "float64", 1, lossless=True, static=True)}
V = np.arange(72, dtype="float32").reshape(2, 3, 4, 3) + np.float32([0, 100]).reshape(2, 1, 1, 1, 1)
ID = np.stack([np.arange(step - 1, step + 23, dtype="int32").reshape(2, 3, 4) for step in (0, 1)])
MASK = np.arange(12, dtype="int8").reshape(3, 4) % 2
COORDINATES = np.array([0.0, 1, 3, 7])


@pytest.fixture(scope="module", params=["python", "c", "cpp", "fortran"])
def run(request, shared_pool):
    """Python declares each run, so that a program which declares it otherwise gets a conflict."""
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open("flow", request.param, fields=FIELDS, attributes=OF_RUN)
        if request.param == "python":
            sim.put(0, "i", 0, (0,), COORDINATES)
            sim.put(0, "mask", 0, (0, 0), MASK)
            for step, layout in enumerate([np.ascontiguousarray, np.asfortranarray]):
                sim.put(step, "v", 0, (0, 0, 0), layout(V[step]))
                sim.put(step, "id", 0, (0, 0, 0), np.ma.masked_equal(layout(ID[step]), -1))
        else:
            run_program(BUILD / f"bin/fields_in_{request.param}", shared_pool.file)
    found = tidepool.results(shared_pool.store).run("flow", request.param)
    found.wait(1, timeout=60)
    return found


def test_the_reader(run, shared_pool):
    assert (run.attributes, run[1]["v"].attributes, run[1]["v"].axes) == (OF_RUN, OF_V, AXES)
    for step in 0, 1:
        for name, values in {"v": V[step], "id": ID[step], "mask": MASK}.items():
            assert_array_equal(run[step][name][...], values, strict=True)
    assert_array_equal(run[1]["v"][1, ::2, [3, 0], 1:], V[1][1, ::2, [3, 0], 1:])
    assert {name: list(values) for name, values in run[1]["mask"].coordinates().items()} == {
        "j": [0, 1, 2], "i": [0, 1, 3, 7]}
    figures = run[0].analysis["v"]
    assert (figures["count"], figures["max"], figures["components"][0]["max"]) == (72, 71, 69)
    assert figures["magnitude"]["mean"] == pytest.approx(np.linalg.norm(V[0], axis=-1).mean())
    assert (run[0].analysis["id"]["fill_count"], run[1].analysis["mask"]["mean"]) == (1, 0.5)
    if run.run == "c":
        assert list(published(shared_pool, "first", 0)["u"][...]) == [1, 2]


def test_xarray_and_zarr(run, shared_pool, tmp_path):
    expected = xarray.Dataset(
        {"v": (("step", *AXES, "component"), V, OF_V), "id": (("step", *AXES), np.where(ID < 0, np.nan, ID)),
         "mask": (AXES[1:], MASK)},
        {"step": [0, 1], "k": [0, 1], "j": [0, 1, 2], "i": COORDINATES}, {"simulation": "flow", **OF_RUN})
    run_tidepool("export", shared_pool.store, "flow", "--run", run.run, "--zarr", tmp_path)
    direct = xarray.open_dataset(shared_pool.store / "flow" / run.run, engine="tidepool")
    for dataset in direct, xarray.open_zarr(tmp_path):
        assert_array_equal(dataset["v"].isel(step=1, component=[2, 0]), V[1][..., [2, 0]])
        assert_array_equal(dataset["v"].sel(i=3, component=1), V[..., 2, 1])
        xarray.testing.assert_identical(dataset, expected)
        assert dataset["mask"].dtype == "int8"


def test_vtk(run, shared_pool, tmp_path):
    run_tidepool("export", shared_pool.store, "flow", "--run", run.run, "--vtk", tmp_path)
    assert sorted(path.name for path in tmp_path.glob("*.pvd")) == ["flow-mask.pvd", "flow.pvd"]
    grid = read_series(tmp_path / "flow.pvd")[1]
    assert_array_equal(values_of(grid, "v"), V[1], strict=True)
    assert_array_equal(values_of(grid, "id"), np.where(ID < 0, np.nan, ID)[1], strict=True)
    assert_array_equal(values_of(read_series(tmp_path / "flow-mask.pvd")[1], "mask")[0], MASK, strict=True)
    assert (grid.GetPointData().GetVectors().GetName(), grid.GetPoint(23)) == ("v", (7, 2, 1))
    notes = grid.GetFieldData()
    texts = [notes.GetAbstractArray(name).GetValue(0) for name in ("title", "v.long_name", "AxisTitleForX")]
    assert texts == [OF_RUN["title"], "velocity", "i"]
    assert list(vtk_to_numpy(notes.GetArray("v.limits"))) == OF_V["limits"]
