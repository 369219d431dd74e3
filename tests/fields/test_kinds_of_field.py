"""Integer, vector and static fields, axes and attributes, on a real pool."""

import io
import json

import numpy as np
import pytest
import xarray
from numpy.testing import assert_allclose, assert_array_equal

import tidepool
from support.build import run_tidepool
from support.exports import read_series, values_of
from support.declared_runs import datasets, write
from support.layout import RunPaths
from support.writing import noise, save
from tidepool import Field

pytestmark = pytest.mark.filterwarnings("ignore:.* is still open")

INTEGERS = [f"{sign}int{bits}" for sign in ("", "u") for bits in (8, 16, 32, 64)]


@pytest.mark.parametrize("encode", ["helper", "rank"])
def test_every_integer_type_is_exact(shared_pool, tmp_path, encode):
    shape, name = (9, 200, 210), f"integers-{encode}"
    arrays = {dtype: np.random.default_rng(1).integers(np.iinfo(dtype).min, np.iinfo(dtype).max, shape, dtype,
                                                       endpoint=True) for dtype in INTEGERS}
    fields = {dtype: Field(shape, dtype, 27 if dtype[0] == "u" else 1) for dtype in INTEGERS}
    step = write(shared_pool, name, fields, [arrays], encode=encode)[0]
    run_tidepool("export", shared_pool.store, name, "--vtk", tmp_path / "vtk")
    image = read_series(tmp_path / f"vtk/{name}.pvd")[0]
    direct, exported = datasets(shared_pool, name, tmp_path / "zarr")
    for dtype, values in arrays.items():
        for read in step[dtype][...], direct[dtype][0], exported[dtype][0], values_of(image, dtype):
            assert_array_equal(np.asarray(read), values, strict=True)
        assert_array_equal(step[dtype][::2, 5, ::-3], values[::2, 5, ::-3])
        assert step.analysis[dtype]["variance"] == pytest.approx(values.astype(float).var())


def test_integers_that_a_step_lacks_never_read_as_numbers(shared_pool, tmp_path):
    values = np.int16([3, 0, 5])
    fields = {"bare": Field((3,), "int16", 1, every=2),
              "filled": Field((4,), "int16", 1, every=2, fill_value=-9, holes=True),
              "always": Field((3,), "int16", 1)}
    run = write(shared_pool, "gaps", fields, [dict.fromkeys(fields, values), {"always": values}])
    assert list(run[0]["filled"][...]) == [3, 0, 5, -9]
    for dataset in datasets(shared_pool, "gaps", tmp_path):
        assert_array_equal(dataset["bare"], [values, [np.nan] * 3])
        assert_array_equal(dataset["filled"], [[*values, np.nan], [np.nan] * 4])
        assert dataset["always"].dtype == "int16"


@pytest.mark.parametrize("bound", ["abs_error", "rel_error", "pointwise_error"])
def test_each_component_keeps_the_bound(shared_pool, bound):
    values = np.moveaxis(noise((5, 20, 60, 70), "float64"), 0, -1) * [1, 2, 3, 4, 5]
    fields = {"q": Field((20, 60, 70), "float64", 27, components=5, **{bound: 1e-3})}
    step = write(shared_pool, bound, fields, [{"q": values}])[0]
    scale = {"abs_error": 1, "rel_error": np.ptp(values), "pointwise_error": abs(values)}[bound]
    assert np.all(abs(step["q"][...] - values) <= 1e-3 * scale)
    assert step["q"].stored_bytes < values.nbytes / 2
    assert_allclose([part["mean"] for part in step.analysis["q"]["components"]], values.mean((0, 1, 2)))


def test_analyses_see_integers_and_magnitudes(shared_pool):
    labels = np.zeros((8, 300, 300), "uint8")
    labels[1:3, 10:20, 10:20], labels[5, 100, 100:104], labels[7] = 9, 5, 255
    flow = np.where(labels[..., None] == 9, np.float32([-3, -4]), np.float32(0))
    common = {"pictures": True, "features_above": 4.5, "axes": ("x", "y", "z/m")}
    fields = {"labels": Field(labels.shape, "uint8", 1, fill_value=255, **common),
              "flow": Field(labels.shape, "float32", 27, lossless=True, components=2, **common)}
    step = write(shared_pool, "analysed", fields, [{"labels": labels, "flow": flow}])[0]
    found = {name: [step.analysis[name]["features"][key] for key in ("count", "mass")] for name in fields}
    assert found == {"labels": [2, 1820], "flow": [1, 1000]}
    preview = np.load(io.BytesIO(step["labels"].attachments["preview.npy"]))
    assert np.isnan(preview[7]).all() and np.isfinite(preview[:7]).all()
    along_x, = (image for image in step.analysis["labels"]["pictures"]["images"]
                if image["name"] == "projection-x.png")
    assert along_x["range"] == pytest.approx([0, 18 / 7])
    slices = [image for image in step.analysis["flow"]["pictures"]["images"] if image["kind"] == "slice"]
    assert [(image["axis"], image["index"]) for image in slices] == [("x", 4), ("y", 150), ("z/m", 150)]
    assert step["flow"].attachments["slice-x.png"].startswith(b"\x89PNG")


def test_vtk_puts_axes_where_their_names_say(shared_pool, tmp_path):
    large, flat = noise((130, 140, 170, 3)), noise((4, 5, 2))
    fields = {"u": Field(large.shape[:3], "float32", 1, lossless=True, components=3, axes=("x", "y", "z"),
                         origin=(1, 2, 3), spacing=(4, 5, 6)),
              "w": Field((4, 5), "float32", 1, lossless=True, components=2, axes=("X", "z_face"))}
    write(shared_pool, "xyz", fields, [{"u": large, "w": flat}])
    run_tidepool("export", shared_pool.store, "xyz", "--vtk", tmp_path / "vtk")
    image = read_series(tmp_path / "vtk/xyz.pvd")[0]
    assert (image.GetOrigin(), image.GetSpacing()) == ((1, 2, 3), (4, 5, 6))
    assert_array_equal(values_of(image, "u"), large.transpose(2, 1, 0, 3))
    plane = values_of(read_series(tmp_path / "vtk/xyz-w.pvd")[0], "w")
    assert_array_equal(plane[:, 0], np.insert(flat, 1, 0, axis=2).transpose(1, 0, 2))
    for dataset in datasets(shared_pool, "xyz", tmp_path / "zarr"):
        assert dataset["u"].dims == ("step", "x", "y", "z", "component_u")
        assert_array_equal(dataset["u"].sel(step=0, x=5, z=9), large[1, :, 1])


def test_a_static_field_outlives_old_steps_but_not_its_run(shared_pool):
    depth, ones = noise((30, 40)), np.ones((30, 40), "float32")
    fields = {"depth": Field(depth.shape, "float32", 9, lossless=True, static=True, pictures=True),
              "u": Field(depth.shape, "float32", 1, lossless=True, every=2)}
    steps = [{"depth": depth, "u": ones}, {}, {"u": ones}, {}, {"u": ones}]
    run = write(shared_pool, "sea", fields, steps)
    assert [list(run[step]) for step in (1, 2)] == [["depth"], ["depth", "u"]]
    assert "Kept step 0" in run_tidepool("rm", shared_pool.store, "sea", "--before", 3).stdout
    run = tidepool.results(shared_pool.store)["sea"]
    assert run.steps() == [0, 3, 4]
    assert_array_equal(run[4]["depth"][...], depth)
    assert run[4]["depth"].attachments["slice-z.png"] == run[0]["depth"].attachments["slice-z.png"]
    run_tidepool("close", shared_pool.dir, "sea")
    assert "Deleted 3 steps" in run_tidepool("rm", shared_pool.store, "sea", "--all").stdout
    assert not RunPaths(shared_pool.store, "sea", "0").step_files()


def test_each_run_of_a_timeline_has_its_own_static_fields(shared_pool, tmp_path):
    fields = {"x": Field((3,), "float32", 1, lossless=True, static=True, units="km"),
              "mask": Field((3,), "uint8", 1, static=True), "u": Field((3,), "int8", 1, features_above=0)}

    def restart(number, coordinates):
        u = np.int8([0, 1, 1])
        first = {"x": np.float32(coordinates), "mask": np.uint8([number] * 3), "u": u}
        return write(shared_pool, "restarted", fields, [first, {"u": u}], f"run{number}", 2 * number)

    region, = restart(0, [0, 1, 5])[1].analysis["u"]["features"]["regions"]
    assert region == {"cells": 2, "mean_index": [1.5], "bounding_box": {"start": [1], "stop": [3]}}
    restart(1, [0, 1, 5])
    for dataset in datasets(shared_pool, "restarted", tmp_path / "both", timeline=True):
        assert_array_equal(dataset["mask"].sel(x=5), [0, 0, 1, 1])
        assert dataset["x"].attrs == {"units": "km"}
    run_tidepool("export", shared_pool.store, "restarted", "--field", "u", "--from", 3,
                 "--zarr", tmp_path / "u")
    assert list(xarray.open_zarr(tmp_path / "u")["x"]) == [0, 1, 5]
    restart(2, [0, 1, 6])
    with pytest.raises(ValueError, match="run2 changes the coordinates of 'x'"):
        xarray.open_dataset(shared_pool.store / "restarted", engine="tidepool", timeline=True)


def test_a_run_with_no_step_yet_opens_and_is_salvaged(shared_pool, tmp_path):
    values = np.arange(12, dtype="int16").reshape(2, 3, 2)
    sim = tidepool.connect(shared_pool.file).open("unfinished", "0", attributes={"n": [1, 2]}, fields={
        "x": Field((3,), "int64", 1, static=True), "u": Field((2, 3), "int16", 1, components=2)})
    save(sim, 0, "u", 0, (0, 0), values)
    dataset = xarray.open_dataset(shared_pool.store / "unfinished", engine="tidepool")
    assert (dataset["u"].shape, "x" in dataset.variables) == ((0, 2, 3, 2), False)
    run_tidepool("close", shared_pool.dir, "unfinished")
    run_tidepool("salvage", shared_pool.dir, "unfinished", tmp_path)
    assert_array_equal(np.load(tmp_path / "step-0/u/block-0.npy"), values, strict=True)
    shown = json.loads(run_tidepool("show", shared_pool.store, "unfinished", "--json").stdout)
    assert (shown["attributes"], shown["fields"]["u"]["stretched"]) == ({"n": [1, 2]}, [False, True])


@pytest.mark.parametrize("options, cause", [
    ({"abs_error": 0.5}, "always lossless"), ({"components": 2**32 + 3}, "limit is 64"),
    ({"fill_value": 2**53 + 1}, "must be an integer from"), ({"axes": "x"}, "lists of names"),
    ({"axes": ["x", "y"]}, "2 entries"), ({"attributes": {"a": None}}, "must be text"),
    ({"attributes": {"a": [[1], [2]]}}, "must be text"), ({"attributes": {"a": 2**63}}, "must be an integer"),
    ({"attributes": {"a": "x" * 2**22}}, "limit is 4194304"),
    ({"attributes": dict.fromkeys(map(str, range(32769)), 0)}, "limit is 32768"),
    ({"attributes": {"a": range(600000)}}, "too many")])
def test_bad_declarations(shared_pool, options, cause):
    with pytest.raises(tidepool.Invalid, match=cause):
        tidepool.connect(shared_pool.file).open("bad", fields={"u": Field((2,), "int64", 1, **options)})


def test_bad_blocks(shared_pool):
    sim = tidepool.connect(shared_pool.file).open("strict", fields={
        "u": Field((2,), "int32", 1, components=3), "s": Field((2,), "int32", 1, static=True)})
    for step, field, data, cause in [
            (0, "u", np.zeros((3, 2), "int32"), "then 3 components"),
            (0, "u", np.zeros((2, 3), "uint32"), "is int32 x 3, but the block is uint32 x 3"),
            (0, "s", np.ma.masked_all(2, "int32"), "no fill value"),
            (1, "s", np.zeros(2, "int32"), "static: send it in step 0 alone")]:
        with pytest.raises(tidepool.InvalidBlock, match=cause):
            sim.put(step, field, 0, (0,), data)


def test_a_repeated_vector_is_not_taken_for_a_contiguous_array(shared_pool):
    arrays = {"cells": np.broadcast_to(np.int8([1, 2]), (3, 2)),
              "components": np.broadcast_to(np.int8([[1], [2], [3]]), (3, 2))}
    step = write(shared_pool, "repeated", {name: Field((3,), "int8", 1, components=2) for name in arrays},
                 [arrays])[0]
    for name, values in arrays.items():
        assert_array_equal(step[name][...], values)
