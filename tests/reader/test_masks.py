"""Masks over several axes, which are read without listing their cells."""

import itertools
import tracemalloc

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import tidepool
from reader import sample
from support.writing import noise, published, uneven_blocks


@pytest.mark.parametrize("shape", [(5, 7, 331), (3, 200, 4), (4, 4, 128)])
def test_masks_of_any_density_beside_a_hole(shared_pool, shape):
    random, values, name = np.random.default_rng(2), noise(shape), f"masked-{shape[0]}"
    (_, _, hole), *blocks = uneven_blocks(values, random)
    with tidepool.connect(shared_pool.file) as client, client.open(name, writer=0, writers=1).step(0) as step:
        for _, start, part in blocks:
            step.put("u", part, start, shape, holes=True)
    field = published(shared_pool, name, 0)["u"]
    whole = field[...]
    assert np.isnan(whole).sum() == hole.size
    for (low, high), density in itertools.product([(0, 2), (1, 3), (0, 3)], [0, 0.01, 0.5, 0.995, 1]):
        key = [slice(None, None, -2)] * 3
        key[low:high] = [np.asfortranarray(random.random(shape[low:high]) < density)]
        assert_array_equal(field[tuple(key)], whole[tuple(key)], strict=True)


def test_a_dense_mask_needs_no_room_for_the_whole_field(store):
    field, values = tidepool.results(store)["wide"][0]["w"], sample.cells(0, sample.WIDE)
    mask = np.random.default_rng(0).random(sample.WIDE) < 0.1
    tracemalloc.start()
    found = field[mask]
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak < values.nbytes / 4
    assert_array_equal(found, values[mask])
