"""The pool saves no block that is unreadable or at odds with itself, and such a block fails alone."""

import contextlib
import re
import threading

import numpy as np
import pytest

import tidepool
from support.build import BUILD, run_program
from support.writing import published, save

STEPS, CELLS = 40, 100_000


@contextlib.contextmanager
def scribbling_on(cells):
    """They change and change back, so digests that are taken before and after a read may well agree."""
    ending = threading.Event()

    def scribble():
        while not ending.is_set():
            cells.fill(1.5)
            cells.fill(3)
    thread = threading.Thread(target=scribble)
    thread.start()
    try:
        yield
    finally:
        ending.set()
        thread.join()


@pytest.mark.parametrize("encode", ["auto", "rank", "helper"])
def test_a_step_agrees_with_its_statistics_though_the_array_changed_during_send(shared_pool, encode):
    values = np.linspace(1, 2, CELLS, dtype="float32")
    with tidepool.connect(shared_pool.file, encode=encode) as client, scribbling_on(values[-1:]):
        sim = client.open(encode, fields={"u": tidepool.Field((CELLS,), "float32", 1, lossless=True)})
        for step in range(STEPS):
            save(sim, step, "u", 0, (0,), values)
    for step in range(STEPS):
        result = published(shared_pool, encode, step)
        stored, analysis = result["u"][...], result.analysis["u"]
        assert (analysis["min"], analysis["max"]) == (stored.min(), stored.max())
        assert np.array_equal(stored[:-1], values[:-1])


@pytest.mark.parametrize("flaw, verdict", [
    ("undecodable", "error: .*does not decode"), ("damaged", "busy: .*checksum"),
    ("changed", "busy: .*digest")], ids=["undecodable", "damaged", "changed"])
def test_a_flawed_block_is_refused_and_those_that_travel_with_it_are_saved(shared_pool, flaw, verdict):
    rank = run_program(BUILD / "bin/forging_rank", shared_pool.file, flaw)
    flawed, *sound, again = rank.stdout.splitlines()
    assert re.match(verdict, flawed)
    assert sound == ["saved"] * 3 and again == "saved"
    np.testing.assert_array_equal(published(shared_pool, flaw, 0)["u"][...], np.tile(np.arange(256), 4))
