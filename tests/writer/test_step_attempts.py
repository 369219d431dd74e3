"""What becomes of a writer's attempts at whole steps: refused, abandoned, repeated or left open."""

import contextlib
import os
import random
import re
import subprocess
import sys
import time

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import tidepool
from support.processes import wait_until
from support.writing import noise, paused, published
from writer.ranks import assert_quiet, run, store_away

ONES = np.ones(4)
SEVERAL_PARTS = 5_000_000  # Floats.


def connected(pool):
    return tidepool.connect(pool.file, wait_timeout=60)


@pytest.fixture
def connection(shared_pool):
    with connected(shared_pool) as made:
        yield made


def end(step):
    wait_until(step.end, timeout=60, what="a step to be saved")


def write(sim, number, values):
    with sim.step(number) as step:
        step.put("u", values)
        end(step)


MISTAKES = {
    "outside the domain": lambda step: step.put("v", ONES, (1,), (4,)),
    "starts at -1": lambda step: step.put("v", ONES, (-1,), (4,)),
    "needs the shape": lambda step: step.put("v", ONES, (0,)),
    "1 axes, its start 2": lambda step: step.put("v", ONES, (0, 0), (4,)),
    "not an integer": lambda step: step.put("v", ONES, (0.5,), (8,)),
    "must be from 0 to 63": lambda step: step.put("v", ONES, level=64),
    "exactly one of": lambda step: step.put("v", ONES, abs_error=1, rel_error=0.1),
    "abs_eror": lambda step: step.put("v", ONES, abs_eror=1),
    "declare their fields": lambda step: step.put("v", ONES, every=2),
    "float16": lambda step: step.put("v", ONES.astype("float16")),
    "foreign byte order": lambda step: step.put("v", ONES.astype(">f8")),
    "values are object": lambda step: step.put("v", None),
    "name": lambda step: step.put("", ONES),
    "NUL": lambda step: step.put("v", "a\0b"),
    "must agree.*shape": lambda step: step.put("u", ONES, (4,), (8,)),
    "float64 with 1 axes on level 0": lambda step: step.put("u", [1], level=1, fill_value=0),
    "level 1 may have holes.*fill value": lambda step: step.put("v", [1], (0,), (2,), level=1),
    "is an array in this step": lambda step: step.put("u", 1.0),
    "another value": lambda step: [step.put("dt", value) for value in (1, 1, 2)],
    "has 3 rows": lambda step: step.append("e", {"x": ONES, "y": ONES[1:]}),
    "has the columns": lambda step: [step.append("e", {name: ONES}) for name in "xy"],
    "no columns": lambda step: step.append("e", {}),
    "without a slash": lambda step: step.append("e", {"x/y": ONES}),
    "not one of its columns": lambda step: step.append("e", {"x": ONES}, abs_error={"y": 1}),
    "float32 cannot hold": lambda step: step.put("v", ONES * 1e300, as_float32=True),
    "4096 fields": lambda step: [step.put(f"v{field}", 1) for field in range(4096)],
    "limit is 4 GiB": lambda step: step.put("v", np.broadcast_to(ONES, (2**27 + 1, 4))),
    "attributes have.*limit is 4194304": lambda step: step.set_attributes({"a": "a" * (4 << 20)}),
    "text 'v' has.*limit": lambda step: step.put("v", "a" * ((4 << 20) + 1)),
}


def test_a_failed_put_names_its_cause_and_abandons_only_its_attempt(shared_pool, connection):
    sim = connection.open("mistakes", writer=0, writers=1)
    write(sim, 1, ONES)
    for cause, mistake in MISTAKES.items():
        with pytest.raises(tidepool.InvalidBlock, match=f"step 2 of writer 0 .* was abandoned.*{cause}"):
            with sim.step(2) as step:
                step.put("u", ONES)
                with pytest.raises(tidepool.InvalidBlock, match=cause):
                    mistake(step)
    write(sim, 2, 2 * ONES)
    for number in 1, 2:
        step = published(shared_pool, "mistakes", number)
        assert (list(step), step["u"][0]) == (["u"], number)


def test_calls_out_of_order_are_refused(connection):
    for cause, arguments in {"writer is 2": {"writer": 2, "writers": 2}, "both of": {"writers": 2},
                             "1 to 65536": {"writer": 0, "writers": 65537},
                             "writers is 0.* 1 to 65536": {"writer": 0, "writers": 0}}.items():
        with pytest.raises(tidepool.Invalid, match=cause):
            connection.open("order", **arguments)
    with pytest.raises(tidepool.Invalid, match="declares its fields"):
        connection.open("declared", fields={"u": tidepool.Field((4,), "int8", 1)}).step(0)
    sim = connection.open("order", writer=0, writers=1)
    step = sim.step(10)
    for call in sim.step, sim.finish:
        with pytest.raises(tidepool.Invalid, match="step 10 .* is still open"):
            call(20)
    end(step)
    for cause, call in {"takes nothing more": lambda: step.put("u", 1), "must rise": lambda: sim.step(5),
                        "has ended step 10 last": lambda: sim.finish(20),
                        "takes no blocks": lambda: sim.put(0, "u", 0, (0,), ONES),
                        "must be finite": lambda: sim.step(20, time=np.nan),
                        "first step alone": lambda: sim.step(20).put("u", ONES, static=True)}.items():
        with pytest.raises(tidepool.Invalid, match=cause):
            call()
    sim.finish(10)
    with pytest.raises(tidepool.Closed, match="finished with step 10"):
        sim.step(20)


def test_the_saved_parts_of_an_abandoned_attempt_are_never_published(shared_pool, connection):
    sim = connection.open("abandoned", writer=0, writers=1)
    with pytest.raises(ZeroDivisionError), sim.step(3) as step:
        step.put("stale", noise(SEVERAL_PARTS))
        sim.flush()
        raise ZeroDivisionError
    with sim.step(3) as step:
        step.put("stale", 1)
        step.abandon()
    values = noise(SEVERAL_PARTS, seed=1)
    write(sim, 3, values)
    step = published(shared_pool, "abandoned", 3)
    assert list(step) == ["u"]
    assert_array_equal(step["u"][...], values)


def test_a_new_program_goes_on_from_its_seat_and_may_send_steps_again(shared_pool, connection):
    values = {10: ONES, 20: noise(SEVERAL_PARTS), 30: 3 * ONES, 40: 4 * ONES}
    with tidepool.connect(shared_pool.file) as first:
        sim = first.open("again", writer=0, writers=1)
        for number in 10, 20, 30:
            write(sim, number, values[number])
    sim = connection.open("again", writer=0, writers=1)
    for number in 10, 30:
        with pytest.raises(tidepool.Conflict):
            write(sim, number, -ONES)
    for number in 20, 30, 40:
        write(sim, number, values[number])
    for number, sent in values.items():
        assert_array_equal(published(shared_pool, "again", number)["u"][...], sent)


@pytest.mark.parametrize("writers", [1, 2], ids=["published", "open"])
def test_a_connection_that_opened_its_seat_earlier_may_send_steps_again(shared_pool, connection, writers):
    name = f"early-{writers}"
    values = {10: ONES, 20: noise(SEVERAL_PARTS), 30: 3 * ONES, 40: 4 * ONES, 50: ONES, 60: ONES, 70: ONES}
    early = connection.open(name, writer=0, writers=writers)
    with tidepool.connect(shared_pool.file) as other:
        sim = other.open(name, writer=0, writers=writers)
        for seat, number in (sim, 10), (sim, 20), (sim, 30), (early, 20), (early, 40), (sim, 40):
            write(seat, number, values[number])
        for number in 50, 60:
            write(sim, number, values[number])
    with pytest.raises(tidepool.Conflict, match="step 60"):
        write(early, 60, -ONES)
    write(early, 70, values[70])
    for writer in range(1, writers):
        last = connection.open(name, writer=writer, writers=writers)
        for number in values:
            last.step(number).submit()
    for number, sent in values.items():
        assert_array_equal(published(shared_pool, name, number)["u"][...], sent)


def test_a_connection_that_another_has_overtaken_may_end_a_new_step(shared_pool, connection):
    early = connection.open("overtaken", writer=0, writers=1)
    with tidepool.connect(shared_pool.file) as other:
        write(other.open("overtaken", writer=0, writers=1), 10, ONES)
    write(early, 20, 2 * ONES)
    assert_array_equal(published(shared_pool, "overtaken", 20)["u"][...], 2 * ONES)


@pytest.mark.parametrize("lead", [1, 5, 20])
def test_an_overtaken_connection_may_submit_a_row_of_new_steps(shared_pool, connection, lead):
    late = connection.open(f"row-{lead}", writer=0, writers=1)
    with tidepool.connect(shared_pool.file) as other:
        sim = other.open(late.name, writer=0, writers=1)
        for number in range(lead):
            write(sim, number, number * ONES)
    with paused(shared_pool):
        for number in range(lead, lead + 12):
            with late.step(number) as step:
                step.put("u", number * ONES)
        last = late.step(lead + 12)
    late.flush()
    with last:
        last.put("u", last.number * ONES)
    late.finish(last.number)
    published(shared_pool, late.name, last.number)
    series = tidepool.results(shared_pool.store)[late.name].series("u", 0)
    assert list(series.steps) == list(series.values) == list(range(lead + 13))


def test_an_overtaken_connection_may_end_a_step_of_several_parts(shared_pool, connection):
    early, values = connection.open("pinned", writer=0, writers=1), noise(SEVERAL_PARTS)
    with tidepool.connect(shared_pool.file) as other:
        write(other.open("pinned", writer=0, writers=1), 10, ONES)
    write(early, 20, values)
    assert_array_equal(published(shared_pool, "pinned", 20)["u"][...], values)


TAKING_TURNS = f"""
def opened():
    return tidepool.connect(sys.argv[1]).open(sys.argv[2], "r", writer=0, writers=1)
def write(sim, number, shape=1):
    with sim.step(number) as step:
        step.put("u", numpy.full(shape, number, "float32"))
large = {SEVERAL_PARTS}
"""


def test_a_connection_may_end_steps_of_several_parts_in_turns_with_a_fork(shared_pool):
    assert_quiet(run(shared_pool, "turns", TAKING_TURNS + """
sim = opened()
for number in 0, 3:
    if os.fork() == 0:
        write(own := opened(), number); own.flush(); os._exit(0)
    os.wait()
    write(sim, number + 1); write(sim, number + 2, large); sim.flush()
sim.finish(5)"""))
    assert [published(shared_pool, "turns", number)["u"][...].max() for number in range(6)] == list(range(6))


@pytest.mark.parametrize("resent, small", [([3], []), ([2], []), ([1, 3], [4])])
def test_an_overtaken_connection_may_end_a_step_behind_its_resends(shared_pool, connection, resent, small):
    name = f"resent-{resent[0]}"
    early, values = connection.open(name, writer=0, writers=1), noise(SEVERAL_PARTS)
    write(early, 0, 0 * ONES)
    with tidepool.connect(shared_pool.file) as other:
        sim = other.open(name, writer=0, writers=1)
        for number in 1, 2, 3:
            write(sim, number, number * ONES)
    with paused(shared_pool):
        for number in *resent, *small:
            with early.step(number) as step:
                step.put("u", number * ONES)
        with early.step(5) as step:
            step.put("u", values)
    early.finish(5)
    assert_array_equal(published(shared_pool, name, 5)["u"][...], values)
    assert tidepool.results(shared_pool.store)[name].steps() == [0, 1, 2, 3, *small, 5]


@pytest.mark.parametrize("wrong", [15, 20], ids=["between", "other-values"])
def test_a_wrong_resend_does_not_take_the_next_step_with_it(shared_pool, connection, wrong):
    name = f"wrong-{wrong}"
    early = connection.open(name, writer=0, writers=1)
    with tidepool.connect(shared_pool.file) as other:
        sim = other.open(name, writer=0, writers=1)
        for number in 10, 20:
            write(sim, number, ONES)
    with paused(shared_pool):
        for number in wrong, 30:
            with early.step(number) as step:
                step.put("u", number * ONES)
    with pytest.raises(tidepool.Conflict, match=rf"1 put.*\(step {wrong} of writer 0\)"):
        early.flush()
    write(early, 40, ONES)
    published(shared_pool, name, 40)
    series = tidepool.results(shared_pool.store)[name].series("u", 0)
    assert (list(series.steps), list(series.values)) == ([10, 20, 30, 40], [1, 1, 30, 1])


def test_an_overtaken_connection_may_send_a_step_twice(shared_pool, connection):
    early = connection.open("twice-over", writer=0, writers=1)
    with tidepool.connect(shared_pool.file) as other:
        sim = other.open("twice-over", writer=0, writers=1)
        for number in 1, 2, 3:
            write(sim, number, ONES)
    with paused(shared_pool):
        for number in 2, 2, 3:
            with early.step(number) as step:
                step.put("u", ONES)
    early.flush()


def test_a_connection_that_another_program_has_overtaken_may_send_a_step_twice(shared_pool, connection):
    early = connection.open("programs", "r", writer=0, writers=1)
    assert_quiet(run(shared_pool, "programs", TAKING_TURNS + "write(sim := opened(), 10); sim.flush()"))
    write(early, 20, noise(SEVERAL_PARTS))


@pytest.mark.parametrize("seed", range(int(os.environ.get("TIDEPOOL_TURNS", 4))))
def test_connections_that_take_turns_with_resends_and_large_steps_get_no_conflict(shared_pool, seed):
    chance, name, sent = random.Random(seed), f"turns-{seed}", {}
    with connected(shared_pool) as one, connected(shared_pool) as other:
        sims = [each.open(name, writer=0, writers=1) for each in (one, other)]
        for turn in range(6):
            sim = sims[turn % 2]
            with paused(shared_pool) if chance.random() < 0.5 else contextlib.nullcontext():
                # Only the pool knows an older step than the last that this connection has written.
                numbers = sorted(chance.choices(list(sent)[-2:], k=chance.randrange(3))) if sent else []
                for _ in range(chance.randrange(2, 4)):
                    sent[number := max(sent, default=0) + 2] = chance.choice([1, 1, SEVERAL_PARTS])
                    numbers += [number] * chance.choice([1, 1, 2])
                for number in numbers:
                    with sim.step(number) as step:
                        step.put("u", np.full(sent[number], number, "float32"))
            sim.flush(timeout=60)
        sims[0].finish(max(sent))
    results = tidepool.results(shared_pool.store)[name]
    assert [(number, results[number]["u"][...].max()) for number in results.steps()] == [(n, n) for n in sent]


def test_a_step_of_several_parts_needs_no_store_for_its_index(make_pool):
    pool = make_pool(3)
    with tidepool.connect(pool.file, wait_timeout=30) as connection:
        sim = connection.open("jet", writer=0, writers=1)
        write(sim, 0, ONES)
        published(pool, "jet", 0)
        with store_away(pool):
            for number in 1, 2:
                write(sim, number, noise(SEVERAL_PARTS))
    assert published(pool, "jet", 2)


def test_a_look_at_the_seat_lets_no_step_pass_those_that_wait(shared_pool, connection):
    late = connection.open("passed", writer=0, writers=1)
    with tidepool.connect(shared_pool.file) as other:
        sim = other.open("passed", writer=0, writers=1)
        for number in range(4):
            sim.step(number).submit()
    with late.step(4) as step:  # It is still being compressed when the pool says where the seat stands.
        step.put("u", noise((128, 128, 128)), abs_error=1e-3, codec="best")
    connection.open("passed", writer=0, writers=1).step(5).submit()
    late.flush()
    published(shared_pool, "passed", 5)
    assert tidepool.results(shared_pool.store)["passed"].steps() == list(range(6))


def test_steps_that_are_begun_again_after_a_conflict_are_saved(shared_pool, connection):
    late = connection.open("anew", writer=0, writers=1)
    with tidepool.connect(shared_pool.file) as other:
        write(other.open("anew", writer=0, writers=1), 0, ONES)
    with paused(shared_pool):
        with late.step(1) as step:
            step.put("grid", ONES, static=True)  # So it cannot be moved.
        for number in range(2, 13):
            late.step(number).submit()
    with pytest.raises(tidepool.Conflict):
        late.flush()
    for number in range(1, 13):
        late.step(number).submit()
    late.flush()
    published(shared_pool, "anew", 12)
    assert tidepool.results(shared_pool.store)["anew"].steps() == list(range(13))


def test_the_steps_behind_a_conflict_fail_with_it(shared_pool, connection):
    loser = connection.open("rivals", writer=0, writers=1)
    with tidepool.connect(shared_pool.file) as other:
        write(other.open("rivals", writer=0, writers=1), 50, ONES)
    with paused(shared_pool):
        for number in 1, 2:
            loser.step(number).submit()
    with pytest.raises(tidepool.Conflict, match="step 1 of writer 0; step 2 of writer 0"):
        loser.flush()
    write(connection.open("rivals", writer=0, writers=1), 60, ONES)
    published(shared_pool, "rivals", 60)
    assert tidepool.results(shared_pool.store)["rivals"].steps() == [50, 60]


def test_a_silent_pool_answers_end_in_time_and_times_a_put_out(make_pool):
    pool = make_pool(3)
    with tidepool.connect(pool.file, buffer_bytes=1 << 20) as connection:
        sim = connection.open("silent", writer=0, writers=1)
        with paused(pool):
            with pytest.raises(tidepool.Timeout, match="buffer is full.*part 1 of step 5 of writer 0"):
                sim.step(5).put("u", noise(SEVERAL_PARTS), timeout=0.3)
            step = sim.step(5)
            step.put("u", ONES)
            began = time.monotonic()
            assert step.end() is tidepool.Outcome.BUSY
            assert time.monotonic() - began < 2
            with pytest.raises(tidepool.Invalid, match="not saved yet"):
                sim.step(6)
        end(step)
        assert step.end() is tidepool.Outcome.SAVED
        with paused(pool):
            with sim.step(6) as step:
                pass
            assert step.end() is tidepool.Outcome.IN_DOUBT
        sim.flush()
        assert step.end() is tidepool.Outcome.SAVED
    assert_array_equal(published(pool, "silent", 5)["u"][...], ONES)


def test_a_step_that_end_left_busy_fails_the_close(make_pool):
    pool = make_pool(3)
    connection = tidepool.connect(pool.file)
    step = connection.open("busy", writer=0, writers=1).step(5)
    with paused(pool):
        assert step.end() is tidepool.Outcome.BUSY
    with pytest.raises(tidepool.Error, match="step 5 of writer 0 .* is not saved"):
        connection.close()


@pytest.mark.parametrize("writers, ending, cause", [
    (1, "", "step 7 of writer 0 of careless/.* was begun but never ended"),
    (3, "step.submit()", "step 7 of careless/.* has not been ended by 2 of its 3 writers: writers 1, 2")])
def test_a_program_that_exits_without_its_step_fails(shared_pool, monkeypatch, writers, ending, cause):
    monkeypatch.delenv("TIDEPOOL_RUN")
    program = (f"import tidepool; pool = tidepool.connect({str(shared_pool.file)!r}); "
               f"step = pool.open('careless', writer=0, writers={writers}).step(7); "
               f"step.put('u', 1); {ending}")
    ended = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, timeout=60)
    assert ended.returncode == 120
    assert re.search(cause, ended.stderr), ended.stderr
