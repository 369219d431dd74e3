"""Derived fields that hold up a step or pass a quota."""

import json
import shutil
import time

import numpy as np
import pytest

from open_bugs.expecting import expect, expect_soon, open_bug
from support.build import BUILD
from support.sized_runs import steps_of
from support.windows import closed_windows
from tidepool import Derived, Field


@pytest.mark.parametrize("runs", [0, pytest.param(12, marks=open_bug("they share a plug-in's turns"))])
def test_no_step_waits_for_the_analyses_of_derived_fields(make_pool, connect, tmp_path, runs):
    shutil.copy(BUILD / "test_plugins/faulty.so", tmp_path)
    pool = make_pool(3, "--plugin-dir", tmp_path)
    client = connect(pool.file)

    def save(name, steps, plugins=(), **options):
        field = Field((4,), "float32", 1, lossless=True, plugins=plugins)
        sim = client.open(name, fields={"u": field}, **options)
        for step in range(steps):
            sim.put(step, "u", 0, (0,), np.zeros(4, "float32"))
        sim.flush(60)

    for number in range(runs):
        save(f"slow{number}", 4, derive={"hang in map": Derived("u", plugins=["faulty"])})
    time.sleep(2)
    for name in (f"sound{number}" for number in range(4)):
        save(name, 1, ["faulty"])
        expect_soon(lambda: steps_of(pool, name), 4, "a step on which the plug-in is quick")


@pytest.mark.parametrize("expression", ["u", pytest.param("u + sin(x) * cos(y) * sin(z)",
                                                          marks=open_bug("derived steps are never refused"))])
def test_derived_fields_stay_near_their_owner_s_quota(make_pool, connect, expression):
    pool, quota = make_pool(), 2_000_000
    token = pool.run("token", "alice").stdout.strip()
    pool.run("quota", "alice", "--store", quota)
    sim = connect(token).open("jet", writer=0, writers=1, derive={"d": Derived(expression)})
    for number in range(3):
        with sim.step(number) as step:
            step.put("u", np.zeros((128, 128, 128)))
            for axis in "xyz" if number == 0 else "":
                step.put(axis, np.geomspace(1, 2, 128), static=True)
    sim.finish(2)
    closed_windows(pool.store, "jet.derived")
    stored = json.loads(pool.run("usage", "--json").stdout)["users"]["alice"]["stored_bytes"]
    expect(stored < 5 * quota, f"she has {stored} bytes")
