"""A long attribute is stored once, for as long as a step has it, and no step depends on another's."""

import numpy as np
import pytest

import tidepool
from support.layout import RunPaths
from support.sized_runs import KIB, write_step
from support.writing import published
from usage.test_remains import change_an_attribute_in_each_step, deck
from usage.users import bytes_in


@pytest.mark.parametrize("length", [400, 40_000])
def test_a_repeated_attribute_outlasts_the_deletion_of_its_dispute(pool, connect, length):
    sims = [connect(pool.file).open("jet", "0", writer=writer, writers=2) for writer in range(2)]

    def write(writer, number, given=None):
        with sims[writer].step(number) as step:
            step.put("u", np.ones(1), (writer,), (2,), attributes={"deck": given} if given else {})

    text = "a" * length
    for number, given in enumerate([text, None, text]):
        write(0, number, given)
        sims[0].flush()
    write(1, 0, "b" * length)
    write(1, 1)
    run = tidepool.results(pool.store)["jet"]
    assert "deck" not in run.wait(1, timeout=60)["u"].attributes
    pool.run("rm", "jet", "--before", 1)
    write(1, 2)
    assert run.wait(2, timeout=60)["u"].attributes == {"deck": text}


@pytest.mark.parametrize("is_blocking", [False, True])
def test_a_long_attribute_is_stored_once_however_often_it_is_given(pool, connect, is_blocking):
    client = connect(pool.file)
    sims = [client.open("jet", "0", writer=writer, writers=8) for writer in range(8)]
    for number in range(5):
        for writer, sim in enumerate(sims):
            step = sim.step(number)
            step.put("u", np.full(1, number), (writer,), (8,), attributes={"short": 1, **deck("a")})
            while is_blocking and step.end() != tidepool.Outcome.SAVED:
                pass
            step.submit()
    field = published(pool, "jet", 4)["u"]
    assert field.attributes == {"short": 1, **deck("a")} and list(field[...]) == [4] * 8
    pool.down()
    assert bytes_in(RunPaths(pool.store, "jet").folder) < 100 * KIB


def test_a_step_with_another_long_attribute_is_no_resend(pool):
    def job(mark):
        with tidepool.connect(pool.file) as client:
            write_step(client.open("jet", "0", writer=0, writers=1), 0, attributes=deck(mark))

    job("a")
    job("a")
    with pytest.raises(tidepool.Conflict):
        job("b")


def test_the_attributes_of_expired_steps_go(pool, connect):
    change_an_attribute_in_each_step(pool, connect(pool.file), 1, keep_last=1)
    pool.down()
    pool.run("upkeep", "jet")
    assert bytes_in(RunPaths(pool.store, "jet").folder / "attributes") < 60 * KIB
    assert published(pool, "jet", 9)["u"].attributes == {"constant": "c" * KIB, **deck(9)}


def test_a_reader_that_still_has_a_deleted_step_gets_no_other_steps_attributes(pool, connect):
    change_an_attribute_in_each_step(pool, connect(pool.file), 1)
    held = [published(pool, "jet", number) for number in range(9)]
    pool.run("rm", "jet", "--before", 9)
    for step in held:
        with pytest.raises(KeyError, match="deleted"):
            step.attributes
    pool.run("close", "jet")
    pool.run("rm", "jet", "--all")
    assert bytes_in(pool.store / "jet") < 10 * KIB
