"""One user's plug-ins and boxes do not hold up another's analyses."""

import shutil
import time

import numpy as np
import pytest

import tidepool
from support.build import BUILD
from support.processes import wait_until
from support.sized_runs import steps_of
from support.writing import published


@pytest.mark.parametrize("hung", [2, 6])
def test_plugins_that_hang_do_not_delay_a_run_that_uses_none(make_pool, connect, tmp_path, hung):
    shutil.copy(BUILD / "plugins/profile.so", tmp_path)
    for number in range(hung):
        shutil.copy(BUILD / "test_plugins/faulty.so", tmp_path / f"faulty{number}.so")
    pool = make_pool(3, "--plugin-dir", tmp_path)
    client = connect(pool.file)

    def save(name, field, plugin, steps):
        declared = tidepool.Field((4,), "float32", 1, lossless=True, plugins=[plugin])
        sim = client.open(name, fields={field: declared})
        for step in range(steps):
            sim.put(step, field, 0, (0,), np.zeros(4, "float32"))
        sim.flush(60)

    for number in range(24):
        save(f"hung{number}", "hang in map", f"faulty{number % hung}", 10)
    for name in (f"sound{number}" for number in range(10)):
        time.sleep(1)
        save(name, "rho", "profile", 1)
        wait_until(lambda: steps_of(pool, name), 4, "a step with a sound plug-in")


def test_a_wide_step_s_hung_plugin_holds_up_no_other_wide_step(make_pool, tmp_path):
    plugins = [f"faulty{number}" for number in range(16)]  # They hang for 10 s each.
    for name in plugins:
        shutil.copy(BUILD / "test_plugins/faulty.so", tmp_path / f"{name}.so")
    pool = make_pool(3, "--plugin-dir", tmp_path)
    client = tidepool.connect(pool.file)

    def save(sim, **options):
        with sim.step(0) as step:
            step.put("hang in map", np.ones(2), **options)
            for number in range(6):
                step.put(f"text{number}", "x" * 4_000_000)
        sim.flush(60)

    by_assembler = {}
    for name in (f"hung{number}" for number in range(40) if len(by_assembler) < 3):
        sim = client.open(name, writer=0, writers=1)
        by_assembler[pool.ledger(name)[0]] = sim
    try:
        for sim in by_assembler.values():
            save(sim, plugins=plugins)
        for name in "first", "second":  # The first might overtake them.
            save(client.open(name, writer=0, writers=1))
            wait_until(lambda: steps_of(pool, name), 60, "a wide step with no plug-in")
    finally:
        client.close(timeout=0)


def test_any_number_of_ranks_without_a_cell_may_give_one_node(make_pool, connect):
    pool, cells, ranks = make_pool(), 3, 600
    with connect(pool.file).open("profile", writer=0, writers=1).step(0) as step:
        for rank in range(ranks):
            low, high = rank * cells // ranks, (rank + 1) * cells // ranks
            step.put("u", np.arange(low, high + 1.0), (low,), (cells + 1,), nodal=True, holes=True)
    step = published(pool, "profile", 0)
    assert list(step["u"][...]) == [0, 1, 2, 3]
    assert (step.analysis["u"]["count"], step.analysis["u"]["mean"]) == (4, 1.5)


def test_a_heap_of_nodal_boxes_without_cells_is_refused_as_an_overlap(make_pool, connect):
    pool = make_pool()
    sim = connect(pool.file).open("probes", writer=0, writers=1)
    for number, boxes in enumerate([64, 65]):
        with sim.step(number) as step:
            for box in range(boxes):
                step.put("u", np.ones((1, 1 + box), "f4"), (3, 3), (99, 99), nodal=True, holes=True)
    with pytest.raises(tidepool.Error, match="65 boxes overlap"):
        sim.finish(1, 30)
    published(pool, "probes", 0)
