"""The compiled interfaces write the same whole step."""

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

import tidepool
from support.build import BUILD, run_program
from support.writing import published


@pytest.mark.parametrize("rank", ["steps_c_rank", "steps_rank", "steps_fortran_rank"])
def test_a_whole_step_reads_back(shared_pool, rank):
    said = run_program(BUILD / "bin" / rank, shared_pool.file).stdout
    assert f"step 4 of writer 0 of {rank}/0 was abandoned, because" in said
    assert list(published(shared_pool, rank, 50)) == []
    run = tidepool.results(shared_pool.store)[rank]
    assert run.steps() == [41, 50]
    step = run[41]
    assert (step.time, step.cycle, step.attributes) == (0.5, 7, {"title": "test"})
    assert (step["u"].attributes, step["dt"].units) == ({"long_name": "speed"}, "s")
    assert (step["dt"][...], step["done"][...], step["note"][...]) == (0.25, True, "text")
    assert_array_equal(step["u"][...], np.arange(24).reshape(4, 6)[1:-1, 1:-1])
    assert_allclose(step["u"].level(1)[1], [np.nan, np.nan, *range(6)], atol=1e-3)
    assert_array_equal(step["ions/id"][...], [5, 6])
    assert_allclose(step["ions/v"][...], np.arange(6).reshape(2, 3), atol=1e-3)
