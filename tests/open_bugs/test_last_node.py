"""The last ranks of a nodal field have no cell, and give only the domain's last node."""

import numpy as np
import pytest

import tidepool
from open_bugs.expecting import expect, open_bug


@open_bug("a box that is only the domain's last layer owns it, and so does another")
@pytest.mark.parametrize("holes", [False, True])
def test_the_last_ranks_may_have_no_cell(pool, connect, holes):
    sim = connect(pool.file).open("profile", writer=0, writers=1)
    with sim.step(0) as step:
        for low, high in (0, 1), (1, 2), (2, 3), (3, 3), (3, 3):
            step.put("u", np.arange(low, high + 1.0), (low,), (4,), nodal=True, holes=holes)
    try:
        sim.finish(0, 30)
    except tidepool.Error as error:
        expect("overlap" not in str(error), error)
        raise
    assert list(tidepool.results(pool.store)["profile"][0]["u"][...]) == [0, 1, 2, 3]
