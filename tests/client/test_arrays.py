"""Arrays and decompositions as solvers have them."""

import itertools

import numpy as np
import pytest

import tidepool
from support.writing import noise, published, save, uneven_blocks
from tidepool import Field


def layouts(values):
    yield values
    yield np.pad(values, 2)[2:-2, 2:-2, 2:-2]
    yield np.asfortranarray(np.pad(values, 1))[1:-1, 1:-1, 1:-1]
    for order in itertools.permutations(range(3)):
        yield values.transpose(order).copy().transpose(np.argsort(order))
    yield np.flip(np.flip(values).copy())
    yield np.asfortranarray(values[:, ::-1])[:, ::-1]
    records = np.zeros(values.shape, [("flag", "u1"), ("value", values.dtype)])
    records["value"] = values
    yield records["value"]
    yield memoryview(values)


@pytest.mark.parametrize("dtype", ["float32", "float64"])
def test_the_same_values_in_any_layout_are_the_same_block(shared_pool, dtype):
    values = noise((97, 70, 131), dtype)  # Several chunks; as float64, too large to stay in the cache.
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open(dtype, fields={"u": Field(values.shape, dtype, 1, lossless=True)})
        for array in layouts(values):  # Any other values would be a conflict.
            save(sim, 0, "u", 0, (0, 0, 0), array)
            sim.put(0, "u", 0, (0, 0, 0), array)
    np.testing.assert_array_equal(published(shared_pool, dtype, 0)["u"][...], values)


def test_broadcast_and_masked_arrays(shared_pool):
    masked = np.ma.masked_greater(noise((5, 6)), 0)
    sent = {"constant": np.broadcast_to(np.float32(7), (5, 6)), "rows": np.broadcast_to(noise(6), (5, 6)),
            "filled": masked, "nan": masked}
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open("masks", fields={
            name: Field((5, 6), "float32", 1, lossless=True, fill_value=1e20 if name == "filled" else None)
            for name in sent})
        for name, array in sent.items():
            sim.put(0, name, 0, (0, 0), array)
    step = published(shared_pool, "masks", 0)
    for name, expected in {**sent, "filled": masked.filled(1e20), "nan": masked.filled(np.nan)}.items():
        np.testing.assert_array_equal(step[name][...], expected)
    assert step.analysis["filled"]["count"] == step.analysis["nan"]["count"] == masked.count()


@pytest.mark.parametrize("encode", ["helper", "rank", "auto"])
def test_fields_with_their_own_shapes_bounds_and_cadences(shared_pool, encode):
    fields = {
        "rho": Field((8, 9, 10), "float32", 27, rel_error=1e-3, units="kg m-3", origin=(1, 2, 3),
                     spacing=(.5, .25, 2)),
        "u": Field((8, 9, 11), np.float64, 27, pointwise_error=1e-4, codec="small"),
        "surface": Field((9, 10), "float32", 9, abs_error=0, every=2),
        "probe": Field((50,), "float64", 3, abs_error=1e-2)}
    random, sent = np.random.default_rng(1), {}
    with tidepool.connect(shared_pool.dir, encode=encode) as client:
        sim = client.open("mixed", encode, first_step=100, step_stride=50, fields=fields)
        for (index, step), (name, field) in itertools.product(enumerate([100, 150, 200]), fields.items()):
            if index % field.every == 0:
                sent[step, name] = noise(field.shape, field.dtype, seed=step)
                for block, start, data in uneven_blocks(sent[step, name], random):  # Some are empty.
                    sim.put(step, name, block, start, data, cycle=2**40 + step, time=step / 8)
    for (number, name), values in sent.items():
        step = published(shared_pool, "mixed", number)
        bound = {"rho": 1e-3 * np.ptp(values), "u": 1e-4 * np.abs(values), "surface": 0, "probe": 1e-2}[name]
        assert (np.abs(step[name][...] - values) <= bound).all()
        assert (step.cycle, step.time) == (2**40 + number, number / 8)
    assert "surface" not in published(shared_pool, "mixed", 150)
    assert (step["rho"].units, step["rho"].origin, step["rho"].spacing) == ("kg m-3", (1, 2, 3), (.5, .25, 2))


def test_declared_holes_and_counts_beyond_32_bits(shared_pool):
    values, far, step = noise((2, 3)), 2**33, 2**40
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open("sparse", first_step=step, fields={
            "u": Field((2, far + 3), "float32", 1, lossless=True, holes=True, fill_value=-1)})
        save(sim, step, "u", 0, (0, far), values)
    field = published(shared_pool, "sparse", step)["u"]
    np.testing.assert_array_equal(field[:, far:], values)
    assert (field[:, far - 5:far] == -1).all()
