"""A writer of whole steps skips the one that another has named in `finish`."""

import pytest

import tidepool
from support.processes import wait_until
from support.writing import published


@pytest.mark.parametrize("submits", [False, True])
def test_a_writer_that_skips_the_last_step_is_refused_a_later_one(shared_pool, submits):
    name = f"skips-{submits}"
    with tidepool.connect(shared_pool.file) as skipping:
        late = skipping.open(name, writer=1, writers=2)
        with tidepool.connect(shared_pool.file) as client:
            sim = client.open(name, writer=0, writers=2)
            sim.step(20).submit()
            sim.finish(20)
        with pytest.raises(tidepool.Conflict, match="writer 0 has ended step 20 last"):
            if submits:
                late.step(30).submit()
                late.flush()
            else:
                wait_until(late.step(30).end)
        assert wait_until(late.step(20).end) is tidepool.Outcome.SAVED
    published(shared_pool, name, 20)
    assert list(tidepool.results(shared_pool.store)[name].steps()) == [20]
