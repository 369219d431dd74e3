"""What follows a step whose writers disagreed on a scalar."""

import itertools

import numpy as np
import pytest

import tidepool
from support.processes import wait_until
from support.writing import published

DISPUTE = "writers 0 and 1 disagree on the value of 'dt'"


def test_a_disputed_scalar_costs_no_later_step(shared_pool, capfd):
    connections = [tidepool.connect(shared_pool.file, wait_timeout=60) for _ in range(2)]
    sims = [each.open("jet", "r", writer=writer, writers=2) for writer, each in enumerate(connections)]
    numbers = itertools.count()

    def publish_next():
        number = next(numbers)
        for writer, sim in enumerate(sims):
            with sim.step(number) as step:
                step.put("dt", 0.1 + (writer if number == 0 else 0))
                step.put("u", np.ones(4, "float32"), start=(4 * writer,), shape=(8,))
        assert ("dt" in published(shared_pool, "jet", number)) == (number > 0)
        return DISPUTE in capfd.readouterr().err

    wait_until(publish_next, 60, "a writer to hear of the dispute")
    assert not publish_next()
    with pytest.raises(tidepool.InvalidBlock, match=f"in step 0 .* {DISPUTE}"):
        with connections[0], connections[1]:
            pass
