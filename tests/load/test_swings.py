"""A cut-down run of many ranks on a pool that swings between sizes."""

import os
import subprocess
import sys

import pytest

from support.build import ROOT, TIDEPOOL


@pytest.mark.whole_machine
def test_every_promise_holds_through_swings_with_stale_views_and_two_faults():
    cores = min(len(os.sched_getaffinity(0)), 32)
    sizes = [max(4, cores // 2), max(8, 2 * cores), max(12, 4 * cores), max(4, cores // 2)]
    options = ["--sizes", *sizes, "--ranks", 6 * cores, "--period", 5, "--view-delay", 5]
    command = [sys.executable, ROOT / "tools/swings.py", "--tidepool", TIDEPOOL, *options]
    done = subprocess.run(list(map(str, command)), text=True, stdout=subprocess.PIPE, timeout=300)
    assert done.returncode == 0, done.stdout
    assert "every promise was kept" in done.stdout
    assert "1 killed" in done.stdout and "1 paused" in done.stdout
