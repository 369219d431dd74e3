"""whole_steps.tar.xz has the first versions of the published forms of whole steps. It must always open.

Run as a program, with a running pool's folder, this file writes what it holds.
"""

import json
import shutil
import sys
import tarfile
from pathlib import Path

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import tidepool
from support.build import run_tidepool
from support.layout import RunPaths

RHO = np.arange(48, dtype=np.float32).reshape(8, 6)


def write(pool):
    with tidepool.connect(pool) as client:
        sims = [client.open("blast", run="0", writer=writer, writers=8) for writer in range(8)]
        for number, writers in ((-3, 8), (41, 8), (50, 7)):
            for n, sim in enumerate(sims[:writers]):
                with sim.step(number, time=number / 2, attributes={"deck": "x" * 99, "n": number}) as step:
                    step.put("rho", RHO[n:n + 1], start=(n, 0), shape=RHO.shape, features_above=9.5)
                    step.put("rho", RHO[n:n + 1], start=(n, 2), shape=(16, 12), level=1)
                    step.append("ions", {"id": np.full(n, n)})
                    step.put("dt", 0.25)
                    step.put("note", "calm")
                    if number == -3 and n == 0:
                        step.put("x", RHO[1], start=(0,), shape=(6,), static=True)


@pytest.fixture
def store(tmp_path):
    with tarfile.open(Path(__file__).with_name("whole_steps.tar.xz")) as archive:
        archive.extractall(tmp_path)
    return tmp_path / "store"


def test_every_kind_of_field_reads(store):
    run = tidepool.results(store)["blast"]
    step = run[41]
    assert (run.steps(), step.time, step.attributes) == ([-3, 41], 20.5, {"deck": "x" * 99, "n": 41})
    assert (step["dt"][...], step["note"][...], step.analysis["rho"]["max"]) == (0.25, "calm", 47)
    assert step.analysis["rho"]["features"]["cells"] == 38
    assert_array_equal(step["rho"][...], RHO)
    assert_array_equal(step["rho"].coordinates()["x"], RHO[1])
    assert_array_equal(step["rho"].level(1)[:8, 2:8], RHO)
    assert_array_equal(step["ions/id"][...], np.repeat(range(8), range(8)))


def test_static_fields_survive_the_loss_of_the_empty_files_that_tell_of_them(store):
    shutil.rmtree(RunPaths(store, "blast", "0").folder / "numbers")
    run_tidepool("rm", store, "blast", "--before", 41)
    assert_array_equal(tidepool.results(store)["blast"][41]["x"][...], RHO[1])


def test_its_unpublished_parts_are_gathered_again(store, tmp_path):
    run_tidepool("salvage", store, "blast", tmp_path / "out")
    step, = json.loads((tmp_path / "out/index.json").read_text())["steps"]
    rows = {array["writer"]: np.load(tmp_path / "out" / array["file"])[0]
            for array in step["blocks"] if (array["field"], array["level"]) == ("rho", 0)}
    assert_array_equal([rows[writer] for writer in range(7)], RHO[:7])


def test_a_new_pool_completes_the_step_from_its_packs(store, make_pool):
    with tidepool.connect(make_pool(3, "--store", store).file) as client:
        with client.open("blast", run="0", writer=7, writers=8).step(50) as step:
            step.put("rho", RHO[7:], start=(7, 0), shape=RHO.shape, features_above=9.5)
    rho = tidepool.results(store)["blast"].wait(50, timeout=60)["rho"]
    assert_array_equal(rho[...], RHO)
    assert rho.analysis["count"] == RHO.size


if __name__ == "__main__":
    write(sys.argv[1])
