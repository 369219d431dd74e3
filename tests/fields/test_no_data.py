"""Statistics, analyses and exports leave out every mark of a cell without data, and no other cell."""

import netCDF4
import numpy as np
import pytest
import xarray
from numpy.testing import assert_array_equal

import tidepool
from support import whole_steps
from support.build import run_program, run_tidepool
from support.writing import published

simulation = whole_steps.simulation
TWIN = float(np.float32(1e20))
NETCDF_INT64 = netCDF4.default_fillvals["i8"]


def marked(number, **options):
    return {"attributes": {"missing_value": number}, **options}


# The type, the cells without data, and the field's options. The other cells are 280 and 284.
CASES = {
    "float32": ("float32", [1e20, 1e20], marked(1e20)),
    "twin": ("float64", [1e20, TWIN], marked(1e20)),
    "twin-of-fill": ("float64", [1e20, TWIN], {"fill_value": 1e20}),
    "both": ("float64", [-9, TWIN], marked(1e20, fill_value=-9)),
    "nan-fill": ("float32", [-9, -9], marked(-9, fill_value=np.nan)),
    "narrowed": ("float64", [1e20, TWIN], marked(1e20, as_float32=True)),
    "between": ("int16", [281, 281], marked(281)),
    "wide": ("int64", [NETCDF_INT64] * 2, marked(NETCDF_INT64))}


def write_blocks(client, name, values, options):
    field = tidepool.Field(values.shape, values.dtype, 2, lossless=True, **options)
    sim = client.open(name, fields={"t": field})
    for block in 0, 1:
        sim.put(0, "t", block, (2 * block,), values[2 * block:2 * block + 2])


def write_whole(client, name, values, options, knowing=(0, 1)):
    for writer in 0, 1:
        own = {key: value for key, value in options.items() if key != "attributes" or writer in knowing}
        with client.open(name, writer=writer, writers=2).step(0) as step:
            step.put("t", values[2 * writer:2 * writer + 2], (2 * writer,), (4,), **own)


def write_with_one_knowing(client, name, values, options):
    write_whole(client, name, values, options, (0, 1) if "as_float32" in options else (0,))


@pytest.mark.parametrize("write, encode", [
    (write_blocks, "rank"), (write_blocks, "helper"), (write_whole, "rank"),
    (write_with_one_knowing, "rank")])
@pytest.mark.parametrize("case", CASES)
def test_statistics_and_features_leave_out_every_mark(shared_pool, write, encode, case):
    dtype, marks, options = CASES[case]
    name, values = f"{write.__name__}-{encode}-{case}", np.array([280, marks[0], marks[1], 284], dtype)
    with tidepool.connect(shared_pool.file, encode=encode) as client:
        write(client, name, values, {**options, "features_above": -1e19, "pictures": True})
    field = published(shared_pool, name, 0)["t"]
    figures = field.analysis
    assert [figures[key] for key in ("count", "min", "mean", "max", "fill_count")] == [2, 280, 282, 284, 2]
    assert len(figures["features"]["regions"]) == 2 and figures["pictures"]["status"] == "ok"
    assert_array_equal(field[...], values.astype(field.dtype))
    assert list(field.mask(field[...])) == [False, True, True, False]


def test_statistics_of_scalars_columns_components_and_nodes_leave_out_no_data(simulation):
    def fill(step):
        step.put("scalar", 1e20, **marked(1e20))
        step.append("rows", {"x": np.array([1, TWIN])}, attributes={"x": {"missing_value": 1e20}})
        step.put("vector", np.array([[3, 4], [1, TWIN]]), components=2, **marked(1e20))
        step.put("complex", np.array([1e20 + 1e20j, 1e20 + 1j]), **marked(1e20))
        for start, values in enumerate([[1, TWIN], [TWIN, 3]]):
            step.put("nodes", np.array(values), (start,), (3,), nodal=True, holes=True,
                     **(marked(1e20) if start else {}))

    simulation.write([0], fill)
    figures = tidepool.results(simulation.path.parent)[simulation.path.name][0].analysis
    assert (figures["scalar"]["count"], figures["rows/x"]["max"]) == (0, 1)
    assert (figures["vector"]["magnitude"]["max"], figures["complex"]["magnitude"]["count"]) == (5, 1)
    assert [figures["nodes"][key] for key in ("count", "mean", "fill_count")] == [2, 2, 1]


def test_cells_are_data_again_once_another_writer_has_changed_the_mark(shared_pool):
    with tidepool.connect(shared_pool.file) as client:
        sims = [client.open("changed-mark", writer=writer, writers=2) for writer in (0, 1)]
        for number in 0, 1:
            for writer, sim in enumerate(sims):
                with sim.step(number) as step:
                    step.put("t", np.array([-1.0, -2, 5]), (3 * writer,), (6,),
                             **(marked(-1 - number) if writer == number else {}))
    for number, mean in enumerate([1.5, 2]):
        assert published(shared_pool, "changed-mark", number).analysis["t"]["mean"] == mean


def test_xarray_and_exports_mask_a_twin_that_the_field_keeps(simulation):
    def fill(step):
        step.put("filled", np.array([1, TWIN, 1e20]), fill_value=1e20)
        step.put("missing", np.array([1, TWIN, 1e20]), **marked(1e20))

    simulation.write([0], fill)
    for dataset in (xarray.open_dataset(simulation.path, engine="tidepool"),
                    xarray.open_zarr(simulation.export("zarr")),
                    xarray.load_dataset(simulation.export("netcdf"))):
        assert_array_equal([dataset.filled[0], dataset.missing[0]], [[1, np.nan, np.nan]] * 2)
    assert xarray.open_dataset(simulation.path, engine="tidepool", mask_and_scale=False).filled[0, 1] == TWIN


def default_cells(kinds):
    return {kind: np.array([1, netCDF4.default_fillvals[kind]], kind) for kind in kinds}


def assert_netcdf_shows(path, arrays):
    with netCDF4.Dataset(path) as data:
        for name, values in arrays.items():
            assert data[name][0].tolist() == values.tolist() and data[name].dtype.kind in "iu", name
    assert " _" not in run_program("ncdump", "-v", ",".join(arrays), path).stdout.split("data:")[1]


def test_no_netcdf_export_lets_a_default_fill_value_hide_a_cell(simulation):
    sent = default_cells(["i1", "u1", "i2", "u2", "i4", "u4"])
    near = {f"near_{kind}": np.array([np.iinfo(kind).min, np.iinfo(kind).max], kind)
            for kind in ("i2", "i8", "u8")}
    simulation.write([0], lambda step: [step.put(name, values) for name, values in (sent | near).items()])
    path = simulation.export("netcdf")
    assert_netcdf_shows(path, sent | near)
    exported = xarray.load_dataset(path)
    assert all(exported[name].dtype == values.dtype for name, values in near.items())
    assert (exported.u2.dtype, exported.u2.declared_type) == (np.int32, "uint16")
    for name, values in sent.items():
        shown = run_program("cdo", "-s", "outputf,%.0f", "-setmisstoc,7", f"-selname,{name}", path).stdout
        assert list(map(int, shown.split())) == values.tolist()


@pytest.mark.parametrize("kind", ["i8", "u8"])
def test_one_that_would_hide_a_cell_of_64_bits_is_refused(simulation, shared_pool, tmp_path, kind):
    values = default_cells([kind])[kind]
    simulation.write([0], lambda step: step.put("id", values))
    refused = run_tidepool("export", shared_pool.store, simulation.name, "--netcdf", tmp_path / "out",
                           check=False)
    assert refused.returncode and str(values[1]) in refused.stderr and not (tmp_path / "out").exists()


def test_zarr_hides_none_from_netcdf_and_keeps_its_types_for_xarray(simulation):
    sent = default_cells(["i1", "u1", "i2", "u2", "i4", "u4", "i8", "u8"])
    simulation.write([0], lambda step: [step.put(name, values) for name, values in sent.items()])
    path = simulation.export("zarr")
    assert_netcdf_shows(f"file://{path}#mode=zarr,file", sent)
    for name, values in sent.items():
        assert_array_equal(xarray.open_zarr(path)[name].values[0], values, strict=True)


def test_netcdf_refuses_zarr_in_which_every_number_is_a_cell(simulation):
    values = np.arange(65536, dtype="u2")
    simulation.write([0], lambda step: step.put("all", values))
    path = simulation.export("zarr")
    assert run_program("ncdump", f"file://{path}#mode=zarr,file", check=False).returncode
    assert_array_equal(xarray.open_zarr(path)["all"].values[0], values, strict=True)
    assert_netcdf_shows(simulation.export("netcdf"), {"all": values})
