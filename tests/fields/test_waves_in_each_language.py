"""Every language writes five axes, booleans, complex values, narrowed doubles and nodal boxes alike."""

import numpy as np
import pytest
import xarray
from numpy.testing import assert_array_equal

import tidepool
from support.build import BUILD, run_program, run_tidepool
from support.exports import read_series, values_of
from tidepool import Field

AXES = ("species", "energy", "z", "y", "x")
OF_RUN = {"species": ["electron", "ion"]}
FIELDS = {"f": Field((2, 3, 4, 5, 6), "int32", 2, components=2, axes=AXES, origin=(1, 2, 3, 4, 5),
                     spacing=(5, 4, 3, 2, 1)),
          "psi": Field((3, 4), "complex128", 1, lossless=True, codec="best"),
          "wet": Field((3, 4), bool, 2),
          "t": Field((3, 4), "float64", 1, lossless=True, as_float32=True),
          "flux": Field((3, 4), "int32", 2, nodal=(False, True))}
CELLS = np.arange(12, dtype="int32").reshape(3, 4)
VALUES = {"f": np.arange(1440, dtype="int32").reshape(2, 3, 4, 5, 6, 2), "psi": CELLS - 2j * CELLS,
          "wet": CELLS % 3 == 0, "t": np.float32(CELLS / 10), "flux": CELLS}


def write_in_python(sim):
    f = np.asfortranarray(VALUES["f"])
    for field, block, start, data in [
            ("f", 0, (0, 0, 0, 0, 0), f[:, :1]), ("f", 1, (0, 1, 0, 0, 0), f[:, 1:]),
            ("psi", 0, (0, 0), VALUES["psi"]), ("t", 0, (0, 0), CELLS / 10),
            ("wet", 0, (0, 0), VALUES["wet"][:2]),
            ("wet", 1, (2, 0), (VALUES["wet"][2:] * np.uint8(255)).view(bool)),
            ("flux", 0, (0, 0), CELLS[:, :3]), ("flux", 1, (0, 2), CELLS[:, 2:])]:
        sim.put(0, field, block, start, data)


@pytest.fixture(scope="module", params=["python", "cpp", "fortran"])
def run(request, shared_pool):
    """Python declares each run, so that a program which declares it otherwise gets a conflict."""
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open("waves", request.param, fields=FIELDS, attributes=OF_RUN)
        if request.param == "python":
            write_in_python(sim)
        else:
            run_program(BUILD / f"bin/waves_in_{request.param}", shared_pool.file)
    return tidepool.results(shared_pool.store).run("waves", request.param)


def test_the_reader(run):
    step = run.wait(0, timeout=60)
    assert run.attributes == OF_RUN
    for name, values in VALUES.items():
        assert_array_equal(step[name][...], values, strict=True)
    assert (step["f"].axes, list(step["f"].coordinates()["energy"])) == (AXES, [2, 6, 10])
    figures = step.analysis
    assert (figures["f"]["count"], figures["flux"]["count"], figures["wet"]["max"]) == (1440, 12, 1)
    assert figures["psi"]["magnitude"]["max"] == pytest.approx(abs(VALUES["psi"]).max())


@pytest.mark.parametrize("run", ["python"], indirect=True)
def test_xarray_and_the_exports(run, shared_pool, tmp_path):
    run.wait(0, timeout=60)
    for kind in "zarr", "netcdf", "vtk":
        run_tidepool("export", shared_pool.store, "waves", "--run", run.run, "--to", 0,
                     f"--{kind}", tmp_path / kind)
    with pytest.warns(tidepool.LeftOutWarning):
        direct = xarray.open_dataset(shared_pool.store / "waves" / run.run, engine="tidepool")
    netcdf = xarray.load_dataset(tmp_path / "netcdf")
    netcdf["f"] = xarray.concat([netcdf["f_0"], netcdf["f_1"]], "component").transpose(..., "component")
    netcdf["psi"] = netcdf["psi_real"] + 1j * netcdf["psi_imag"]
    for dataset in direct, xarray.open_zarr(tmp_path / "zarr"), netcdf:
        assert_array_equal(dataset["f"].sel(energy=6, species=6, step=0), VALUES["f"][1, 1])
        for name, values in VALUES.items():
            assert_array_equal(dataset[name][0].values, values, strict=True)
        assert dataset["f"].dims == ("step", *AXES[:3], "y_f", "x_f", "component")
        assert dataset.attrs["species"] == OF_RUN["species"]
    plane = read_series(tmp_path / "vtk/waves.pvd")[0]
    assert_array_equal(values_of(plane, "psi")[0] @ [1, 1j], VALUES["psi"])
    assert_array_equal(values_of(plane, "wet")[0], VALUES["wet"])
    assert plane.GetFieldData().GetAbstractArray("species").GetValue(1) == "ion"
    vectors = values_of(read_series(tmp_path / "vtk/waves-f.pvd")[0], "f[1,2]")
    assert_array_equal(vectors[..., :2], VALUES["f"][1, 2])
