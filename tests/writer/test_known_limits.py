"""The known issues and limits of writing. journal/ says why each stays."""


import numpy as np
import pytest

import tidepool
from support import by_hand
from support.processes import wait_until
from support.writing import published, save
from writer.ranks import run

FIELDS = {"u": tidepool.Field((8,), "float32", 2, lossless=True)}
BLOCK = np.ones(4, "float32")


class Shown(Exception):
    """The issue, and not a broken set-up."""


def known(reason):
    return pytest.mark.xfail(strict=True, raises=Shown, reason=reason)


@known("steps are published in order, with no gap")
def test_a_complete_step_is_published_behind_one_that_lacks_a_block(shared_pool):
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open("behind", fields=FIELDS)
        for step, block in (0, 0), (1, 0), (1, 1):
            save(sim, step, "u", block, (4 * block,), BLOCK)
    shared_pool.run("close", "behind")
    if 1 not in tidepool.results(shared_pool.store)["behind"].steps():
        raise Shown


@known("a run's open steps are limited")
def test_a_rank_may_be_any_number_of_steps_ahead_of_its_peer(shared_pool):
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open("ahead", fields=FIELDS)
        save(sim, 99_999, "u", 0, (0,), BLOCK)
        if not any(sim.send(100_000, "u", 0, (0,), BLOCK) for _ in range(2)):
            raise Shown


def test_a_removed_run_s_handle_cannot_send_to_its_namesake(shared_pool):
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open("namesake", "r", fields=FIELDS)
        for block in 0, 1:
            save(sim, 0, "u", block, (4 * block,), BLOCK)
        published(shared_pool, "namesake", 0)
        shared_pool.run("close", "namesake")
        by_hand.remove(shared_pool.store / "namesake")
        # A helper that is slow to see the removal says that the run is closed.
        anew = "start(2, run='r'); put([0], 0); put([0], 1)"
        wait_until(lambda: run(shared_pool, "namesake", anew).returncode == 0, what="the new run")
        with pytest.raises(tidepool.Closed, match="has been removed from the store"):
            save(sim, 1, "u", 0, (0,), BLOCK)
        with pytest.raises(tidepool.Closed, match="has been removed from the store"):
            client.close()
