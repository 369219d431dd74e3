"""Runs that go on after a shard is lost."""

import shutil

import numpy as np
import pytest

import tidepool


def step_with_values(run, number):
    step = run.step(number)
    step.put("t", np.full(9, number, "float32"))
    return step


def test_a_step_that_has_lost_its_index_gets_a_verdict_when_it_is_sent_again(make_pool, tmp_path):
    lost = tmp_path / "lost"
    pool = make_pool(3, "--store", f"shards://{tmp_path / 'kept'}|{lost}")
    with tidepool.connect(pool.file) as connection:
        run = connection.open("jet", "r", writer=0, writers=1)
        for number in range(40):
            step_with_values(run, number).submit()
    tidepool.results(pool.dir).run("jet", "r").wait(39, timeout=60)
    pool.down()
    damaged = min(int(index.parent.name) for index in lost.rglob("*.index"))
    shutil.rmtree(lost)
    pool.run("shards", "forget", 1)
    connection = tidepool.connect(pool.up().file, exit_timeout=1)
    step = step_with_values(connection.open("jet", "r", writer=0, writers=1), damaged)
    with pytest.raises(tidepool.Conflict, match="is damaged"):
        for _ in range(5):
            step.end()
