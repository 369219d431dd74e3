"""Fields whose levels, shape or kind differ from step to step."""

import numpy as np
import pytest

from support import whole_steps

simulation = whole_steps.simulation


@pytest.mark.parametrize("static", [0, 1])
def test_a_static_level_stays_in_steps_that_put_another(simulation, static):
    def fill(step):
        if step.number == 0:
            step.put("terrain", np.full(4, 7.0), level=static, static=True)
        step.put("terrain", np.full(4, float(step.number)), level=1 - static)

    run = simulation.write([0, 1], fill)
    assert list(run[1]["terrain"].levels) == [0, 1]
    assert list(run.series("terrain", 3, level=static).values) == [7, 7]
    assert list(run.series("terrain", 3, level=1 - static).values) == [0, 1]


@pytest.mark.parametrize("shapes, components, same, other", [
    ([(8, 4), (8, 3)], True, (5, 2), (5, -1)),
    ([(8, 4), (8, 3)], True, (5, [2, 0, 1]), (5, [2, 0, -2])),
    ([(8, 4), (8, 3)], True, np.s_[:, :3], 5),
    ([(10, 4), (12, 4)], False, ([[0], [9]], [1, 2]), ([[0, 9, -4, 1], [2, 3, 4, 5]], np.arange(4)))])
def test_a_series_refuses_only_an_index_that_changes_its_meaning(simulation, shapes, components, same, other):
    arrays = [np.random.default_rng(0).random(shape) for shape in shapes]
    run = simulation.write([0, 1], lambda step: step.put(
        "u", arrays[step.number], components=shapes[step.number][1] if components else 1))
    assert np.array_equal(run.series("u", same).values, [array[same] for array in arrays])
    with pytest.raises(IndexError, match="in step 0"):
        run.series("u", other)


@pytest.mark.parametrize("values", [(np.ones(3), 7.0), (7.0, np.ones(1)), (np.ones(3, "uint8"), "abc")])
def test_a_series_refuses_a_field_that_changes_its_kind(simulation, values):
    run = simulation.write([0, 1], lambda step: step.put("a", values[step.number]))
    with pytest.raises(IndexError, match="another kind of field in step 0"):
        run.series("a")
