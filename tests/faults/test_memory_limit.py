"""Helpers under `ulimit -d` or `-v`."""

import re
import resource
from pathlib import Path

import pytest

from support.build import TIDEPOOL, run_program, run_tidepool
from support.processes import wait_until
from support.sized_runs import MIB, Noise
from support.writing import published

LIMITS = {"VmData": resource.RLIMIT_DATA, "VmSize": resource.RLIMIT_AS}
either_limit = pytest.mark.parametrize("figure", LIMITS)


def leave_room(pool, figure, room):
    for pid in pool.helper_pids().values():
        used = int(re.search(rf"{figure}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) << 10
        resource.prlimit(pid, LIMITS[figure], (used + room, resource.RLIM_INFINITY))


@either_limit
def test_helpers_with_no_memory_for_a_block_are_busy_until_they_have(make_pool, connect, figure):
    pool = make_pool(4)
    helpers, run = pool.helper_pids(), Noise(connect(pool.file, encode="helper"), 1, 8 * MIB)
    leave_room(pool, figure, 10 * MIB)
    assert run.is_refused(0, 0, "short of memory", 1)
    assert {*helpers.values()} <= {*pool.pids()}, pool.log_tails()
    leave_room(pool, figure, 500 * MIB)
    run.save(0)
    published(pool, "jet", 0)


@either_limit
def test_a_burst_gets_through_helpers_that_have_memory_for_only_a_part_of_it(make_pool, figure):
    pool = make_pool(4)
    helpers = pool.helper_pids()
    leave_room(pool, figure, 100 * MIB)
    run_tidepool("generate", pool.file, "--simulations", 4, "--ranks", 4, "--steps", 2, "--period", 1,
                 "--encode", "helper")
    assert {*helpers.values()} <= {*pool.pids()}, pool.log_tails()


@either_limit
def test_helpers_outlast_a_burst_with_no_memory_for_any_of_it(make_pool, figure):
    pool = make_pool(4)
    helpers = pool.helper_pids()
    leave_room(pool, figure, 10 * MIB)
    burst = [TIDEPOOL, "generate", pool.file, "--simulations", 4, "--ranks", 2, "--steps", 2, "--period", 1,
             "--encode", "helper"]

    def is_refused():
        run_program("timeout", "--signal=KILL", 6, *burst, check=False)
        assert {*helpers.values()} <= {*pool.pids()}, pool.log_tails()
        return "short of memory" in pool.log_tails()

    wait_until(is_refused, 60, "a burst to reach the helpers")
    leave_room(pool, figure, 500 * MIB)
    run_program(*burst)
    assert {*helpers.values()} <= {*pool.pids()}, pool.log_tails()
