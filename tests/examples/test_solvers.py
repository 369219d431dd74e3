"""The example solvers, built against an installed Tidepool and run under mpirun."""

import os
import signal
import subprocess
import sys

import numpy as np
import pytest

import tidepool
from support.build import ROOT, run_program
from support.launchers import OPEN_MPI
from support.processes import kill_and_wait, pids_working_in
from support.writing import published


@pytest.fixture(scope="module")
def programs(prefix, tmp_path_factory):
    build = tmp_path_factory.mktemp("examples")
    run_program("cmake", "-S", prefix / "share/doc/tidepool/examples", "-B", build, "-G", "Ninja",
                f"-DCMAKE_PREFIX_PATH={prefix}", "-DMPI_EXECUTABLE_SUFFIX=.openmpi")
    run_program("cmake", "--build", build)
    return {"c": [build / "minimal_c"], "cpp": [build / "heat_cpp"], "fortran": [build / "heat_fortran"],
            "python": [sys.executable, "-m", "mpi4py", ROOT / "examples/heat/heat.py"]}


def heat_after(cycles):
    """The examples' equation, solved in one piece."""
    z, y, x = np.ogrid[1:25, 1:33, 1:49]
    u, source = np.zeros((24, 32, 48)), np.exp(-((x - 30) ** 2 + (y - 12) ** 2 + (z - 10) ** 2) / 20)
    for cycle in range(cycles):
        walled = np.pad(u, 1)
        around = sum(np.roll(walled, shift, axis) for axis in range(3) for shift in (-1, 1))[1:-1, 1:-1, 1:-1]
        u += 0.1 * (around - 6 * u + (1 + np.sin(0.05 * cycle)) * source)
    return u


def test_minimal_c(programs, shared_pool):
    run_program(*programs["c"], shared_pool.file)
    stored = published(shared_pool, "jet-c", 2)["rho"][...]
    np.testing.assert_allclose(stored.ravel(), np.arange(2, 26), atol=1e-3)


@pytest.mark.parametrize("language", ["cpp", "fortran", "python"])
def test_a_solver_survives_a_resize_and_restarts_on_other_ranks(programs, make_pool, tmp_path, language):
    pool = make_pool(3)
    results = tidepool.results(pool.store)
    solver = [*programs[language], pool.file, tmp_path]
    with subprocess.Popen([*OPEN_MPI, "-n", "3", *solver, "first", "1000000", "100"],
                          cwd=tmp_path) as mpirun:
        try:
            first = results.wait("heat", timeout=60, run="first")
            for helpers in 5, 3:
                pool.scale(helpers)
                first.wait(timeout=60)
            first.wait(70, timeout=60)
            os.kill(min(set(pids_working_in(tmp_path)) - {mpirun.pid}), signal.SIGKILL)
            assert mpirun.wait(timeout=60) != 0
        finally:
            kill_and_wait(pids_working_in(tmp_path))

    checkpoint = int(np.fromfile(tmp_path / "checkpoint", np.int32)[0])
    assert checkpoint >= 50
    last = checkpoint + 80
    run_program(*OPEN_MPI, "-n", 2, *solver, "second", last, 0, cwd=tmp_path)
    pool.down()

    assert results["heat"].steps() == list(range(checkpoint, last + 1, 10))
    assert results.timeline("heat").steps() == list(range(0, last + 1, 10))
    for run in results.runs("heat"):
        for number in run.steps():
            dump = np.fromfile(tmp_path / f"u-{number}.raw").reshape(24, 32, 48)
            assert np.abs(run[number]["u"][...] - dump).max() <= 1e-6
            assert run[number].time == pytest.approx(number * 0.1)
    assert np.abs(results["heat"][last]["u"][...] - heat_after(last)).max() <= 2e-6
    assert results["heat"][last]["u"].spacing == (0.3, 0.2, 0.1)
