"""The runs in the recorded pools: what their jobs send, and what must be read back.

In each unfinished run, steps 0 to 2 are published, and steps 3 and 4 have the blocks, or the writers' parts,
of `SAVED`. The archives hold these values, so they must never change.
"""

import contextlib

import numpy as np
from numpy.testing import assert_allclose, assert_array_equal

import tidepool

BLOCKS, WRITERS, ERROR, FILL = 4, 2, 1e-3, -999.0
PUBLISHED, HALF_BUILT, WAITING = [0, 1, 2], 3, 4
DECK = "".join(f"line {number}\n" for number in range(3000))  # Long enough to be stored in its own way.
ATTRIBUTES = {"title": "A jet", "reynolds": 180.5, "levels": [1, 2], "deck": DECK}
DEPTH = np.arange(8.0)


def values(step):
    return (np.arange(64, dtype="float32").reshape(8, 8) / 7 + step**2).astype("float32")


def with_no_data(step):
    return np.where(np.eye(8, dtype=bool), np.float32(FILL), values(step))


def rows(part, parts):
    return slice(8 * part // parts, 8 * (part + 1) // parts)


@contextlib.contextmanager
def job(pool_file):
    """It ends as one that is killed does, with no word about the steps that it leaves unfinished."""
    client = tidepool.connect(pool_file, uplink="private")
    try:
        yield client
    finally:
        with contextlib.suppress(tidepool.Error):
            client.close(timeout=0)


class Declared:
    PARTS, SAVED = BLOCKS, {HALF_BUILT: 2, WAITING: 4}  # The first so many parts of those steps.
    KEPT = [2]

    def __init__(self, client, name, run="r"):
        fields = {"u": tidepool.Field((8, 8), "float32", BLOCKS, abs_error=ERROR, mean_over=2,
                                      attributes={"long_name": "Speed"}),
                  "t": tidepool.Field((8, 8), "float32", BLOCKS, abs_error=ERROR, fill_value=FILL)}
        self.sim = client.open(name, run, fields=fields, attributes=ATTRIBUTES, keep_last=100)

    def send(self, step, parts=range(BLOCKS), offset=0):
        for block in parts:
            own = rows(block, BLOCKS)
            self.sim.put(step, "u", block, (own.start, 0), values(step)[own] + np.float32(offset))
            self.sim.put(step, "t", block, (own.start, 0), with_no_data(step)[own])
        self.sim.flush(timeout=60)

    def finish(self, step):
        self.sim.finish(step)

    @staticmethod
    def check(run, number):
        check_fields(run[number], number)
        assert run.attributes == ATTRIBUTES


class Whole:
    PARTS, SAVED = WRITERS, {HALF_BUILT: 1, WAITING: 1}
    KEPT = [0, 2]  # Step 0 has the static field.

    def __init__(self, client, name, run="r"):
        self.sims = [client.open(name, run, writer=writer, writers=WRITERS, attributes={"title": "A blast"})
                     for writer in range(WRITERS)]

    def send(self, number, parts=range(WRITERS), offset=0):
        for writer in parts:
            own = rows(writer, WRITERS)
            box = {"start": (own.start, 0), "shape": (8, 8), "abs_error": ERROR}
            with self.sims[writer].step(number, time=number / 2) as step:
                step.put("u", values(number)[own] + np.float32(offset), **box, mean_over=2,
                         attributes={"long_name": "Speed"})
                step.put("t", with_no_data(number)[own], **box, fill_value=FILL)
                step.append("ions", {"id": np.full(writer + 1, number)})
                step.put("note", f"step {number}")
                if writer == 0:
                    step.set_attributes({"n": number} | ({"deck": DECK + str(number)} if number % 2 else {}))
                if (writer, number) == (0, 0):
                    step.put("depth", DEPTH, static=True)
            self.sims[writer].flush(timeout=60)

    def finish(self, step):
        self.sims[0].finish(step)

    @staticmethod
    def check(run, number):
        step = run[number]
        check_fields(step, number)
        deck = {"deck": DECK + str(number - 1 + number % 2)} if number else {}
        assert step.attributes == {"title": "A blast", "n": number} | deck
        assert (step.time, step["note"][...]) == (number / 2, f"step {number}")
        assert_array_equal(step["ions/id"][...], [number] * 3)
        assert_array_equal(step["depth"][...], DEPTH)


def check_fields(step, number):
    assert_allclose(step["u"][...], values(number), rtol=0, atol=ERROR)
    assert_allclose(step["t"][...], with_no_data(number), rtol=0, atol=ERROR)
    assert step["u"].attributes == {"long_name": "Speed"}
    assert step.analysis["t"]["fill_count"] == 8


def check_windows(run, steps):
    assert run.steps() == steps[::2]
    for first in run.steps():
        mean = run[first]["u_mean"]
        exact = np.mean([values(step).astype(float) for step in steps[first:first + 2]], axis=0)
        assert_allclose(mean[...], exact, rtol=0, atol=mean.info.error)


# By simulation. The `parked` ones were last written before an earlier stop of the pool. `reused` has the
# name of a removed run, which in a bucket or shards nests it. `owned` belongs to OWNER, who has a quota.
UNFINISHED = {"declared": Declared, "whole": Whole, "parked-declared": Declared, "parked-whole": Whole,
              "reused": Declared, "owned": Whole}
OWNER, QUOTA = "ann", 10**9
# These had the steps of PUBLISHED, and `rm --before 2` has left those of `KEPT`. They have default runs.
FINISHED = {"finished-declared": Declared, "finished-whole": Whole}
