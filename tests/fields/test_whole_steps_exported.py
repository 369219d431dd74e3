"""Runs of whole steps in xarray, Zarr, netCDF and VTK."""

import numpy as np
import pytest
import xarray
from numpy.testing import assert_allclose, assert_array_equal
from vtkmodules.util.numpy_support import vtk_to_numpy

import tidepool
from support.build import run_tidepool
from support.exports import read_series, values_of

NAN = np.nan


@pytest.fixture
def write(shared_pool, request, tmp_path):
    """`fill(step)` is called for each number. Returns the run's path, and exports it to those kinds."""
    name = request.node.name[-60:].replace("[", "-").rstrip("]")

    def write_run(numbers, fill, kinds=(), **options):
        with tidepool.connect(shared_pool.file) as client:
            sim = client.open(name, "0", writer=0, writers=1, **options)
            for number in numbers:
                with sim.step(number, time=number / 2) as step:
                    fill(step)
            sim.finish(number)
        assert len(list(tidepool.results(shared_pool.store)[name].follow(timeout=60))) == len(numbers)
        for kind in kinds:
            run_tidepool("export", shared_pool.store, name, f"--{kind}", tmp_path / kind)
        return shared_pool.store / name

    return write_run


def datasets(path, folder):
    return [*(xarray.open_dataset(path, engine="tidepool", chunks=chunks) for chunks in (None, {})),
            xarray.open_zarr(folder / "zarr"), xarray.load_dataset(folder / "netcdf")]


def test_fields_scalars_and_texts_that_come_and_go(write, tmp_path):
    def fill(step):
        step.put("dt", step.number / 4)
        if step.number == -3:
            step.put("lev", np.array([1.0, 10]), static=True)
        else:
            step.put("n", np.int16([step.number, 0]), axes=["lev"], attributes={"seen": step.number})
            step.put("phase", "π" * step.number)
            step.set_attributes({"time_units": "hours since 2000-01-01"})

    path = write([-3, 2, 7], fill, ["zarr", "netcdf", "vtk"])
    for dataset in datasets(path, tmp_path):
        assert list(dataset["step"]) == [-3, 2, 7]
        assert dataset["time"][2] == np.datetime64("2000-01-01T03:30")
        assert_array_equal(dataset["dt"], [-0.75, 0.5, 1.75])
        assert list(dataset["phase"].values) == ["", "ππ", "π" * 7]
        assert_array_equal(dataset["n"].sel(lev=1), [NAN, 2, 7])
        assert dataset["n"].attrs["seen"] == 7
    images = read_series(tmp_path / f"vtk/{path.name}.pvd")
    notes = images[1].GetFieldData()
    assert list(images) == [-1.5, 1, 3.5] and images[-1.5].GetNumberOfPoints() == 0
    assert [notes.GetAbstractArray(key).GetValue(0) for key in ("dt", "phase", "n.seen")] == [0.5, "ππ", 2]


def test_a_window_that_moves_and_grows(write, tmp_path):
    def fill(step):
        values = np.full((2, 1 + step.number), step.number, "int8")
        for name in ["e", "b"][:step.number]:
            step.put(name, values, origin=(0, 10 * step.number), spacing=(1, 0.5))

    path = write([1, 2], fill, ["zarr", "netcdf", "vtk"])
    for dataset in datasets(path, tmp_path):
        assert_array_equal(dataset["e"][:, 0, ::2], [[1, NAN], [2, 2]])
        assert_array_equal(dataset["e"][:, 1], [[1, 1, NAN], [2, 2, 2]])
        assert dataset["b"].dims[1:] == ("y", "x") and "x" not in dataset.coords and "y" in dataset.coords
        assert [list(dataset["e"][f"x_{part}"]) for part in ("size", "origin", "spacing")] == [
            [2, 3], [10, 20], [0.5, 0.5]]
    images = read_series(tmp_path / f"vtk/{path.name}.pvd").values()
    assert [(image.GetOrigin()[0], values_of(image, "e").size) for image in images] == [(10, 4), (20, 6)]


def test_a_field_that_changes_its_type_costs_only_itself(write, tmp_path):
    def fill(step):
        step.put("u", np.ones(2, ["float32", "float64"][step.number]))
        step.put("v", np.ones(2))

    path = write([0, 1], fill)
    with pytest.warns(tidepool.LeftOutWarning, match="step 1 .* changes the type of 'u'"):
        assert list(xarray.open_dataset(path, engine="tidepool")) == ["v"]
    run_tidepool("export", path.parent, path.name, "--from", 1, "--zarr", tmp_path)
    assert xarray.open_zarr(tmp_path)["u"].dtype == "float64"


def test_a_scale_that_changes_is_never_applied_to_other_steps(write):
    path = write([1, 2], lambda step: step.put("u", np.int8([1]), attributes={"scale_factor": step.number}))
    with pytest.raises(ValueError, match="step 2 .* changes the scale_factor of 'u'"):
        xarray.open_dataset(path, engine="tidepool")


def test_rows(write, tmp_path):
    def fill(step):
        n = np.arange(step.number)
        step.append("ions", {"position_x": n / 2, "Z": np.float32(-n), "vx": n * 9.0, "id": n + 2**60,
                             "u": np.outer(n, [1.0, 2, 3])}, components={"u": 3})
        step.append("probes", {"count": n})

    path = write([0, 2, 3], fill, ["zarr", "netcdf", "vtk"])
    with pytest.warns(xarray.SerializationWarning, match="padded with 0"):
        opened = datasets(path, tmp_path)
    for dataset, slash in zip(opened, ["/", "/", "%2F", "_"]):
        assert list(dataset["ions_size"]) == [0, 2, 3]
        assert dataset[f"ions{slash}id"].dims[1:] == ("ions",)
        assert dataset[f"ions{slash}id"].values[1].tolist() == [2**60, 2**60 + 1, 0]
        assert_array_equal(dataset[f"probes{slash}count"], [[NAN] * 3, [0, 1, NAN], [0, 1, 2]])
    clouds = read_series(tmp_path / f"vtk/{path.name}.pvd")
    assert [cloud.GetNumberOfVerts() for cloud in clouds.values()] == [0, 2, 3]
    assert clouds[1.5].GetPoint(2) == (1, 0, -2)
    assert clouds[1.5].GetPointData().GetArray("ions/id").GetValue(1) == 2**60 + 1
    assert clouds[1.5].GetPointData().GetVectors().GetTuple(2) == (2, 4, 6)
    assert read_series(tmp_path / f"vtk/{path.name}-probes.pvd")[1].GetPoint(1) == (1, 0, 0)


def patches(amr):
    """The level, the image, the centres of its cells and which of those are visible."""
    for level in range(amr.GetNumberOfLevels()):
        for index in range(amr.GetNumberOfDataSets(level)):
            image, bounds = amr.GetDataSet(level, index), [0] * 6
            amr.GetAMRInfo().GetBounds(level, index, bounds)
            assert_allclose(bounds, image.GetBounds(), atol=1e-9)
            cells = range(image.GetNumberOfCells())
            centres = [image.GetCellBounds(n, bounds) or np.reshape(bounds, (3, 2)).mean(1) for n in cells]
            yield level, image, np.array(centres), np.array([image.IsCellVisible(n) for n in cells], bool)


@pytest.mark.parametrize("axes, stated", [("zyx", "nothing"), ("xyz", "centres"), ("zyx", "one-origin"),
                                          ("yx", "falling"), ("xz", "centres")])
def test_levels_are_one_amr_dataset(write, tmp_path, axes, stated):
    """Each cell holds a function of its own centre."""
    weights = {"x": 1, "y": 100, "z": 10000}
    corner, width = {"nothing": (-0.5, 1), "falling": (3, -2)}.get(stated, (3, 2))

    def fill(step):
        for level, first, size in [(0, 0, 4), (1, 0, 2), (1, 2, 4), (2, 6, 2)]:
            spacing = width / 2**level
            centres = corner + spacing * (np.indices((size,) * len(axes)) + first + 0.5)
            origin = corner + (width if stated == "one-origin" else spacing) / 2
            grid = {"origin": [origin] * len(axes), "spacing": [spacing] * len(axes)}
            step.put("rho", sum(weights[axis] * along for axis, along in zip(axes, centres)),
                     [first] * len(axes), [4 << level] * len(axes), level, axes=list(axes),
                     **({} if stated == "nothing" else grid))

    path = write([4], fill, ["vtk"])
    volume, levels = 0, []
    for level, image, centres, visible in patches(read_series(tmp_path / f"vtk/{path.name}.pvd")[2]):
        expected = centres @ [weights[axis] * (axis in axes) for axis in "xyz"]
        assert_allclose(vtk_to_numpy(image.GetCellData().GetArray("rho")), expected)
        volume += visible.sum() / 2**(level * len(axes))
        levels.append(level)
    assert (levels, volume) == ([0, 1, 1, 2], 4**len(axes))


def test_fields_that_are_refined_in_different_places(write, tmp_path):
    def fill(step):
        for name, first in ("a", 0), ("b", 2):
            step.put(name, np.zeros((4, 4)))
            step.put(name, np.ones((4, 4)), (first, first), (8, 8), 1)

    path = write([0], fill, ["vtk"])
    amr = read_series(tmp_path / f"vtk/{path.name}.pvd")[0]
    for name in "ab":
        fine = np.concatenate([vtk_to_numpy(image.GetCellData().GetArray(name))
                               for level, image, _, _ in patches(amr) if level == 1])
        assert (fine.size, np.nansum(fine)) == (28, 16)
    with pytest.warns(xarray.SerializationWarning, match="Only the coarsest level is taken of 'a', 'b'"):
        assert xarray.open_dataset(path, engine="tidepool")["a"].shape == (1, 4, 4)
