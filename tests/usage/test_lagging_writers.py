"""A writer that has used up the quota by running ahead does not shut out the others of its run."""

import itertools

import numpy as np

import tidepool
from faults.test_space import BLOCK
from support.processes import wait_until

SHAPE = (2 * len(BLOCK), *BLOCK.shape[1:])


def put_half(sim, writer, number):
    step = sim.step(number)
    step.put("f", BLOCK, start=(writer * len(BLOCK), 0, 0), shape=SHAPE)
    return step


def is_over_quota(step):
    def answer():
        return "saved" if step.end() else "over the quota" in tidepool.last_error()
    return wait_until(answer, what="a step to be saved or over the quota") != "saved"


def test_the_others_catch_up_and_expiry_then_makes_room(pool):
    pool.run("quota", "ann", "--store", "6MB")
    token = str(pool.token("ann"))
    with tidepool.connect(token, wait_timeout=60) as one, tidepool.connect(token, wait_timeout=60) as two:
        fast = one.open("jet", writer=0, writers=2, keep_last=3)
        slow = two.open("jet", writer=1, writers=2, keep_last=3)
        for last in itertools.count():
            if is_over_quota(refused := put_half(fast, 0, last)):
                break
        refused.submit()
        for number in range(last + 1):
            put_half(slow, 1, number).submit()
    assert last > 3
    values = tidepool.results(str(pool.store))["jet"].wait(last, timeout=60)["f"][...]
    assert np.array_equal(values, np.concatenate([BLOCK] * 2))
