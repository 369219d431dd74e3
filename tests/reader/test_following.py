"""A reader that follows a run can tell how it ended."""

import json
import subprocess
import sys

import pytest

import tidepool

WRITER = """
import os, sys, numpy, tidepool
with tidepool.connect(sys.argv[1]) as pool:
    sim = pool.open(sys.argv[2], fields={"u": tidepool.Field((2,), "float32", 1, lossless=True)})
    for step in range(3):
        sim.put(step, "u", 0, (0,), numpy.zeros(2, "float32"))
    sim.flush()
    sim.finish(2) if sys.argv[2] == "finished" else os._exit(0)
"""


@pytest.fixture(scope="module")
def hasty_pool(make_module_pool):
    return make_module_pool(3, "--idle-time", 1)


@pytest.mark.parametrize("name, state", [("finished", "finished"), ("dead", "idle")])
def test_following_ends_and_the_state_says_why(hasty_pool, name, state):
    results = tidepool.results(hasty_pool.store)
    with subprocess.Popen([sys.executable, "-c", WRITER, hasty_pool.file, name]) as writer:
        for series in results.wait(name, timeout=60), results.timeline(name):
            assert [step.number for step in series.follow(timeout=60, until_idle=True)] == [0, 1, 2]
            assert series.state() == state
    assert writer.returncode == 0
    assert json.loads(hasty_pool.run("ls", name, "--json").stdout)[0]["state"] == state
    if state == "idle":
        with pytest.raises(TimeoutError):  # It may go on, so a plain follow does.
            list(results[name].follow(timeout=1.5))
        hasty_pool.run("close", name)
        assert results[name].state() == "closed"
