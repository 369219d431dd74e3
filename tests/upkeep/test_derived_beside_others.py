"""Derived fields hold up no step, and stay near their owner's quota."""

import json
import shutil

import numpy as np
import pytest

import tidepool
from support.build import BUILD
from support.layout import await_run
from support.processes import wait_until
from support.sized_runs import steps_of
from support.windows import closed_windows
from tidepool import Derived, Field


def test_no_step_waits_for_the_analyses_of_derived_fields(make_pool, connect, tmp_path):
    shutil.copy(BUILD / "test_plugins/faulty.so", tmp_path)
    pool = make_pool(3, "--plugin-dir", tmp_path)
    client = connect(pool.file)

    def save(name, steps, plugins=(), **options):
        field = Field((4,), "float32", 1, lossless=True, plugins=plugins)
        sim = client.open(name, "0", fields={"u": field}, **options)
        for step in range(steps):
            sim.put(step, "u", 0, (0,), np.zeros(4, "float32"))
        sim.flush(60)

    for number in range(12):
        save(f"slow{number}", 4, derive={"hang in map": Derived("u", plugins=["faulty"])})
    for number in range(4):  # Their values are stored, so their analyses are next.
        wait_until(await_run(pool.store, f"slow{number}.derived", "0", timeout=120).step(0).exists, 120)
    for name in (f"sound{number}" for number in range(4)):
        save(name, 1, ["faulty"])
        wait_until(lambda: steps_of(pool, name), 4, "a step on which the plug-in is quick")


@pytest.mark.parametrize("expression, result", [("u", "d"), ("u + sin(x) * cos(y) * sin(z)", "d_problem")])
def test_derived_fields_stay_near_their_owner_s_quota(make_pool, connect, expression, result):
    pool, quota = make_pool(), 2_000_000
    token = pool.run("token", "alice").stdout.strip()
    pool.run("quota", "alice", "--store", quota)
    sim = connect(token).open("jet", writer=0, writers=1, derive={"d": Derived(expression)},
                              keep_if="max(u) > 1")
    for number in range(3):
        with sim.step(number) as step:
            step.put("u", np.zeros((128, 128, 128)))
            for axis in "xyz" if number == 0 else "":
                step.put(axis, np.geomspace(1, 2, 128), static=True)
    sim.finish(2)
    derived = closed_windows(pool.store, "jet.derived")
    assert json.loads(pool.run("usage", "--json").stdout)["users"]["alice"]["stored_bytes"] < 2 * quota
    assert [set(derived[number]) for number in range(3)] == [{result, "x", "y", "z"}] * 3
    assert derived[2]["x"][-1] == 2
    pool.run("upkeep", "jet")
    assert tidepool.results(pool.store)["jet"].steps() == ([0] if result == "d" else [0, 1, 2])
