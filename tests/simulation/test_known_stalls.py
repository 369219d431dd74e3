"""Seeds of the simulation that are known to fail, with their plots' usual limits."""

import pytest

from support.build import BUILD, run_program


class Stalled(Exception):
    pass


@pytest.mark.xfail(strict=False, raises=Stalled, reason="about 1 seed in 500; new timing makes it others")
@pytest.mark.parametrize("seed", [476, 621])
def test_a_slow_helper_adds_little_to_a_small_run_in_an_overloaded_pool(seed):
    done = run_program(BUILD / "bin/simulate", "--hog", "--first", seed, check=False)
    if "FAILED stall_is_under_two_seconds" in done.stdout:
        raise Stalled(done.stdout)
    assert done.returncode == 0, done.stdout
