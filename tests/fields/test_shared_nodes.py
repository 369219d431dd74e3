"""Statistics of nodal fields with holes, whose stored boxes overlap in their faces."""

import itertools

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import tidepool
from support.writing import noise, published


def patches(cuts, axes):
    """Most boxes of a mesh, shuffled. Each layer is shifted, so faces meet only in part."""
    random = np.random.default_rng(1)
    boxes = []
    for spans in itertools.product(itertools.pairwise(cuts), repeat=axes):
        shifts = [0] + [cuts.index(spans[0][0]) % 2] * (axes - 1)
        boxes.append(tuple(slice(low + by, high + by + 1) for (low, high), by in zip(spans, shifts)))
    return [boxes[at] for at in random.permutation(len(boxes))[len(boxes) // 4:]]


def assert_describes(figures, values, error):
    valid = values[np.isfinite(values)].astype(float)
    assert (figures["count"], figures["nan_count"]) == (valid.size, np.isnan(values).sum())
    assert (figures["min"], figures["max"]) == (valid.min(), valid.max())
    assert figures["mean"] == pytest.approx(valid.mean(), abs=error + 1e-6)
    assert figures["variance"] ** 0.5 == pytest.approx(valid.std(), abs=error + 1e-6)
    edges, counts = figures["histogram"]["edges"], figures["histogram"]["counts"]
    assert sum(counts) == valid.size
    if not error:
        assert_array_equal(counts, np.histogram(valid, edges)[0])


def test_a_refined_level_counts_a_shared_node_once(shared_pool):
    with tidepool.connect(shared_pool.file) as client:
        with client.open("two-boxes", writer=0, writers=1).step(0) as step:
            step.put("e", np.array([3., 4, 5]), (3,), (9,), level=1, nodal=True)
            step.put("e", np.array([1., 2, 99]), (1,), (9,), level=1, nodal=True)
    field = published(shared_pool, "two-boxes", 0)["e"]
    assert_describes(field.analysis, np.arange(1, 6), 0)
    assert field.quantile(1) == 5
    assert tidepool.results(shared_pool.store)["two-boxes"].statistics("e")["count"] == [5]


@pytest.mark.parametrize("cuts, axes, error", [
    ([0, 3, 4, 9, 11], 3, 0), ([2, 5, 9, 10, 20], 2, 1e-2),
    ([0, 140, 170, 200], 3, 1e-3),  # In several shares, with a box that is cut into several parts.
])
def test_boxes_that_meet_in_faces_edges_and_corners(shared_pool, cuts, axes, error):
    values, name = noise((cuts[-1] + 2,) * axes), f"patches-{cuts[-1]}"
    values[::3, ::4] = np.nan
    covered = np.zeros(values.shape, bool)
    with tidepool.connect(shared_pool.file) as client:
        for writer in 0, 1:
            with client.open(name, writer=writer, writers=2).step(0) as step:
                for box in patches(cuts, axes)[writer::2]:
                    covered[box] = True
                    step.put("e", values[box], [span.start for span in box], values.shape, level=1,
                             nodal=True, **{"abs_error": error} if error else {})
    assert_describes(published(shared_pool, name, 0).analysis["e"], values[covered], error)


@pytest.mark.parametrize("dtype, options", [("float64", {"abs_error": 0.25}), ("int16", {"fill_value": 999})])
def test_declared_blocks_with_components_and_a_fourth_axis(shared_pool, dtype, options):
    values = (noise((2, 9, 9, 9, 3)) * 50).astype(dtype)
    covered = np.zeros(values.shape[:-1], bool)
    boxes = [(slice(at % 2, 2), *box) for at, box in enumerate(patches([0, 3, 7], 3))] + [(slice(0, 0),) * 4]
    field = tidepool.Field(covered.shape, dtype, len(boxes), components=3, holes=True,
                           nodal=(False, True, True, True), **options)
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open(f"nodal-{dtype}", fields={"e": field})
        for block, box in enumerate(boxes):
            covered[box] = True
            sim.put(0, "e", block, [span.start for span in box], values[box])
    analysis = published(shared_pool, f"nodal-{dtype}", 0).analysis["e"]
    assert analysis["magnitude"]["count"] == covered.sum()
    for figures, own in zip(analysis["components"], values[covered].T, strict=True):
        assert_describes(figures, own, options.get("abs_error", 0))


def test_a_box_that_is_cut_into_single_layers_does_not_overlap_itself(shared_pool):
    values = noise((3, 1025, 1025))
    with tidepool.connect(shared_pool.file) as client:
        with client.open("wide", writer=0, writers=1).step(0) as step:
            step.put("e", values, level=1, nodal=True)
    field = published(shared_pool, "wide", 0)["e"]
    assert_array_equal(field[...], values)
    assert field.analysis["count"] == values.size


@pytest.mark.parametrize("face", [32, 128])
def test_a_shared_node_goes_by_the_starts_of_the_given_boxes_however_they_are_cut(shared_pool, face):
    expected = np.ones((101, 101, 161))
    expected[..., face:] = 2
    with tidepool.connect(shared_pool.file) as client:
        with client.open(f"face-{face}", writer=0, writers=1).step(0) as step:
            step.put("e", expected[..., face:], (0, 0, face), expected.shape, level=1, nodal=True)
            step.put("e", np.ones((101, 101, face + 1)), (0, 0, 0), expected.shape, level=1, nodal=True)
    field = published(shared_pool, f"face-{face}", 0)["e"]
    assert len(field.boxes()) > 2
    assert_array_equal(field[...], expected)
    assert_describes(field.analysis, expected, 0)


def test_large_boxes_that_are_cut_have_each_node_counted(shared_pool):
    sent = np.ones((129, 129, 257)) * np.arange(257)
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open("cut-boxes", writer=0, writers=1)
        for number in range(4):  # So that some shares go to other helpers.
            with sim.step(number) as step:
                for start in 0, 128:
                    step.put("e", sent[..., start:start + 129], (0, 0, start), sent.shape,
                             level=1, nodal=True)
    for number in range(4):
        figures = published(shared_pool, "cut-boxes", number)["e"].analysis
        assert (figures["count"], figures["mean"]) == (sent.size, pytest.approx(128))


@pytest.mark.parametrize("shape, axis, face", [((101, 101, 257), 2, 128), ((3, 725, 725), 0, 2),
                                               ((3, 725, 725), 1, 724), ((2, 3, 600_000), 1, 2)])
def test_a_cut_box_beside_another_or_beside_the_last_layer_alone(shared_pool, shape, axis, face):
    values, name = noise(shape, "float64"), f"beside-{axis}-{face}"
    with tidepool.connect(shared_pool.file) as client:
        with client.open(name, writer=0, writers=1).step(0) as step:
            for layers in range(face + 1), range(face, shape[axis]):
                np.moveaxis(values, axis, 0)[face] /= 2  # The later box has the shared nodes.
                start = [layers[0] * (each == axis) for each in range(3)]
                step.put("e", values.take(layers, axis), start, shape, level=1, nodal=True)
    field = published(shared_pool, name, 0)["e"]
    assert_array_equal(field[...], values)
    assert (field.analysis["count"], field.analysis["mean"]) == (values.size, pytest.approx(values.mean()))


@pytest.mark.parametrize("holes", [False, True])
@pytest.mark.parametrize("is_declared", [False, True])
def test_the_last_ranks_may_have_no_cell(shared_pool, holes, is_declared):
    name, values = f"no-cell-{holes}-{is_declared}", np.arange(16.0).reshape(4, 4)
    boxes = [((top, left), values[top:bottom + 1, left:right + 1])
             for top, bottom in [(0, 2), (2, 3), (3, 3)] for left, right in [(0, 1), (1, 3), (3, 3), (3, 3)]]
    with tidepool.connect(shared_pool.file) as client:
        if is_declared:
            field = tidepool.Field((4, 4), "float64", len(boxes), lossless=True, nodal=True, holes=holes)
            sim = client.open(name, fields={"u": field})
            for block, (start, part) in enumerate(boxes):
                sim.put(0, "u", block, start, part)
        else:
            sim = client.open(name, writer=0, writers=1)
            with sim.step(0) as step:
                for start, part in boxes:
                    step.put("u", part, start, (4, 4), nodal=True, holes=holes)
        sim.finish(0, 30)
    read = tidepool.results(shared_pool.store)[name][0]["u"]
    assert read[...].tolist() == values.tolist()
    assert (read.analysis["count"], read.analysis["mean"]) == (16, pytest.approx(7.5))
