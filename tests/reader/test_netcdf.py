"""xarray, ncdump, CDO and NCO find the right values in an export to netCDF, and in xarray's own file."""

import resource
import shutil
import signal
import subprocess

import numpy as np
import pytest
import xarray
from numpy.testing import assert_allclose, assert_array_equal

from reader import sample
from reader.exporting import export
from support.build import BUILD, run_program
from support.layout import RunPaths
from support.writing import noise
from tidepool import Field

NAN = np.nan
pytestmark = pytest.mark.filterwarnings("ignore:.*multiple fill values")


def netcdf_of(simulation, folder, *options, **opening):
    export(simulation, folder / "out.nc", *options, kind="--netcdf")
    return xarray.load_dataset(folder / "out.nc", **opening)


def exact(shape, dtype, **options):
    return Field(shape, dtype, 1, lossless=True, **options)


def test_it_equals_the_xarray_backend_with_time_for_its_records(store, tmp_path):
    exported = netcdf_of(store / "jet", tmp_path, "--timeline")
    direct = xarray.open_dataset(store / "jet", engine="tidepool", timeline=True).swap_dims(step="time")
    direct["time"].attrs.update(axis="T", standard_name="time")
    xarray.testing.assert_identical(exported, direct.assign_attrs(Conventions="CF-1.9"))
    head = run_program("ncdump", "-hs", tmp_path / "out.nc").stdout
    assert "time = UNLIMITED ; // (5 currently)" in head and "rho:_DeflateLevel = 1" in head
    assert [path.name for path in tmp_path.iterdir()] == ["out.nc"]


def test_a_field_of_several_tiles(store, tmp_path):
    exported = netcdf_of(store / "wide", tmp_path / "new folder")
    assert exported.encoding["unlimited_dims"] == {"step"}
    assert_array_equal(exported["w"][0], sample.cells(0, sample.WIDE))
    assert (tmp_path / "new folder/out.nc").stat().st_size < exported["w"].nbytes / 2


@pytest.mark.parametrize("writer", ["export", "xarray"])
def test_cdo_and_nco_leave_out_every_kind_of_cell_without_data(write, tmp_path, writer):
    shape = (2, 3, 4)
    cases = {"nan": (exact(shape, "float32"), [NAN]),
             "filled": (exact(shape, "float64", fill_value=1e20), [1e20, NAN]),
             "missing": (exact(shape, "float32", attributes={"missing_value": -999.9}), [-999.9, NAN]),
             "both": (exact(shape, "int16", fill_value=-1, attributes={"missing_value": 99}), [-1, 99]),
             "rare": (exact(shape, "int32", every=2), [])}
    steps = [{name: np.arange(24, dtype=field.dtype).reshape(shape) + 4 * step
              for name, (field, _) in cases.items() if step % field.every == 0} for step in range(3)]
    for name, (_, marks) in cases.items():
        steps[0][name].flat[:len(marks)] = marks
    path = write("marks-" + writer, {name: field for name, (field, _) in cases.items()}, steps,
                 labels=lambda step: {"time": step / 2, "cycle": step})
    direct = xarray.open_dataset(path, engine="tidepool")
    if writer == "export":
        netcdf_of(path, tmp_path)
    else:
        direct.to_netcdf(tmp_path / "out.nc")
    run_program("cdo", "-b", "F64", "timmean", "out.nc", "cdo.nc", cwd=tmp_path)
    run_program("ncra", "out.nc", "nco.nc", cwd=tmp_path)
    for name in cases:
        assert_array_equal(xarray.load_dataset(tmp_path / "out.nc")[name], direct[name])
        for tool in "cdo.nc", "nco.nc":
            assert_allclose(xarray.load_dataset(tmp_path / tool)[name][0], direct[name].mean("step"),
                            err_msg=f"{name} in {tool}")
    assert "nan =\n  _, 1, 2, 3," in run_program("ncdump", "-v", "nan", tmp_path / "out.nc").stdout


def test_vectors_static_fields_axes_bounds_and_dates(write, tmp_path):
    grid = {"shape": (130, 70, 90), "blocks": 1, "axes": ("lev", "lat", "lon")}
    fields = {"u": Field(**grid, dtype="float32", components=2, abs_error=1e-3, units="m/s"),
              "u_0": Field(**grid, dtype="uint8", static=True, attributes={"flag_values": [0, 255]}),
              "lat": exact((70,), "float64", static=True, units="degrees_north")}
    wind, lat = noise((130, 70, 90, 2)), np.linspace(9, -9, 70) ** 3 / 9
    wall = np.full(grid["shape"], 255, "uint8")
    path = write("wind", fields, [{"u": wind, "u_0": wall, "lat": lat}, {"u": -wind}],
                 labels=lambda step: {"time": 59.5 + step},
                 attributes={"time_units": "d since 2000-01-01", "calendar": "noleap", "NAME": "a", "a/b": 1})
    exported = netcdf_of(path, tmp_path, decode_times=False)
    for component, name in enumerate(["u_0_", "u_1"]):
        assert exported[name].dims == ("time", "lev", "lat", "lon")
        assert_allclose(exported[name], [wind[..., component], -wind[..., component]], rtol=0, atol=1e-3)
        assert exported[name].attrs.items() >= {"tidepool_abs_error": 1e-3, "tidepool_field": "u",
                                                "tidepool_component": component, "units": "m/s"}.items()
    assert_array_equal(exported["u_0"], wall)
    assert exported["u_0"].attrs["flag_values"].dtype == exported["u_0"].dtype == np.int16  # It has 255.
    assert_array_equal(exported["lat"], lat)
    assert exported.attrs["NAME_"] == "a" and exported.attrs["a_b"] == 1
    dates = run_program("cdo", "-s", "showtimestamp", "out.nc", cwd=tmp_path)
    assert dates.stdout.split() == ["2000-03-01T12:00:00", "2000-03-02T12:00:00"] and not dates.stderr
    run_program("cdo", "selname,u_1", "-seldate,2000-03-02", "out.nc", "cdo.nc", cwd=tmp_path)
    assert_array_equal(xarray.load_dataset(tmp_path / "cdo.nc")["u_1"], exported["u_1"][1:])


def test_times_get_units_on_request(store, tmp_path):
    assert "--time-units" in export(store / "jet", tmp_path / "bare.nc", kind="--netcdf").stderr
    exported = netcdf_of(store / "jet", tmp_path, "--time-units", "hours since 2000-01-01")
    assert exported["time"][0] == np.datetime64("2000-01-01T12:30")


def test_large_integers_stay_whole_and_times_that_fall_are_no_axis(write, tmp_path):
    values = np.int64([2**53 + 1, 9])
    fields = {"id": Field((2,), "int64", 1, every=2), "n": Field((2,), "int64", 1, fill_value=9, every=2),
              "t": exact((2,), "float64")}
    all_three = {"id": values, "n": values, "t": np.ones(2)}
    path = write("ids", fields, [all_three, {"t": np.ones(2)}, all_three],
                 labels=lambda step: {"time": -step})
    exported = netcdf_of(path, tmp_path)
    assert exported["step_id"].values.tolist() == [0, 2]
    assert exported["id"].values.tolist() == [values.tolist()] * 2
    assert exported["n"].values.tolist() == [values.tolist(), [9, 9], values.tolist()]
    assert exported["n"].dims[0] == "step" and exported["n"]["time"].values.tolist() == [0, -1, -2]


def test_names_stay_text(store, tmp_path):
    file = tmp_path / "a\\b#mode=zarr,file"
    run_program(BUILD / "bin/tidepool", "export", store, sample.AWKWARD, "--wait", 0, "--netcdf", file)
    exported = xarray.load_dataset(file.rename(tmp_path / "plain.nc"))
    fields = {field.attrs.get("long_name", name): field for name, field in exported.items()}
    for name in sample.AWKWARD_FIELDS:
        assert fields[name].attrs["units"] == "µm"
        assert_array_equal(fields[name][0], sample.cells(0, (2, 3, 4)))


def test_nothing_is_overwritten_and_a_failure_leaves_nothing(own_store, tmp_path):
    def failure(name):
        done = export(own_store / "jet", tmp_path / name, kind="--netcdf", check=False)
        assert done.returncode == 1
        return done.stderr

    for name in "mine", "busy.tidepool-writing":
        (tmp_path / name).write_text("kept")
    assert "exists" in failure("mine")
    assert "another command" in failure("busy")
    (RunPaths(own_store, "jet", "again").step(2) / "all.pack").unlink()
    assert "is missing" in failure("out.nc")
    assert [path.read_text() for path in tmp_path.iterdir()] == ["kept", "kept"]


@pytest.mark.parametrize("room", [0, 3000, 100_000])
def test_a_full_disk_leaves_nothing(store, tmp_path, room):
    def limit():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (room, room))

    done = subprocess.run([BUILD / "bin/tidepool", "export", store, "wide", "--wait=0", "--netcdf=out.nc"],
                          cwd=tmp_path, preexec_fn=limit, capture_output=True, text=True)
    assert done.returncode == 1 and "File too large" in done.stderr, done.stderr
    assert not any(tmp_path.iterdir())


def test_only_the_separate_program_loads_netcdf(store, tmp_path):
    for file in "bin/tidepool", "lib/libtidepool.so":
        libraries = run_program("ldd", BUILD / file).stdout
        assert "libnetcdf" not in libraries and "libhdf5" not in libraries
    alone = shutil.copy(BUILD / "bin/tidepool", tmp_path)
    done = run_program(alone, "export", store, "jet", "--netcdf", tmp_path / "out.nc", check=False)
    assert done.returncode == 1 and "tidepool-netcdf" in done.stderr
