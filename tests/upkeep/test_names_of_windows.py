"""The simulations that hold windows are the pool's own."""

import numpy as np
import pytest

import tidepool
from support.layout import await_run
from support.processes import wait_until


def test_a_writer_cannot_add_a_run_to_one(shared_pool):
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open("kept", writer=0, writers=1)
        for number in 0, 1:
            with sim.step(number) as step:
                step.put("u", np.ones(3), mean_over=2)
        wait_until(await_run(shared_pool.store, "kept.over2").published, what="a window")
        with pytest.raises(tidepool.Invalid, match="kept for the pool's statistics"):
            client.open("kept.over2", "mine", writer=0, writers=1)
