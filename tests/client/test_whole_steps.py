"""What a writer puts into whole steps reads back."""

import concurrent.futures

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

import tidepool
from support.writing import noise, published


@pytest.fixture
def connection(shared_pool):
    with tidepool.connect(shared_pool.file, wait_timeout=60) as connected:
        yield connected


def test_boxes_levels_rows_and_scalars_of_several_writers(shared_pool, connection):
    sims = [connection.open("amr", writer=writer, writers=3) for writer in range(3)]
    rho, fine, xs = noise((8, 6, 4)), noise((2, 4, 4), seed=1), noise(10, "float64")
    for writer in 1, 0:
        with sims[writer].step(41, time=0.31, cycle=7) as step:
            step.put("rho", rho[4 * writer:][:4], (4 * writer, 0, 0), rho.shape, abs_error=1e-3, units="kg")
            step.put("dt", 0.01)
            for ids in np.split(np.arange(5) + 5 * writer, [0, 2]):
                step.append("electrons", {"x": xs[ids], "id": ids}, abs_error=1e-5)
            if writer == 1:
                step.put("rho", fine, (2, 4, 0), (16, 12, 8), level=1, abs_error=1e-3)
                step.put("note", "größer\n")
    with sims[2].step(41) as step:
        step.append("electrons", {"x": [], "id": []}, abs_error=1e-5)

    step = published(shared_pool, "amr", 41)
    assert (step.time, step.cycle, step["rho"].units) == (0.31, 7, "kg")
    assert (step["dt"][...], step["note"][...]) == (0.01, "größer\n")
    assert_allclose(step["rho"][...], rho, atol=1e-3, rtol=0)
    expected = np.full((16, 12, 8), np.nan)
    expected[2:4, 4:8, :4] = fine
    assert_allclose(step["rho"].level(1)[...], expected, atol=1e-3, rtol=0)
    assert_array_equal(step["electrons/id"][...], np.arange(10))
    assert_allclose(step["electrons/x"][...], xs, atol=1e-5, rtol=0)


def test_fields_shapes_and_attributes_change_between_irregular_steps(shared_pool, connection):
    sim = connection.open("moving", writer=0, writers=1)
    origin, notes = [0.0], {"phase": "early"}
    for number in -3, 0, 1, 2**40:
        origin[0] = number / 2  # In place, as are the notes.
        notes["phase"] = "late" if number > 0 else "early"
        with sim.step(number, attributes={"species": ["e", "p"]} if number == 0 else None) as step:
            step.put("u", np.arange(number % 5 + 1), origin=origin, attributes=notes)
            step.put(f"only {number}", True)
        sim.flush()
    sim.finish(2**40)
    published(shared_pool, "moving", 2**40)
    run = tidepool.results(shared_pool.store)["moving"]
    assert run.steps() == [-3, 0, 1, 2**40]
    for number in run.steps():
        u = run[number]["u"]
        assert sorted(run[number]) == [f"only {number}", "u"]
        assert_array_equal(u[...], np.arange(number % 5 + 1))
        assert (u.origin, u.attributes["phase"]) == ((number / 2,), "late" if number > 0 else "early")
        assert run[number].attributes.get("species") == (["e", "p"] if number >= 0 else None)


def test_every_type_and_layout(shared_pool, connection):
    cube = noise((6, 5, 4), "float64")
    arrays = {
        "fortran": np.asfortranarray(cube), "strided": cube[::-2, 1:, ::3], "five": noise((2, 3, 2, 3, 4)).T,
        "constant": np.broadcast_to(2.5, (3, 4)), "flags": cube > 0, "waves": cube + 1j * cube[::-1],
        "bytes": np.arange(7, dtype="uint8"), "list": [1, 2, 3], "one": np.complex64(1 + 2j)}
    with connection.open("layouts", writer=0, writers=1).step(0) as step:
        for name, array in arrays.items():
            step.put(name, array)
        step.put("velocity", np.moveaxis(cube, 0, -1), components=6)
        step.put("masked", np.ma.masked_less(cube, 0), fill_value=-9)
        step.put("narrow", cube, as_float32=True)
        for first in 0, 2:
            step.put("nodes", np.arange(5.0)[first:][:3], (first,), (5,), nodal=True, fill_value=np.nan)
        step.append("ions", {"position": cube[0], "weight": cube[0, :, 0]}, abs_error={"position": 0.1})
    step = published(shared_pool, "layouts", 0)
    arrays |= {"velocity": np.moveaxis(cube, 0, -1), "masked": np.where(cube < 0, -9, cube),
               "narrow": cube.astype("float32"), "nodes": np.arange(5.0), "ions/weight": cube[0, :, 0]}
    for name, array in arrays.items():
        assert_array_equal(step[name][...], array, name, strict=True)
    assert_allclose(step["ions/position"][...], cube[0], atol=0.1, rtol=0)


def test_arrays_larger_than_the_buffer_stream_through_it(shared_pool):
    values, ids = noise((3, 1500, 1500)), np.arange(3_000_000)
    with tidepool.connect(shared_pool.file, buffer_bytes=1 << 20) as connection:
        with connection.open("large", writer=0, writers=1).step(0) as step:
            step.put("u", values.transpose(0, 2, 1), rel_error=1e-4)
            step.append("rows", {"id": ids[:5]})
            step.append("rows", {"id": ids[5:]})
    step = published(shared_pool, "large", 0)
    assert np.abs(step["u"][...] - values.transpose(0, 2, 1)).max() <= 1e-4 * np.ptp(values)
    assert_array_equal(step["rows/id"][...], ids)


def test_threads_share_a_step(shared_pool, connection):
    values = noise((64, 50_000))

    def add(step, row):
        step.put("u", values[row:row + 1], (row, 0), values.shape)
        ids = np.arange(row * row * 20, (row + 1) ** 2 * 20)
        step.append("rows", {"id": ids, "twice": 2.0 * ids})

    with connection.open("threads", writer=0, writers=1).step(0) as step:
        with concurrent.futures.ThreadPoolExecutor(4) as threads:
            list(threads.map(add, [step] * 64, range(64)))
    step = published(shared_pool, "threads", 0)
    assert_array_equal(step["u"][...], values)
    assert_array_equal(np.sort(step["rows/id"][...]), np.arange(64 * 64 * 20))
    assert_array_equal(step["rows/twice"][...], 2 * step["rows/id"][...])


def test_a_step_at_the_limits_of_fields_and_attributes(shared_pool, connection):
    history = "h" * ((4 << 20) - len("history"))
    with connection.open("full", writer=0, writers=1).step(0, attributes={"history": history}) as step:
        for field in range(4095):
            step.put(f"v{field}", np.full(3, field))
        for cell in range(17_000):  # More than a part takes.
            step.put("cells", [cell], (cell,), (17_000,))
    step = published(shared_pool, "full", 0)
    assert (len(step), step["v4094"][0]) == (4096, 4094)
    assert step.attributes == {"history": history}
    assert_array_equal(step["cells"][...], np.arange(17_000))
