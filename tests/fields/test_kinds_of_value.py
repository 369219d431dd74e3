"""Bounds and edge cases of many axes, complex values, narrowed doubles and nodal boxes, on a real pool."""

import itertools

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import tidepool
from support.build import run_tidepool
from support.declared_runs import datasets, write
from support.writing import noise, published, save
from tidepool import Field

pytestmark = pytest.mark.filterwarnings("ignore:.* is still open")


@pytest.mark.parametrize("shape, blocks", [((3, 70, 70, 70), 1), ((2, 3, 2, 600, 500), 1),
                                           ((40, 50, 6, 7, 8), 1), ((6, 7, 8, 9), 81)])
def test_many_axes_in_many_chunks(shared_pool, tmp_path, shape, blocks):
    values, name = noise(shape), f"axes-{shape[0]}"
    field = write(shared_pool, name, {"f": Field(shape, "float32", blocks, abs_error=1e-3)},
                  [{"f": values}])[0]["f"]
    whole = field[...]
    assert abs(whole - values).max() <= 1e-3
    for key in np.s_[1], np.s_[::2, 1:, ..., ::3], np.s_[1:, -1, :, 2:5], np.s_[::-1, [2, 0]]:
        assert_array_equal(field[key], whole[key], strict=True)
    run_tidepool("close", shared_pool.dir, name)
    for dataset in datasets(shared_pool, name, tmp_path):
        assert_array_equal(dataset["f"][0], whole)


def test_a_hole_along_a_fourth_axis_is_named(shared_pool):
    with pytest.raises(tidepool.Invalid, match=r"hole at start \(1, 0, 0, 0\), shape \(1, 2, 2, 2\)"):
        with tidepool.connect(shared_pool.file) as client:
            sim = client.open("holed", fields={"f": Field((3, 2, 2, 2), "int8", 2)})
            for block in 0, 1:
                sim.put(0, "f", block, (2 * block, 0, 0, 0), np.ones((1, 2, 2, 2), "int8"))


@pytest.mark.parametrize("bound", ["abs_error", "rel_error", "pointwise_error"])
def test_the_error_of_a_complex_value_is_its_distance(shared_pool, bound):
    parts = noise((2, 3, 50, 60), "float64")
    values = np.moveaxis(parts[0] + 1j * parts[1], 0, -1)
    fields = {"e": Field((50, 60), complex, 9, components=3, **{bound: 1e-3})}
    field = write(shared_pool, f"complex-{bound}", fields, [{"e": values}])[0]["e"]
    scale = {"abs_error": 1, "rel_error": np.ptp(parts), "pointwise_error": abs(values)}[bound]
    assert 2e-4 < np.max(abs(field[...] - values) / scale) <= 1e-3
    assert_array_equal(field[::2, :, 1:], field[...][::2, :, 1:])


@pytest.mark.parametrize("encode", ["helper", "rank"])
def test_rounding_to_float32_counts_towards_the_bound(shared_pool, encode):
    """A float32 near 1,000 is up to 3e-5 from its double."""
    values = np.asfortranarray(1000 + noise((400, 400), "float64") / 100)
    bounds = {"tight": {"abs_error": 4e-5}, "near": {"abs_error": 3e-4}, "share": {"pointwise_error": 3e-7}}
    fields = {name: Field(values.shape, "float64", 1, as_float32=True, **bounds[name]) for name in bounds}
    step = write(shared_pool, f"narrow-{encode}", fields, [dict.fromkeys(fields, values)], encode=encode)[0]
    for name, bound in {"tight": 4e-5, "near": 3e-4, "share": 3e-7 * values}.items():
        assert step[name].dtype == "float32" and np.all(abs(step[name][...] - values) <= bound)
    assert step["near"].stored_bytes < step["tight"].stored_bytes


def test_narrowing_keeps_marks_and_refuses_what_does_not_fit(shared_pool):
    sim = tidepool.connect(shared_pool.file).open("marks", fields={
        "t": Field((4,), "float64", 1, abs_error=0.01, fill_value=-9999, as_float32=True),
        "u": Field((4,), "float64", 1, abs_error=0.01, fill_value=1e20, as_float32=True),
        "v": Field((4,), "complex128", 1, lossless=True, as_float32=True)})
    for call, (field, value) in itertools.product([sim.put, sim.send], [("t", 1e9 + 1), ("v", 1e39j)]):
        with pytest.raises(tidepool.InvalidBlock, match="float32 cannot hold"):
            call(0, field, 0, (0,), np.full(4, value))
    save(sim, 0, "t", 0, (0,), np.array([-9999, -9999.0001, np.nan, np.inf]))
    save(sim, 0, "u", 0, (0,), np.array([1e20, np.float32(1e20), 1, 2]))
    save(sim, 0, "v", 0, (0,), np.full(4, 0.1j))
    step = published(shared_pool, "marks", 0)
    assert [step.analysis["t"][f"{kind}count"] for kind in ("", "fill_", "nan_", "inf_")] == [1] * 4
    assert step.analysis["u"]["fill_count"] == 2
    assert_array_equal(step["v"][...], np.full(4, 0.1j, "complex64"), strict=True)


def test_the_later_box_owns_a_shared_face_and_one_beside_a_hole_is_kept(shared_pool):
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open("nodes", fields={
            "full": Field((5, 5), "int8", 4, nodal=True),
            "part": Field((5, 6), "int8", 4, nodal=True, holes=True, fill_value=-1)})
        for name in "full", "part":
            for block, start in enumerate([(2, 2), (2, 0), (0, 2), (0, 0)]):
                sim.put(0, name, block, start, np.full((3, 3), block, "int8"))
    step = published(shared_pool, "nodes", 0)
    expected = np.repeat(np.repeat([[3, 2, -1], [1, 0, -1]], [2, 3], 0), [2, 3, 1], 1)
    assert_array_equal(step["part"][...], expected)
    assert_array_equal(step["full"][...], expected[:, :5])
    assert step.analysis["full"]["count"] == 25


def test_what_a_step_lacks_of_booleans_and_complex_values_is_nan(shared_pool, tmp_path):
    fields = {"wet": Field((2,), bool, 1, every=2), "n": Field((1,), "int8", 1),
              "z": Field((2,), "complex64", 1, lossless=True, every=2, fill_value=-9)}
    first = {"wet": np.array([True, False]), "z": np.ma.masked_equal(np.complex64([1j, 5]), 5)}
    write(shared_pool, "lacking", fields, [first | {"n": np.int8([1])}, {"n": np.int8([1])}])
    for dataset in datasets(shared_pool, "lacking", tmp_path):
        assert_array_equal(dataset["wet"], [[1, 0], [np.nan] * 2])
        assert_array_equal(dataset["z"].fillna(7), [[1j, 7], [7, 7]])


@pytest.mark.parametrize("shape, dtype, options, cause", [
    ((2,) * 6, "int8", {}, "1 to 5"), ((2**31, 1, 1, 1), "int8", {}, "only its last three axes"),
    ((2,) * 4, "int8", {"pictures": True}, "more than three axes"),
    ((2,) * 4, "int8", {"nodal": (True,) * 4}, "last three axes"),
    ((2,), "float32", {"lossless": True, "as_float32": True}, "is for float64"),
    ((2,), "float64", {"rel_error": 0.1, "as_float32": True}, "cannot go with rel_error"),
    ((2,), bool, {"fill_value": 0}, "cannot have a fill value"), ((2,), bool, {"abs_error": 1}, "lossless"),
    ((2,), complex, {"lossless": True, "components": 33}, "from 1 to 32"),
    ((2,), bool, {"attributes": {"coordinates": ["a", "b"]}}, "must be one text"),
    ((2,), bool, {"attributes": {"a": ["b", 1]}}, "a list of either")])
def test_bad_declarations(shared_pool, shape, dtype, options, cause):
    with pytest.raises(tidepool.Invalid, match=cause):
        tidepool.connect(shared_pool.file).open("bad", fields={"u": Field(shape, dtype, 1, **options)})
