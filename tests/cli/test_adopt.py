"""`adopt` goes on with another pool's run as a new one, so all that either pool acknowledges is kept."""

import os
import signal

import numpy as np
import pytest

import tidepool
from support.cluster import SEEDS
from support.small_run import EDGE, assert_published, field_at, open_run, save


@pytest.fixture
def store(tmp_path):
    return tmp_path / "store"


@pytest.fixture
def pools(make_pool, store):
    return [make_pool(3, "--store", store) for _ in range(2)]


def save_other_values(run, step):
    for block in range(4):
        run.put(step, "rho", block=block, start=(block * EDGE, 0, 0), data=field_at(99)[block * EDGE:][:EDGE])
    run.flush(timeout=60)


def assert_has(store, run, step, values):
    found = tidepool.results(str(store)).run("jet", run).wait(step, timeout=30)["rho"][...]
    assert np.abs(found.astype(float) - values).max() <= 1e-3


def test_a_dead_pool_s_run_goes_on_after_its_last_published_step(pools, store):
    first, second = pools
    save(open_run(first.file, run="r"), 0)
    assert_published(store, [0])
    first.kill()
    for _ in range(2):
        said = second.run("adopt", "jet", "--run", "r").stdout
        assert "run name r-adopted and the first step 1" in said
    with pytest.raises(tidepool.Conflict, match="another pool"):
        open_run(second.file, run="r")
    save(open_run(second.file, run="r-adopted", first_step=1), 1)
    assert_has(store, "r-adopted", 1, field_at(1))
    assert tidepool.results(str(store)).timeline("jet").sources() == {0: "r", 1: "r-adopted"}


def test_a_pool_that_returns_has_its_run_with_every_saved_block(pools, store):
    first, second = pools
    run = open_run(first.file, run="r")
    save(run, 0, [0, 1])
    first.kill()
    second.run("adopt", "jet", "--as", "next")
    save_other_values(open_run(second.file, run="next"), 0)
    first.up()
    save(run, 0, [2, 3])
    assert_has(store, "r", 0, field_at(0))
    assert_has(store, "next", 0, field_at(99))


def test_what_a_pool_acknowledges_while_it_is_cut_off_is_published(cluster, make_pool, store):
    run = open_run(cluster.file, run="r")
    save(run, 0)
    assert_published(cluster.store, [0])
    cluster.store.rename(store)
    cluster.signal(signal.SIGSTOP, *SEEDS)  # `adopt` cannot reach the pool either.
    second = make_pool(3, "--store", store)
    second.run("adopt", "jet")
    save_other_values(open_run(second.file, run="r-adopted", first_step=1), 1)
    second.down()
    cluster.signal(signal.SIGCONT, *SEEDS)
    save(run, 1)
    store.rename(cluster.store)
    assert_has(cluster.store, "r", 1, field_at(1))
    assert_has(cluster.store, "r-adopted", 1, field_at(99))


def test_the_run_of_a_living_pool_cannot_be_adopted(pools):
    first, second = pools
    save(open_run(first.file, run="r"), 0, [0])
    assert "not gone" in second.refusal("adopt", "jet")


def test_the_new_run_keeps_each_field_s_steps_and_takes_no_other_run_s_name(pools, store):
    first, second = pools
    fields = {"u": tidepool.Field((1,), "int8", 1), "v": tidepool.Field((1,), "int8", 1, every=2)}
    run = tidepool.connect(first.file).open("jet", run="r", fields=fields, first_step=100, step_stride=10)
    for step, field in (100, "u"), (100, "v"), (110, "u"), (120, "u"), (120, "v"):
        run.put(step, field, 0, (0,), np.int8([7]))
    tidepool.results(str(store))["jet"].wait(120, timeout=30)
    for pid in first.pids():
        os.kill(pid, signal.SIGKILL)
    open_run(second.file, run="taken")
    for name in "taken", "r":
        assert "is another run" in second.refusal("adopt", "jet", "--run", "r", "--as", name)
    assert "first step 120" in second.run("adopt", "jet", "--run", "r").stdout
