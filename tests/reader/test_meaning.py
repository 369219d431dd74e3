"""The formats' own readers find each cell in its place, see which have no data, and learn of the error."""

import json
import subprocess

import numpy as np
import pytest
import xarray
import zarr
from numpy.testing import assert_allclose, assert_array_equal
from vtkmodules.vtkCommonCore import vtkPoints
from vtkmodules.vtkCommonDataModel import vtkPolyData
from vtkmodules.vtkFiltersCore import vtkProbeFilter

import tidepool
from reader.exporting import both, export
from support.build import run_tidepool
from support.exports import read_series, values_of
from support.writing import noise, save
from tidepool import Field

NAN = np.nan


def vtk_of(simulation, folder):
    export(simulation, folder, kind="--vtk")
    return read_series(folder / f"{simulation.name}.pvd")[0]


def probe(grid, name, point):
    points, where, prober = vtkPoints(), vtkPolyData(), vtkProbeFilter()
    points.InsertNextPoint(*point)
    where.SetPoints(points)
    prober.SetInputData(where)
    prober.SetSourceData(grid)
    prober.Update()
    return prober.GetOutput().GetPointData().GetArray(name).GetValue(0)


def with_coordinates(axes, values, **options):
    """The fields and the first step of a run in which `T` lies on these axes."""
    fields = {name: Field(axis.shape, "float64", 1, lossless=True, static=True, **options)
              for name, axis in axes.items()}
    fields["T"] = Field(values.shape, values.dtype.name, 1, lossless=True, axes=tuple(axes))
    return fields, [{**axes, "T": values}]


@pytest.mark.parametrize("order", ["falling", "rolled", "shuffled"])
def test_vtk_finds_cells_on_axes_that_do_not_rise(write, tmp_path, order):
    rearranged = {"falling": np.flip, "rolled": lambda axis: np.roll(axis, 3),
                  "shuffled": np.random.default_rng(1).permutation}[order]
    rising = {"lev": np.array([250.0, 500, 700, 850, 1000]), "lat": np.linspace(-80, 80, 17),
              "lon": np.arange(0, 360, 20.0)}

    def temperature(lev, lat, lon):
        return lev[:, None, None] / 10 + lat[:, None] + 1000 * lon

    axes = {name: rearranged(axis) for name, axis in rising.items()}
    grid = vtk_of(write(order, *with_coordinates(axes, temperature(**axes))), tmp_path)
    assert probe(grid, "T", (110, 35, 775)) == pytest.approx(110_112.5)
    assert_array_equal(values_of(grid, "T"), temperature(**rising))


@pytest.mark.parametrize("axes", [("z", "y", "x"), ("x", "y", "z")])
def test_vtk_turns_axes_of_negative_spacing_in_a_field_of_several_pieces(write, tmp_path, axes):
    values = noise((130, 140, 170, 3))
    field = Field(values.shape[:3], "float32", 1, lossless=True, components=3, axes=axes,
                  origin=(1, 2, 3), spacing=(-4, 5, -6))
    image = vtk_of(write("turned-" + axes[0], {"u": field}, [{"u": values}]), tmp_path)
    to_vtk = [axes.index(axis) for axis in "zyx"]
    assert image.GetOrigin()[::-1] == tuple((1 - 4 * 129, 2, 3 - 6 * 169)[axis] for axis in to_vtk)
    assert image.GetSpacing()[::-1] == tuple((4, 5, 6)[axis] for axis in to_vtk)
    assert_array_equal(values_of(image, "u"), values[::-1, :, ::-1].transpose(*to_vtk, 3))


@pytest.mark.parametrize("gap", [NAN, 1e20])
def test_vtk_refuses_a_cell_without_a_coordinate(write, tmp_path, gap):
    run = with_coordinates({"x": np.array([0, gap, 2])}, np.ones(3), fill_value=1e20)
    done = export(write(f"gap-{gap:.0f}", *run), tmp_path / "out", kind="--vtk", check=False)
    assert done.returncode == 1 and "'x' has no coordinate for cell 1" in done.stderr
    assert not any(tmp_path.iterdir())


def test_every_kind_of_cell_without_data_is_nan_to_vtk_and_xarray(write, tmp_path):
    def field(dtype, **options):
        return Field((4,), dtype, 1, lossless=True, **options)

    def missing(value):
        return {"missing_value": value}

    cases = {
        "filled": (field("float32", fill_value=1e20), [1, 1e20, NAN, np.inf], [1, NAN, NAN, np.inf]),
        "infinite": (field("float64", fill_value=-np.inf), [1, -np.inf, 3, np.inf], [1, NAN, 3, np.inf]),
        "missing": (field("float32", attributes=missing(-999.9)), [1, -999.9, 3, 4], [1, NAN, 3, 4]),
        "both": (field("int16", fill_value=-1, attributes=missing(7)), [1, -1, 7, 4], [1, NAN, NAN, 4]),
        "hole": (field("int32", fill_value=0, holes=True), [2**30 + 1, 0], [2**30 + 1, NAN, NAN, NAN]),
        "vector": (field("uint8", fill_value=255, components=3), [[1, 255, 3]] * 4, [[1, NAN, 3]] * 4)}
    fields = {name: case[0] for name, case in cases.items()}
    sent = {name: np.array(values, spec.dtype) for name, (spec, values, _) in cases.items()}
    path = write("marked", fields, [sent])
    image = vtk_of(path, tmp_path / "vtk")
    with pytest.warns(xarray.SerializationWarning, match="multiple fill values"):
        direct, exported = both(path, tmp_path / "zarr")
    for name, (_, _, wanted) in cases.items():
        for read in values_of(image, name)[0, 0], direct[name][0], exported[name][0]:
            assert_array_equal(read, wanted, name)
    assert image.GetPointData().GetArray("both").GetRange() == (1, 4)


def test_vtk_rounds_no_integer_to_mask_it(write, tmp_path):
    values = np.int64([2**53 + 1, 9])
    path = write("wide", {"n": Field((2,), "int64", 1, fill_value=9)}, [{"n": values}])
    assert "cells without data are 9, not NaN" in export(path, tmp_path, kind="--vtk").stderr
    image = read_series(tmp_path / "wide.pvd")[0]
    assert values_of(image, "n").ravel().tolist() == values.tolist()
    assert image.GetFieldData().GetArray("n.declared_fill_value").GetValue(0) == 9


@pytest.mark.parametrize("encode", ["rank", "helper"])
@pytest.mark.parametrize("declared, held", [
    (1e20, float(np.float32(1e20))), (float(np.float32(1e20)), 1e20), (9.969209968386869e36, 9.96921e36),
    (-999.9, float(np.float32(-999.9)))])
def test_a_fill_value_in_the_other_precision_is_no_data(shared_pool, encode, declared, held):
    values = np.linspace(0, 30, 300_000)  # The first of its three chunks has no land.
    values[150_000::4] = held
    values[-1] = declared
    land, sent, name = np.isin(values, (held, declared)), values.copy(), f"twin-{encode}-{declared}"
    fields = {"sst": Field(values.shape, "float64", 1, rel_error=1e-3, fill_value=declared),
              "exact": Field(values.shape, "float64", 1, lossless=True,
                             attributes={"missing_value": declared})}
    with tidepool.connect(shared_pool.file, encode=encode) as client:
        sim = client.open(name, "0", fields=fields)
        for field in fields:
            save(sim, 0, field, 0, (0,), sent)
    step = tidepool.results(shared_pool.store)[name].wait(0, timeout=60)
    assert_allclose(step["sst"][...], np.where(land, declared, values), rtol=0, atol=0.03)
    assert_array_equal(step["exact"][...], values)
    for field in step.values():
        assert_array_equal(field.mask(field[...]), land)
        assert field.analysis["fill_count"] == land.sum() and field.analysis["max"] < 30
    assert_array_equal(sent, values)


def test_a_lossless_field_keeps_the_fill_value_s_other_precision(write):
    held = float(np.float32(1e20))
    fields = {"u": Field((1,), "float64", 1, lossless=True, fill_value=1e20)}
    path = write("kept-twin", fields, [{"u": np.array([held])}])
    assert tidepool.results(path.parent)["kept-twin"][0]["u"][0] == held


def test_values_that_are_only_near_the_fill_value_are_data(write):
    near = {-999.0: -999.00001, 0.0: 1e-60, 1e-60: 0.0, 1e300: np.inf, 1e20: np.nextafter(1e20, 0),
            999999999.0: 1e9, -99999999.0: -1e8, -999.99999: -1000.0}
    fields = {str(fill): Field((1,), "float64", 1, lossless=True, fill_value=fill) for fill in near}
    path = write("near", fields, [{str(fill): np.array([value]) for fill, value in near.items()}])
    step = tidepool.results(path.parent)["near"][0]
    assert {fill: step[str(fill)][0] for fill in near} == near


def test_lossy_fields_state_their_error(write, tmp_path):
    for first, error in enumerate([0.5, 0.25]):
        bounds = {"abs": {"abs_error": error}, "rel": {"rel_error": 0.125},
                  "point": {"pointwise_error": error}, "exact": {"lossless": True},
                  "copied": {"abs_error": 1, "attributes": {"tidepool_abs_error": 7}}}
        fields = {name: Field((2,), "float32", 1, **bound) for name, bound in bounds.items()}
        path = write("lossy", fields, [dict.fromkeys(fields, np.float32([0, 64 * error]))], str(first), first)
    export(path, tmp_path / "zarr", "--timeline")
    direct = xarray.open_dataset(path, engine="tidepool", timeline=True)
    for dataset in direct, xarray.open_zarr(tmp_path / "zarr"):
        assert {name: dataset[name].attrs for name in fields} == {
            "abs": {"tidepool_abs_error": 0.5}, "point": {"tidepool_pointwise_error": 0.5}, "exact": {},
            "rel": {"tidepool_abs_error": pytest.approx(4), "tidepool_rel_error": 0.125},
            "copied": {"tidepool_abs_error": 1, "tidepool_abs_error_": 7}}
    export(path, tmp_path / "vtk", "--timeline", kind="--vtk")
    notes = [image.GetFieldData() for image in read_series(tmp_path / "vtk/lossy.pvd").values()]
    assert [note.GetArray("rel.tidepool_abs_error").GetValue(0) for note in notes] == pytest.approx([4, 2])
    assert not notes[0].HasArray("exact.tidepool_abs_error")


def test_a_salvaged_block_states_its_error(shared_pool, tmp_path):
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open("half", "0", fields={"u": Field((4,), "float32", 2, rel_error=0.125)})
        save(sim, 0, "u", 0, (0,), np.float32([0, 16]))
    run_tidepool("close", shared_pool.dir, "half")
    run_tidepool("salvage", shared_pool.dir, "half", tmp_path)
    block, = json.loads((tmp_path / "index.json").read_text())["steps"][0]["blocks"]
    assert block["max_error"] == pytest.approx(2)


def test_ncdump_reads_a_zarr_export(write, tmp_path):
    fields = {"u": Field((2, 3), "float32", 1, abs_error=1e-3, units="m/s", origin=(0, 5), spacing=(1, -2)),
              "sea": Field((2, 3), "float64", 1, lossless=True, fill_value=1e20, every=2),
              "rare": Field((2, 3), "float32", 1, lossless=True, every=2),
              "kind": Field((2, 3), "int16", 1, fill_value=-9, every=2, units="m",
                            attributes={"flag_values": [1, -300, 70000], "note": ""}),
              "land": Field((2, 3), "float32", 1, lossless=True, fill_value=1e20, static=True),
              "mask": Field((2, 3), "uint8", 1, static=True)}
    cells = np.arange(6).reshape(2, 3)
    first = {name: cells.astype(field.dtype) for name, field in fields.items()}
    first["sea"][0, 0], first["land"][0, 2], first["kind"][0, 1] = 1e20, 1e20, -9
    steps = [first, {"u": first["u"] + 6}]
    export(write("cdl", fields, steps, labels=lambda step: {"time": step / 2}, attributes={"n": 2**40}),
           tmp_path / "zarr")
    url = f"file://{tmp_path}/zarr#mode=zarr,file"
    subprocess.run(["nccopy", url, tmp_path / "copy.nc"], check=True)
    text = subprocess.check_output(["ncdump", url], text=True)
    head, data = text.split("data:")
    shown = {name.strip(): [float(cell) for cell in row.replace("_", "nan").split(",")]
             for name, row in (entry.split("=") for entry in data.split(";")[:-1])}
    lacking = [NAN] * 6
    wanted = {"u": range(12), "sea": [NAN, 1, 2, 3, 4, 5, *lacking], "rare": [*range(6), *lacking],
              "kind": [0, NAN, 2, 3, 4, 5, *lacking], "mask": range(6), "step": [0, 1], "time": [0, 0.5],
              "x_u": [5, 3, 1], "land": [0, 1, NAN, 3, 4, 5]}
    for name, values in wanted.items():
        assert_allclose(shown[name], values, rtol=0, atol=1e-3, err_msg=name)
    for line in ("float u(step, y, x_u)", "u:tidepool_abs_error = 0.001", ":n = 1099511627776LL",
                 "kind:flag_values = 1LL, -300LL, 70000LL", 'kind:units = "m"'):
        assert line in head


def test_zarr_is_compressed_on_request(store, tmp_path):
    export(store / "jet", tmp_path / "plain")
    assert "netCDF" in export(store / "jet", tmp_path / "packed", "--compress").stderr
    xarray.testing.assert_identical(*(xarray.open_zarr(tmp_path / name) for name in ("packed", "plain")))
    assert zarr.open(str(tmp_path / "packed"), "r")["rho"].compressor.codec_id == "zstd"


@pytest.mark.parametrize("kind", ["lognormal", "negative", "outlier", "plume"])
def test_quantiles_of_a_skewed_field_have_a_small_relative_error(write, kind):
    normal = np.random.default_rng(1).normal(size=600_000)
    values = {"lognormal": np.exp(2 * normal), "negative": -np.exp(5 * normal),
              "outlier": np.append(300 + normal, 1e20), "plume": np.maximum(normal - 1, 0) ** 4}[kind]
    path = write(kind, {"q": Field(values.shape, "float32", 1, rel_error=1e-3)}, [{"q": np.float32(values)}])
    analysis = tidepool.results(path.parent)[kind][0].analysis["q"]
    for share, estimate in analysis["quantiles"].items():
        exact = np.quantile(np.float32(values).astype(float), share)
        assert abs(estimate - exact) <= analysis["quantile_errors"][share] <= abs(exact) / 8
