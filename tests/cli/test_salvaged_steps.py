"""What `salvage` makes of whole steps that cannot be published."""

import contextlib
import json

import numpy as np

import tidepool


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
