"""Helpers under `ulimit -d`."""

import re
import resource
from pathlib import Path

from open_bugs.expecting import expect, open_bug
from support.build import TIDEPOOL, run_program


@open_bug("an allocation that fails on the event loop ends the helper")
def test_helpers_outlast_a_burst_under_a_limit_on_memory(make_pool):
    pool = make_pool(4)
    helpers = set(pool.helper_pids().values())
    for pid in helpers:
        idle = int(re.search(r"VmData:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) << 10
        resource.prlimit(pid, resource.RLIMIT_DATA, (idle + (10 << 20),) * 2)
    run_program("timeout", "--signal=KILL", 6, TIDEPOOL, "generate", pool.file, "--simulations", 4,
                "--ranks", 2, "--steps", 2, "--period", 1, "--encode", "helper", check=False)
    expect(helpers <= set(pool.pids()), pool.log_tails())
