"""Work within the stated limits uses up descriptors, memory, or the turns of other runs."""

import os
import shutil
import time

import numpy as np

import tidepool
from open_bugs.expecting import expect, expect_soon, open_bug
from support.build import BUILD
from support.sized_runs import KIB, steps_of, write_step
from support.writing import published
from usage.users import bytes_in


def descriptors(pid="self"):
    return len(os.listdir(f"/proc/{pid}/fd"))


@open_bug("each shard keeps up to 256 folders open")
def test_a_helper_on_many_shards_keeps_within_the_descriptors_that_it_reserves(make_pool, connect, tmp_path):
    pool = make_pool(3, "--store", "shards://" + "|".join(f"{tmp_path}/s{shard}" for shard in range(32)))
    client, pids = connect(pool.file), pool.helper_pids().values()
    for job in range(100):
        sim = client.open(f"case{job}", writer=0, writers=1)
        write_step(sim, 0)
        sim.finish(0, 60)
        expect_soon(lambda: max(map(descriptors, pids)) < 1000, 3, f"descriptors to be free after job {job}")


@open_bug("each step with no field due gets a manifest")
def test_a_field_that_is_seldom_due_does_not_fill_the_store_past_a_quota(make_pool, connect):
    pool, every = make_pool(), 2**32 - 1
    pool.run("quota", "ann", "--store", 4 * KIB)
    sim = connect(pool.token("ann")).open("jet", fields={"f": tidepool.Field((1,), "int32", 1, every=every)})
    for step in 0, every:
        sim.put(step, "f", 0, (0,), np.ones(1, "int32"))
    sim.flush(60)
    published(pool, "jet", 0)
    for _ in range(60):
        expect((stored := bytes_in(pool.store / "jet")) < 12 * KIB, f"two cells take {stored} bytes")
        time.sleep(0.5)


@open_bug("each plug-in may take three of a helper's four threads")
def test_two_plugins_that_hang_do_not_delay_a_run_that_uses_neither(make_pool, connect, tmp_path):
    shutil.copy(BUILD / "plugins/profile.so", tmp_path)
    for number in range(2):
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
        save(f"hung{number}", "hang in map", f"faulty{number % 2}", 10)
    for name in (f"sound{number}" for number in range(10)):
        time.sleep(1)
        save(name, "rho", "profile", 1)
        expect_soon(lambda: steps_of(pool, name), 4, "a step with a sound plug-in")
