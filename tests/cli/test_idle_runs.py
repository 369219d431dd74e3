"""Runs leave the pool by themselves, stay listed if they are unfinished, and come back on demand."""

import json

import numpy as np
import pytest

import tidepool
from support.build import run_tidepool
from support.processes import wait_until
from support.small_run import EDGE, assert_published, field_at, open_run, save


@pytest.fixture(scope="module")
def pool(make_module_pool):
    return make_module_pool(3, "--idle-time", 1)


def runs(pool_file, *options):
    listed = json.loads(run_tidepool("status", pool_file, "--json", *options).stdout)["simulations"]
    return {run["name"]: run for run in listed}


def wait_until_left(pool, name):
    wait_until(lambda: name not in runs(pool.file, "--brief"), what=f"{name} to leave etcd")


def test_a_finished_run_is_listed_only_by_name(pool):
    save(open_run(pool.file, "done"), 0)
    wait_until_left(pool, "done")
    assert "done" not in runs(pool.file)
    done = runs(pool.file, "--simulation", "done")["done"]
    assert (done["published"], done["unpublished"], done["ledger"], done["closed"]) == (1, [], [], False)


def test_a_run_comes_back_with_its_saved_blocks(pool):
    run = open_run(pool.file, "back")
    save(run, 0)
    save(run, 1, [0, 1])
    wait_until_left(pool, "back")
    assert runs(pool.file)["back"]["unpublished"][0]["missing"] == {"rho": [2, 3]}
    with pytest.raises(tidepool.Conflict):
        while run.send(1, "rho", block=0, start=(0, 0, 0), data=field_at(9)[:EDGE]) != tidepool.Outcome.SAVED:
            pass
    save(run, 1, [2, 3])
    assert_published(pool.store, [0, 1], "back")
    wait_until_left(pool, "back")
    assert "back" not in runs(pool.file)
    with pytest.raises(tidepool.Conflict, match="declared otherwise"):
        open_run(pool.file, "back", first_step=5)


def test_an_abandoned_run_is_salvaged_closed_and_deleted(pool, tmp_path):
    run = open_run(pool.file, "dead")
    save(run, 0, [1])
    wait_until_left(pool, "dead")
    assert "1 blocks written, 3 missing" in pool.run("salvage", "dead", tmp_path / "blocks").stdout
    assert "Unpublished steps: 1" in pool.run("close", "dead").stdout
    wait_until_left(pool, "dead")
    assert runs(pool.file)["dead"]["closed"]
    with pytest.raises(tidepool.Closed):
        open_run(pool.file, "dead")
    with pytest.raises(tidepool.Closed):
        save(run, 0, [2])
    wait_until_left(pool, "dead")
    pool.run("rm", "dead", "--run", runs(pool.file)["dead"]["run"], "--all")
    assert "dead" not in runs(pool.file)


def test_status_still_says_why_a_step_was_not_published(pool):
    run = open_run(pool.file, "overlap")
    for block in range(4):
        start = (min(block, 2) * EDGE, 0, 0)
        while run.send(0, "rho", block=block, start=start, data=field_at(0)[:EDGE]) != tidepool.Outcome.SAVED:
            pass
    wait_until_left(pool, "overlap")
    assert runs(pool.file)["overlap"]["unpublished"][0]["at_fault"] == {"rho": [2, 3]}


@pytest.mark.parametrize("left", [False, True])
def test_a_token_shows_and_closes_only_its_own_runs(pool, left):
    ann, bob = (pool.token(f"{user}{left}") for user in ("ann", "bob"))
    name = f"anns{left}"
    save(open_run(ann, name, run="a"), 0, [0])
    if left:
        wait_until_left(pool, name)
    assert list(runs(ann)) == [name]
    assert runs(bob) == {}
    assert run_tidepool("status", bob, "--simulation", name, check=False).returncode > 0
    assert "another user" in run_tidepool("close", bob, name, "--run", "a", check=False).stderr
    run_tidepool("close", ann, name)
    assert runs(ann)[name]["closed"]


def test_a_field_that_is_seldom_due_reaches_its_second_output(shared_pool):
    blocks = 2000
    field = tidepool.Field(shape=(blocks, 1, 1), dtype="float32", blocks=blocks, every=300, abs_error=1e-3)
    run = tidepool.connect(str(shared_pool.file)).open("seldom", fields={"rho": field})
    for step in (0, 300):
        for block in range(blocks):
            run.put(step, "rho", block=block, start=(block, 0, 0), data=np.full((1, 1, 1), step, np.float32))
        run.flush(timeout=60)
    results = tidepool.results(str(shared_pool.store))["seldom"]
    wait_until(lambda: 300 in results.steps(), what="the second output")
    assert np.abs(results[300]["rho"][...] - 300).max() <= 1e-3
