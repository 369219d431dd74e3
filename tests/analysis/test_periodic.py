"""Features that wrap around, against a flood fill that walks out of the domain and on."""

import numpy as np
import pytest
from scipy import ndimage

import tidepool


def flood(above, periodic):
    seen = {}
    for seed in map(tuple, np.argwhere(above)):
        if seed in seen:
            continue
        seen[seed] = seed
        places, ring = [seed], np.zeros(above.ndim, bool)
        for place in places:
            for axis, size in enumerate(above.shape):
                for along in place[axis] - 1, place[axis] + 1:
                    there = (*place[:axis], along, *place[axis + 1:])
                    cell = tuple(index % length for index, length in zip(there, above.shape))
                    if not (periodic[axis] or 0 <= along < size) or not above[cell]:
                        continue
                    if cell not in seen:
                        places.append(there)
                    ring |= np.not_equal(seen.setdefault(cell, there), there)
        cells = np.where(ring, np.mod(places, above.shape), places)
        lengths = np.minimum(np.ptp(cells, axis=0) + 1, above.shape)
        start = np.where(lengths == above.shape, 0, cells.min(axis=0) % above.shape)
        yield len(cells), list(start), list(start + lengths), cells.mean(axis=0) % above.shape


def features_of(pool, name, values, periodic):
    cuts = [0, 1, len(values) // 3, len(values)]
    with tidepool.connect(pool.file) as client, client.open(name, writer=0, writers=1).step(0) as step:
        for first, end in zip(cuts, cuts[1:]):
            step.put("u", values[first:end], (first, 0, 0)[:values.ndim], values.shape, features_above=0,
                     periodic=periodic)
    return tidepool.results(pool.store)[name].wait(0, timeout=60).analysis["u"]["features"]


@pytest.mark.parametrize("quantile", [0.4, 0.85])
@pytest.mark.parametrize("shape, periodic", [
    ((14, 17, 20), (True, True, True)), ((14, 17, 20), (False, True, False)), ((40, 50), (True, False)),
    ((40, 50), (True, True)), ((9, 1, 30), (True, True, True)), ((200,), (True,))])
def test_regions_equal_those_of_a_flood_fill(shared_pool, request, shape, periodic, quantile):
    values = ndimage.gaussian_filter(np.random.default_rng(5).normal(size=shape), 1.2, mode="wrap")
    values = np.roll(values, np.negative(np.unravel_index(values.argmax(), shape)), range(len(shape)))
    values -= np.quantile(values, quantile)
    features = features_of(shared_pool, request.node.callspec.id, values, periodic)
    expected = sorted(flood(values > 0, periodic), key=lambda region: (-region[0], *region[1:3]))
    assert len(expected) == features["count"] == len(features["regions"])
    for region, (cells, start, stop, centroid) in zip(features["regions"], expected):
        assert (region["cells"], region["bounding_box"]) == (cells, {"start": start, "stop": stop})
        assert region["centroid"] == pytest.approx(centroid)


def test_a_drop_in_the_corners_of_several_shares_is_one(shared_pool):
    values = np.zeros((256, 256, 256), "float32")
    values[np.ix_(*[[-3, -2, -1, 0, 1]] * 3)] = 1
    assert features_of(shared_pool, "plain", values, False)["count"] == 8
    assert features_of(shared_pool, "corners", values, True)["regions"] == [
        {"cells": 125, "volume": 125, "mass": 125, "centroid": [255] * 3,
         "bounding_box": {"start": [253] * 3, "stop": [258] * 3}}]
