"""The solver that refines its mesh as it runs."""

import sys

import numpy as np

import tidepool
from support.build import ROOT, run_program
from support.launchers import OPEN_MPI

LAST, DT = 40, 0.6 / 256


def solve(pool, ranks, monkeypatch):
    monkeypatch.setenv("TIDEPOOL_RUN", f"on-{ranks}")
    solver = ROOT / "examples/amr/advect.py"
    run_program(*OPEN_MPI, "-n", ranks, sys.executable, "-m", "mpi4py", solver, pool.file, LAST)
    run = tidepool.results(pool.store)["advect"]
    run.wait(LAST, timeout=60)
    return run


def test_the_levels_follow_the_disc_on_any_number_of_ranks(shared_pool, monkeypatch):
    alone, shared = (solve(shared_pool, ranks, monkeypatch) for ranks in (1, 3))
    assert alone.steps() == shared.steps()
    assert len({tuple(sorted(shared[number]["dye"].level(2).boxes())) for number in shared.steps()}) > 3
    for number in shared.steps():
        step = shared[number]
        levels = [step["dye"].level(level) for level in range(3)]
        assert sum(len(level.boxes()) for level in levels) == step["blocks"][...]
        for level, field in enumerate(levels):
            np.testing.assert_array_equal(field[...], alone[number]["dye"].level(level)[...])
        means = levels[2][...].reshape(64, 4, 64, 4).mean((1, 3))
        assert 0.02 < np.isfinite(means).mean() < 0.5
        assert np.nanmax(np.abs(means - levels[0][...])) <= (2e-6 if number > 0 else 1)

        centre = 0.3 + DT * number * np.array([0.5, 1])
        places = (np.mgrid[:64, :64] + 0.5) / 64
        assert np.allclose([np.average(axis, weights=levels[0][...]) for axis in places], centre, atol=0.005)
        assert sorted(step["tracers/id"][...]) == list(range(100))
        radii = np.hypot(step["tracers/y"][...] - centre[0], step["tracers/x"][...] - centre[1])
        assert np.abs(radii - 0.2).max() <= 2e-6
