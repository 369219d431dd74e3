"""What follows a step whose writers disagreed on a scalar."""

import itertools
import sys

import numpy as np
import pytest

import tidepool
from support.build import run_program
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


def dispute(pool, sims, number):
    for energy, sim in enumerate(sims):
        with sim.step(number) as step:
            step.put("energy", float(energy))
    assert "energy" not in published(pool, sims[0].name, number)


def test_a_second_disputed_scalar_is_reported_too(shared_pool):
    def refusal():
        try:
            return sims[0].flush() or ""
        except tidepool.InvalidBlock as error:
            return str(error)

    with tidepool.connect(shared_pool.file) as connection:
        sims = [connection.open("disputes", writer=n, writers=2) for n in range(2)]
        for number in range(2):
            dispute(shared_pool, sims, number)
            wait_until(lambda: f"step {number} of" in refusal(), 10, f"the dispute of step {number}")


OTHER_WRITER = """
import os, sys, tidepool
pool = tidepool.connect(sys.argv[1])
for writer in 0, *range(2, 40):
    sim = pool.open("late", "r", writer=writer, writers=40)
    for number in range(3):
        sim.step(number, time=1).submit()
sim.flush()
os._exit(0)
"""


def test_every_dispute_is_reported_although_the_run_is_closed_first(shared_pool):
    """Writer 1 of so many does not keep asking."""
    connection = tidepool.connect(shared_pool.file)
    sim = connection.open("late", "r", writer=1, writers=40)
    for number in range(3):
        sim.step(number, time=number).submit()
    sim.flush()
    run_program(sys.executable, "-c", OTHER_WRITER, shared_pool.file)
    shared_pool.run("close", "late")
    with pytest.raises(tidepool.InvalidBlock, match="in step 0 .*time.* in step 2 .*time"):
        connection.close()
