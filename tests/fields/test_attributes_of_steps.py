"""In whole steps, the attributes that say what values mean follow the rules of declared fields."""

import numpy as np
import pytest

import tidepool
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
        step.put("near", near, as_float32=True)
        step.put("near", near, as_float32=True, level=1, **MARKED)
    for number in 0, 1:
        step = published(shared_pool, sim.name, number)
        assert list(step["twin"].mask(step["twin"][...])) == [True, False]
        assert step.analysis["twin"]["max"] == 1
        assert list(step["near"][...] == -1) == [True, False]


def test_a_lossless_field_may_get_its_missing_value_with_a_later_put(shared_pool, sim):
    twin = np.array([np.float32(1e20), 1], "float64")
    for number in 0, 1:
        with sim.step(number) as step:
            step.put("u", twin, level=1)
            step.put("u", twin, attributes={"missing_value": 1e20})
        field = published(shared_pool, sim.name, number)["u"]
        assert field.attributes == {"missing_value": 1e20}
        for level in field, field.level(1):
            assert list(level.mask(level[...])) == [True, False] and level.analysis["max"] == 1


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
    field = published(shared_pool, "resent", 2)["t"]
    assert list(field.mask(field[...])) == [True, False] and field.analysis["mean"] == 2


def test_one_writers_missing_value_binds_the_others_and_outlasts_the_helpers(cluster):
    for number in 0, 1:
        if number:
            cluster.kill()
            cluster.start("s1", "s2", "s3")
        for writer in 0, 1:
            put_half(cluster, "twins", writer, number, [np.float32(1e20), 1],
                     attributes=None if number or writer else {"missing_value": 1e20})
        field = published(cluster, "twins", number)["t"]
        assert list(field.mask(field[...])) == [True, False] * 2
        assert (field.analysis["mean"], field.analysis["fill_count"]) == (1, 2)


@pytest.mark.parametrize("number", [0, 1])
@pytest.mark.parametrize("option", [{"as_float32": True}, {"abs_error": 0.1}])
def test_cells_that_were_rounded_without_the_missing_value_are_not_published(shared_pool, number, option):
    name = f"{min(option)}-{number}"
    with pytest.raises(tidepool.InvalidBlock, match=f"step {number} .*writer 1 .*'t'.*missing_value"):
        with tidepool.connect(shared_pool.file) as client:
            knowing, other = (client.open(name, writer=writer, writers=2) for writer in (0, 1))
            with knowing.step(0) as step:
                step.put("t", np.ones(2), as_float32="as_float32" in option, **MARKED)
            if number:
                other.step(0).submit()
                knowing.step(1).submit()
            with other.step(number) as step:
                step.put("t", np.ones(2), level=1, **option)
            other.finish(number, 30)
    assert number not in tidepool.results(shared_pool.store)[name].steps()


def test_data_is_not_rounded_onto_another_writers_missing_value(shared_pool):
    put_half(shared_pool, "rounded", 0, 0, [-1.00000001, 5], as_float32=True)
    with pytest.raises(tidepool.InvalidBlock, match="writer 0 has rounded field 't'"):
        with tidepool.connect(shared_pool.file) as client:
            sim = client.open("rounded", "r", writer=1, writers=2)
            with sim.step(0) as step:
                step.put("t", np.array([-1.0, 5]), (2,), (4,), as_float32=True,
                         attributes={"missing_value": -1})
            sim.finish(0, 30)
    assert not tidepool.results(shared_pool.store)["rounded"].steps()
