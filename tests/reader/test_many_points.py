"""Index arrays that are sorted in several batches, and masks of each size of cell."""

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import tidepool
from support.writing import published, uneven_blocks


@pytest.mark.parametrize("dtype", ["int16", "float32", "float64"])
def test_many_cells_beside_a_hole(shared_pool, dtype):
    random, shape, name = np.random.default_rng(3), (70, 90, 333), f"many-{dtype}"
    _, *blocks = uneven_blocks(random.integers(1, 30_000, shape).astype(dtype), random)
    with tidepool.connect(shared_pool.file) as client, client.open(name, writer=0, writers=1).step(0) as step:
        for _, start, part in blocks:
            step.put("u", part, start, shape, holes=True, fill_value=-1)
    field = published(shared_pool, name, 0)["u"]
    whole, mask = field[...], random.random(shape) < 0.3
    points = random.integers(0, shape, (200_001, 3))
    for key in tuple(points.T), tuple(points.T.copy()), tuple(-points.T), mask, mask.nonzero():
        assert_array_equal(field[key], whole[key], strict=True)


def test_points_far_apart_in_a_huge_field(shared_pool):
    far, name = 2**18 - 2, "far-apart"
    with tidepool.connect(shared_pool.file) as client, client.open(name, writer=0, writers=1).step(0) as step:
        for start in 0, far:
            step.put("u", start + np.arange(8.0).reshape(2, 2, 2), [start] * 3, [far + 2] * 3, holes=True)
    found = published(shared_pool, name, 0)["u"][[-1, 0, 5], [far, 1, 5], [-1, 0, far]]
    assert_array_equal(found, [far + 5, 2, np.nan])
