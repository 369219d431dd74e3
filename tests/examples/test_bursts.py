"""The solver that keeps only a turbulent flow's bursts."""

import sys

from support.build import ROOT, run_program
from support.windows import closed_windows, wait_for_steps

STEPS = 80


def test_only_the_bursts_are_kept_and_every_step_has_a_summary(shared_pool):
    run_program(sys.executable, ROOT / "examples/bursts/bursts.py", shared_pool.file, STEPS)
    enstrophy = closed_windows(shared_pool.store, "bursts.derived").summaries("enstrophy")
    bursts = list(enstrophy["step"][enstrophy["mean"] > 6])
    assert 0 < len(bursts) < STEPS
    run = closed_windows(shared_pool.store, "bursts")
    wait_for_steps(run, bursts)
    assert list(run.summaries("u")["step"]) == list(range(STEPS))
