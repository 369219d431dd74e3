"""What follows a step whose writers disagreed on a scalar."""

import contextlib
import time

import numpy as np
import pytest

import tidepool
from support.writing import published


@pytest.mark.xfail(strict=True, raises=tidepool.InvalidBlock, reason="the next step is refused to tell of it")
def test_a_disputed_scalar_costs_no_later_step(shared_pool):
    connections = [tidepool.connect(shared_pool.file, wait_timeout=10) for _ in range(2)]
    try:
        sims = [each.open("jet", "r", writer=writer, writers=2) for writer, each in enumerate(connections)]
        for number in range(20):
            for writer, sim in enumerate(sims):
                with sim.step(number) as step:
                    step.put("dt", 0.1 + (writer if number == 0 else 0))
                    step.put("u", np.ones(4, "float32"), start=(4 * writer,), shape=(8,))
            assert ("dt" in published(shared_pool, "jet", number)) == (number > 0)
            time.sleep(1.5)
    finally:
        for connection in connections:
            with contextlib.suppress(tidepool.InvalidBlock):
                connection.close()
