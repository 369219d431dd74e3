"""CI leaves out only those tests of the simulation that one of its sweeps repeats."""

import runpy

import pytest

from support.build import ROOT

is_repeated = runpy.run_path(ROOT / "tools/unswept.py")["is_repeated"]
SWEEPS = ["--seeds 500 --coverage", "--seeds 120 --wide", "--seeds 120 --failures 2 --whole"]


@pytest.mark.parametrize("command, expected", [
    ("bin/simulate --seeds 300 --jobs 6", True),
    ("bin/simulate --seeds 120 --jobs 6 --wide", True),
    ("bin/simulate --seeds 121 --jobs 6 --wide", False),
    ("bin/simulate --first 806 --wide", False),
    ("bin/simulate --seeds 10 --wide-private", False),
    ("bin/simulate --seeds 10 --whole", False),
    ("bin/simulate --seeds 10 --twice", False),
    ("bin/sh --seeds 10", False),
])
def test_a_sweep_repeats_a_test_with_its_options_and_no_more_seeds(command, expected):
    assert is_repeated(command.split(), SWEEPS) == expected
