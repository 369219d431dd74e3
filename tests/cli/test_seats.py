"""A run of whole steps through the life of a pool: watched, stopped, killed, pruned, closed and finished."""

import contextlib

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import tidepool
from support.layout import RunPaths
from support.processes import wait_until
from support.writing import noise, published

CELLS = 3_000_000  # Floats, which make more than one part.


@contextlib.contextmanager
def program(pool, name, writer=0, writers=1):
    with tidepool.connect(pool.file, wait_timeout=60) as client:
        yield client.open(name, run="r", writer=writer, writers=writers)


def end(step):
    wait_until(step.end, timeout=60, what="a step to be saved")


def write(sim, number, values, name="u", **options):
    step = sim.step(number)
    step.put(name, values, **options)
    end(step)


def status_of(pool, name):
    return next(run for run in pool.status()["simulations"] if run["name"] == name)


def test_status_names_the_writers_that_have_not_ended_a_step(shared_pool):
    with program(shared_pool, "watched", 0, 2) as first, program(shared_pool, "watched", 1, 2) as second:
        write(first, 7, np.ones(3))
        end(second.step(7))
        published(shared_pool, "watched", 7)
        write(first, 41, np.ones(3))
        wait_until(lambda: status_of(shared_pool, "watched")["published"] == 1, what="the ledger to hear")
        assert status_of(shared_pool, "watched")["unpublished"] == [
            {"step": 41, "saved": 1, "missing": {"writers": [1]}, "problem": None, "at_fault": {}}]
        text = shared_pool.run("status").stdout
        assert "1 published, up to step 7" in text
        assert "step 41: 1 of 2 writers have ended it; missing writer 1\n" in text
        end(second.step(41))


def test_the_last_of_the_most_writers_has_a_seat(shared_pool):
    with program(shared_pool, "widest", 65535, 65536) as sim:
        write(sim, -3, noise(CELLS))
        assert "step -3: 1 of 65536 writers have ended it; missing writers 0-65534" in shared_pool.run(
            "status").stdout
    with pytest.raises(tidepool.Error, match="65536"), program(shared_pool, "wider", 0, 65537):
        pass


@pytest.mark.parametrize("stop", ["down", "kill"])
def test_a_step_waits_through_a_restart_for_the_only_writer_of_its_fine_level(make_pool, stop):
    pool, coarse, fine = make_pool(3), noise(CELLS), noise(CELLS, seed=1)
    with program(pool, "amr", 0, 2) as sim:
        write(sim, 10, coarse)
    with program(pool, "amr", 1, 2) as sim:
        step = sim.step(10)
        step.put("u", fine, (5,), (2 * CELLS,), level=1)
        sim.flush()
        getattr(pool, stop)()
        pool.up(3)
        assert tidepool.results(pool.store)["amr"].steps() == []
        end(step)
    field = published(pool, "amr", 10)["u"]
    assert_array_equal(field[...], coarse)
    assert_array_equal(field.level(1)[5:5 + CELLS], fine)


def test_two_programs_on_a_seat_never_mix_their_parts(shared_pool):
    with program(shared_pool, "rivals") as one, program(shared_pool, "rivals") as other:
        loser, winner = one.step(1), other.step(1)
        for name in "uv":
            loser.put(name, noise(CELLS))
            winner.put(name, noise(CELLS, seed=1))
        end(winner)
        with pytest.raises(tidepool.Conflict, match="rivals/r has already ended step 1 with other"):
            end(loser)
        write(other, 2, np.ones(3))
    for name in "uv":
        assert_array_equal(published(shared_pool, "rivals", 1)[name][...], noise(CELLS, seed=1))
    published(shared_pool, "rivals", 2)


def test_a_seat_is_found_after_its_steps_are_deleted(make_pool):
    pool = make_pool(3)
    with program(pool, "pruned") as sim:
        for number in (10, 20, 35):
            write(sim, number, np.ones(3))
    published(pool, "pruned", 35)
    pool.down()
    pool.run("rm", "pruned", "--before", 100)
    # As if the store had had no room for it.
    RunPaths(pool.store, "pruned", "r").numbered("digests", 1).unlink()
    with program(pool.up(3), "pruned") as sim:
        with pytest.raises(tidepool.Error, match="35"):
            write(sim, 30, np.ones(3))
        with pytest.raises(tidepool.Conflict, match="deleted"):
            write(sim, 20, np.ones(3))
        write(sim, 10, np.ones(3))
        with pytest.raises(tidepool.Conflict):
            write(sim, 35, np.zeros(3))
        write(sim, 36, np.zeros(3))
    assert_array_equal(published(pool, "pruned", 36)["u"][...], np.zeros(3))


def test_a_closed_run_knows_the_steps_that_it_has(shared_pool):
    with pytest.raises(tidepool.Error, match="closed"), program(shared_pool, "closed", 0, 2) as sim:
        write(sim, 5, noise(CELLS))
        shared_pool.run("close", "closed")
        try:
            write(sim, 5, noise(CELLS))
        except tidepool.Error as error:
            pytest.fail(f"a saved step was refused: {error}")
        with pytest.raises(tidepool.Conflict):
            write(sim, 5, noise(CELLS, seed=1))
        write(sim, 6, noise(CELLS))


def test_an_abandoned_step_does_not_keep_a_run_from_finishing(shared_pool):
    with program(shared_pool, "done") as sim:
        write(sim, 5, noise(CELLS))
        with pytest.raises(ZeroDivisionError), sim.step(6) as step:
            step.put("u", noise(3 * CELLS))
            raise ZeroDivisionError
        sim.finish(5)
    wait_until(RunPaths(shared_pool.store, "done", "r").closed.exists, what="the end")
    with program(shared_pool, "done") as late:
        write(late, 5, noise(CELLS))
        late.finish(5)
