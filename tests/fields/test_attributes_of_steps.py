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
        step.put("twin", twin)
        step.put("twin", twin, level=1, **MARKED)
    for number in 0, 1:
        step = published(shared_pool, sim.name, number)
        assert list(step["twin"][...]) == [1e20, 1]
        assert list(step["near"][...] == -1) == [True, False]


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
                assert published(shared_pool, "repeated", number).attributes == {"status": "ok"}
