"""In whole steps, the attributes that say what values mean follow the rules of declared fields."""

import contextlib

import numpy as np
import pytest
import xarray

import tidepool
from open_bugs.expecting import expect, open_bug
from support.writing import published

MARKED = {"attributes": {"missing_value": -999.9}}


@pytest.fixture
def sim(shared_pool, request):
    with tidepool.connect(shared_pool.file) as client:
        yield client.open(request.node.name[-70:], writer=0, writers=1)


@pytest.mark.parametrize("puts", [
    [{"abs_error": 0.1, **MARKED}],
    [{"abs_error": 0.1}, {"level": 1, **MARKED}],
    [MARKED, {"level": 1, "abs_error": 0.1}],
    [{}, {"level": 1, **MARKED}, {"level": 2, "abs_error": 0.1}]])
def test_an_error_bound_needs_the_missing_value_as_fill_value(sim, puts):
    with pytest.raises(tidepool.InvalidBlock, match="missing_value would mask nothing"), sim.step(0) as step:
        for options in puts:
            step.put("t", np.ones(3, "float32"), **options)
    with sim.step(0) as step:  # The abandoned attempt has left no mark.
        step.put("t", np.ones(3, "float32"), abs_error=0.1)


def test_a_missing_value_bears_on_its_own_step_and_on_later_ones(shared_pool, sim):
    twin, near = np.array([np.float32(1e20), 1], "float64"), np.array([-1, -1.00000001])
    for number in 0, 1, 0, 1:
        with sim.step(number) as step:
            step.put("twin", twin, attributes=None if number else {"missing_value": 1e20})
            step.put("near", near, as_float32=True, attributes=None if number else {"missing_value": -1})
    with pytest.raises(tidepool.InvalidBlock, match="would mask nothing"), sim.step(2) as step:
        step.put("twin", twin, abs_error=0.1)
    with pytest.raises(tidepool.InvalidBlock, match="first put"), sim.step(2) as step:
        step.put("twin", twin)
        step.put("twin", twin, level=1, **MARKED)
    for number in 0, 1:
        step = published(shared_pool, sim.name, number)
        assert list(step["twin"][...]) == [1e20, 1]
        assert list(step["near"][...] == -1) == [True, False]


def test_a_lossless_field_may_get_its_missing_value_with_a_later_put(shared_pool, sim):
    twin = np.array([np.float32(1e20), 1], "float64")
    for number in 0, 1:
        with sim.step(number) as step:
            step.put("u", twin, level=1)
            step.put("u", twin, attributes={"missing_value": 1e20})
        field = published(shared_pool, sim.name, number)["u"]
        assert field.attributes == {"missing_value": 1e20}
        assert list(field[...]) == list(field.level(1)[...]) == [1e20, 1]


@pytest.mark.parametrize("level", [0, 1])
@pytest.mark.parametrize("name", ["scale_factor", "add_offset", "missing_value", "remark"])
def test_two_puts_of_a_field_cannot_give_an_attribute_two_values(sim, name, level):
    with pytest.raises(tidepool.InvalidBlock, match=f"'{name}'.* as 1 and as 10"), sim.step(0) as step:
        step.put("p", np.ones(4), (0,), (8,), attributes={name: 1})
        step.put("p", np.ones(4), (4,), (8,), level=level, attributes={name: 10})


def test_a_repeated_attribute_counts_in_each_step_that_gives_it(shared_pool):
    with pytest.raises(tidepool.InvalidBlock, match="disagree on attribute 'status'"):
        with tidepool.connect(shared_pool.file) as client:
            sims = [client.open("repeated", writer=writer, writers=2) for writer in (0, 1)]
            for number in range(3):
                sims[0].step(number, attributes={"status": "ok"}).submit()
                sims[1].step(number, attributes={"status": "diverged"} if number == 1 else None).submit()
                status = published(shared_pool, "repeated", number).attributes.get("status")
                assert status == (None if number == 1 else "ok")


def put_half(pool, name, writer, number, values, **options):
    with tidepool.connect(pool.file) as client:
        with client.open(name, "r", writer=writer, writers=2).step(number) as step:
            step.put("t", np.array(values, "float64"), (2 * writer,), (4,), **options)


def test_a_resend_does_not_depend_on_an_earlier_steps_missing_value(shared_pool):
    for numbers in (0, 1), (1, 2):
        with tidepool.connect(shared_pool.file) as client:
            sim = client.open("resent", "r", writer=0, writers=1)
            for number in numbers:
                with sim.step(number) as step:
                    step.put("t", np.array([np.float32(1e20), number], "float64"),
                             attributes=None if number else {"missing_value": 1e20})
    assert list(published(shared_pool, "resent", 2)["t"][...]) == [1e20, 2]


def test_one_writers_missing_value_binds_the_others_and_outlasts_the_helpers(cluster):
    for number in 0, 1:
        if number:
            cluster.kill()
            cluster.start("s1", "s2", "s3")
        for writer in 0, 1:
            put_half(cluster, "twins", writer, number, [np.float32(1e20), 1],
                     attributes=None if number or writer else {"missing_value": 1e20})
        assert list(published(cluster, "twins", number)["t"][...]) == [1e20, 1] * 2


@pytest.mark.parametrize("number", [0, 1])
@pytest.mark.parametrize("option", [{"as_float32": True}, {"abs_error": 0.1}])
def test_cells_that_were_rounded_without_the_missing_value_are_reported(shared_pool, number, option):
    name = f"{min(option)}-{number}"
    with pytest.raises(tidepool.InvalidBlock, match=f"in step {number} .* writer 1 .*'t'.*missing_value"):
        with tidepool.connect(shared_pool.file) as client:
            knowing, other = (client.open(name, writer=writer, writers=2) for writer in (0, 1))
            with knowing.step(0) as step:
                step.put("t", np.ones(2), as_float32="as_float32" in option, **MARKED)
            if number:
                other.step(0).submit()
                knowing.step(1).submit()
            with other.step(number) as step:
                step.put("t", np.ones(2), level=1, **option)
    published(shared_pool, name, number)


@open_bug("a rank rounds its cells before any peer need have given the mark")
def test_data_is_not_rounded_onto_another_writers_missing_value(shared_pool):
    put_half(shared_pool, "rounded", 0, 0, [-1.00000001, 5], as_float32=True)
    with contextlib.suppress(tidepool.InvalidBlock):
        put_half(shared_pool, "rounded", 1, 0, [-1, 5], as_float32=True, attributes={"missing_value": -1})
    expect(published(shared_pool, "rounded", 0)["t"][0] != -1, "the cell reads as a mark")


def test_a_long_attribute_is_stored_once_however_often_it_is_given(shared_pool):
    decks = [{"deck": letter * 100_000} for letter in "ab"]
    given = [(decks[0], decks[0])] * 8 + [(None, None), (None, decks[1]), (decks[0], None), (None, decks[1])]
    with tidepool.connect(shared_pool.file) as client:
        sims = [client.open("decks", writer=writer, writers=2) for writer in (0, 1)]
        for number, pair in enumerate(given):
            for sim, attributes in zip(sims, pair):
                sim.step(number, attributes=attributes).submit()
                sim.flush()
    read = [decks.index(published(shared_pool, "decks", number).attributes) for number in range(12)]
    assert read == [0] * 9 + [1, 0, 1]
    assert sum(file.stat().st_size for file in (shared_pool.store / "decks").rglob("*.pack")) < 800_000


def test_a_dispute_over_a_repeated_long_attribute_is_reported(shared_pool):
    with pytest.raises(tidepool.InvalidBlock, match="step 2 .* disagree on attribute 'deck'"):
        with tidepool.connect(shared_pool.file) as client:
            for writer in 0, 1:
                sim = client.open("rivals", writer=writer, writers=2)
                for number in range(3):
                    deck = {"deck": str(writer) * 1000} if number in (writer, 2) else None
                    sim.step(number, attributes=deck).submit()
                    sim.flush()


def test_a_long_attribute_outlasts_a_dispute(shared_pool):
    with pytest.raises(tidepool.InvalidBlock, match="in step 0 [^.]*disagree[^.]*$"):
        with tidepool.connect(shared_pool.file) as client:
            sims = [client.open("settled", writer=writer, writers=2) for writer in (0, 1)]
            for number in 0, 1:
                sims[0].step(number, attributes={"deck": "a" * 1000}).submit()
                sims[0].flush()
            sims[1].step(0, attributes={"deck": "b" * 1000}).submit()
            sims[1].step(1).submit()
    assert published(shared_pool, "settled", 1).attributes == {"deck": "a" * 1000}


def test_a_moved_step_keeps_its_long_attribute(shared_pool):
    with tidepool.connect(shared_pool.file) as first, tidepool.connect(shared_pool.file) as second:
        overtaken, rival = (client.open("moved", writer=0, writers=1) for client in (first, second))
        for sim, letters in (rival, {0: "x", 1: "y", 2: "z"}), (overtaken, {1: "y", 3: "y"}):
            for number, letter in letters.items():
                sim.step(number, attributes={"deck": letter * 300}).submit()
            sim.flush()
    assert published(shared_pool, "moved", 3).attributes == {"deck": "y" * 300}


def test_a_disputed_attribute_is_absent_until_a_step_gives_it_again(shared_pool):
    with pytest.raises(tidepool.InvalidBlock, match="disagree"), tidepool.connect(shared_pool.file) as client:
        for writer in 0, 1:
            sim = client.open("stale", writer=writer, writers=2, attributes={"declared": 5})
            for number, value in enumerate([5, writer, None, 5]):
                def given(*names):
                    return None if value is None else dict.fromkeys(names, value)

                with sim.step(number, attributes=given("t", "declared") if number else given("t")) as step:
                    step.put("u", np.ones(1), (writer,), (2,), attributes=given("missing_value"))
    steps = [published(shared_pool, "stale", number) for number in range(4)]
    both, mark = {"declared": 5, "t": 5}, {"missing_value": 5}
    assert [step.attributes for step in steps] == [both, {}, {}, both]
    assert [step["u"].attributes for step in steps] == [mark, {}, {}, mark]
    with pytest.raises(tidepool.Error, match="missing_value"):
        xarray.open_dataset(shared_pool.store / "stale", engine="tidepool")


def test_a_writer_keeps_its_missing_value_when_it_connects_again(shared_pool):
    for number in 0, 1:
        with tidepool.connect(shared_pool.file) as client:
            with client.open("again", "r", writer=0, writers=1).step(number) as step:
                step.put("u", np.array([-1, -1.00000001]), as_float32=True,
                         attributes=None if number else {"missing_value": -1})
    assert list(published(shared_pool, "again", 1)["u"][...] == -1) == [True, False]
