"""What `salvage` makes of whole steps that cannot be published."""

import contextlib
import json

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import tidepool
from support.writing import noise


def close_and_salvage(pool, name, folder):
    pool.run("close", name)
    return pool.run("salvage", name, folder).stdout, json.loads((folder / "index.json").read_text())["steps"]


def test_arrays_go_by_the_numbers_that_their_writers_gave(shared_pool, tmp_path):
    with contextlib.suppress(tidepool.InvalidBlock), tidepool.connect(shared_pool.file) as connection:
        for writer, numbers in enumerate([(10, 30), (10, 20, 30), ()]):
            sim = connection.open("skipped", writer=writer, writers=3)
            for number in numbers:
                with sim.step(number, time=number / 2) as step:
                    step.put("u", np.full(2, number + writer), (2 * writer,), (6,))
    said, steps = close_and_salvage(shared_pool, "skipped", tmp_path / "out")
    assert "step 20: 1 array written\n  not ended by 2 writers: 0, 2\n" in said
    assert "step 30: 2 arrays written\n  not ended by 1 writer: 2\n" in said
    assert [(step["step"], step["time"], [each["writer"] for each in step["missing"]]) for step in steps] == [
        (10, 5, [2]), (20, 10, [0, 2]), (30, 15, [2])]
    assert [sorted(np.load(tmp_path / "out" / array["file"])[0] for array in step["blocks"])
            for step in steps] == [[10, 11], [21], [30, 31]]


@pytest.mark.parametrize("other_ends", [False, True])
def test_a_closed_run_has_every_saved_part_of_an_unended_step(shared_pool, tmp_path, other_ends):
    name, values = f"unended-{other_ends}", noise(2 << 20)  # It fills a part.
    with contextlib.suppress(tidepool.InvalidBlock), tidepool.connect(shared_pool.file) as connection:
        sims = [connection.open(name, writer=writer, writers=2) for writer in range(2)]
        if other_ends:
            sims[0].step(70).submit()
        step = sims[1].step(70)
        for field in "abc":
            step.put(field, values)
        sims[1].flush()
        step.abandon()
    _, [saved] = close_and_salvage(shared_pool, name, tmp_path / "out")
    assert (saved["step"], sorted(array["field"] for array in saved["unended"])) == (70, ["a", "b"])
    for array in saved["unended"]:
        assert_array_equal(np.load(tmp_path / "out" / array["file"]), values)
