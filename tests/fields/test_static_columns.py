"""A table's columns have one length in every step, though some are static."""

import numpy as np
import pytest

import tidepool


def write(pool, name, later):
    with tidepool.connect(pool.file) as client:
        sim = client.open(name, writer=0, writers=1)
        with sim.step(0) as step:
            step.append("nodes", {"x": np.arange(4.0), "T": np.zeros(4)}, static={"x": True})
        for number, (table, columns) in enumerate(later, 1):
            with sim.step(number) as step:
                step.append(table, columns)
        sim.finish(len(later), 30)


@pytest.mark.parametrize("rows", [3, 6])
def test_a_step_whose_rows_a_static_column_does_not_fit_is_not_published(shared_pool, rows):
    with pytest.raises(tidepool.InvalidBlock, match=f"'nodes/T' has {rows} rows, but .* 'nodes/x' has 4"):
        write(shared_pool, f"unfit-{rows}", [("nodes", {"T": np.ones(4)}), ("nodes", {"T": np.ones(rows)})])
    assert tidepool.results(shared_pool.store)[f"unfit-{rows}"].steps() == [0, 1]


def test_a_step_may_give_the_column_anew_or_have_other_tables(shared_pool):
    write(shared_pool, "anew", [("nodes", {"x": np.ones(3), "T": np.ones(3)}),
                                ("nodes/more", {"T": np.ones(2)})])
    run = tidepool.results(shared_pool.store)["anew"]
    assert [len(run[number]["nodes/x"]) for number in (0, 1, 2)] == [4, 3, 4]
