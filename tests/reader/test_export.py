from urllib.parse import unquote

import numpy as np
import pytest
import xarray
import zarr
from numpy.testing import assert_array_equal

from reader import sample
from support.build import run_tidepool
from support.exports import read_series, values_of
from support.layout import RunPaths


@pytest.mark.parametrize("consolidated", [True, False])
def test_zarr_equals_the_xarray_backend(store, tmp_path, consolidated):
    run_tidepool("export", store, "jet", "--timeline", "--zarr", tmp_path)
    exported = xarray.open_zarr(tmp_path, consolidated=consolidated)
    direct = xarray.open_dataset(store / "jet", engine="tidepool", timeline=True)
    xarray.testing.assert_identical(exported, direct)
    for name in sample.SHAPES:
        assert_array_equal(zarr.open(str(tmp_path), "r")[name], sample.jet_timeline(name, 1e20))


def test_zarr_with_several_chunks(store, tmp_path):
    run_tidepool("export", store, "wide", "--zarr", tmp_path / "a" / "b.zarr")
    wide = zarr.open(str(tmp_path / "a" / "b.zarr"), "r")["w"]
    assert np.any(np.mod(wide.shape, wide.chunks))
    assert_array_equal(wide[0], sample.cells(0, sample.WIDE))


def test_vtk_has_the_values_at_the_right_places(store, tmp_path):
    run_tidepool("export", store, "jet", "--timeline", "--vtk", tmp_path)
    files = {"rho": "jet.pvd", "u": "jet-u.pvd", "sea": "jet-sea.pvd", "line": "jet-line.pvd"}
    assert sorted(path.name for path in tmp_path.glob("*.pvd")) == sorted(files.values())
    for name, file in files.items():
        images = read_series(tmp_path / file)
        assert list(images) == [step / 8 for step in sample.TIMELINE]
        assert_array_equal([values_of(image, name).squeeze() for image in images.values()],
                           sample.jet_timeline(name))
    images = read_series(tmp_path / "jet.pvd")
    image = images[12.5]
    point = image.FindPoint(3 + 2 * 5, 2 + 0.25 * 4, 1 + 0.5 * 3)
    assert image.GetPointData().GetArray("slow").GetValue(point) == sample.jet("slow", 100)[3, 4, 5]
    assert image.GetFieldData().GetArray("cycle").GetValue(0) == 300
    assert not images[18.75].GetPointData().HasArray("slow")


def test_a_choice_of_run_steps_and_fields(store, tmp_path):
    run_tidepool("export", "--field", "u", store, "jet", "--run", "first", "--from", 1, "--to", 100,
                 "--zarr", tmp_path)
    exported = xarray.open_zarr(tmp_path)
    assert list(exported.data_vars) == ["u"]
    assert_array_equal(exported["u"], [sample.jet("u", step, "first") for step in (50, 100)])


def test_names_stay_text(store, tmp_path):
    run_tidepool("export", store, sample.AWKWARD, "--zarr", tmp_path / "out" / "zarr")
    run_tidepool("export", store, sample.AWKWARD, "--vtk", tmp_path / "out" / "vtk")
    assert sorted(path.name for path in tmp_path.glob("*/*")) == ["vtk", "zarr"]
    exported = {unquote(name): field for name, field in xarray.open_zarr(tmp_path / "out" / "zarr").items()}
    pvd, = tmp_path.glob("out/vtk/*.pvd")
    for name in sample.AWKWARD_FIELDS:
        assert exported[name].attrs["units"] == "µm"
        assert_array_equal(exported[name][0], sample.cells(0, (2, 3, 4)))
        assert_array_equal(values_of(read_series(pvd)[0], name), sample.cells(0, (2, 3, 4)))


@pytest.mark.parametrize("kind", ["--zarr", "--vtk"])
def test_nothing_is_overwritten_and_a_failure_leaves_nothing(own_store, tmp_path, kind):
    def export_to(folder):
        return run_tidepool("export", own_store, "jet", kind, folder, check=False)

    (tmp_path / "mine").write_text("kept")
    assert "already holds files" in export_to(tmp_path).stderr
    assert export_to(tmp_path / "mine").returncode == 1
    (RunPaths(own_store, "jet", "again").step(2) / "all.pack").unlink()
    assert "is missing" in export_to(tmp_path / "out").stderr
    assert [path.read_text() for path in tmp_path.iterdir()] == ["kept"]
