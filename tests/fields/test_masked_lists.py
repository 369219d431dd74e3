"""The masks of a list's arrays count as that of one array does."""

import numpy as np
from numpy.testing import assert_array_equal

import tidepool
from support.writing import published


def test_a_list_of_masked_arrays_keeps_its_masks(shared_pool):
    layers = [(np.ma.masked_equal([1., 9], 9),), ([3., 4],)]
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open("declared", fields={"u": tidepool.Field((2, 1, 2), "float64", 1, lossless=True)})
        sim.put(0, "u", 0, (0, 0, 0), layers)
        with client.open("whole", writer=0, writers=1).step(0) as step:
            step.put("u", layers)
    for name in "declared", "whole":
        assert_array_equal(published(shared_pool, name, 0)["u"][...], [[[1, np.nan]], [[3, 4]]])
