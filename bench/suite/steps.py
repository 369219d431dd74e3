"""Whole steps from real ranks, beside the same bytes as declared blocks of 8 MiB."""

import contextlib
import statistics
import subprocess
import time
from typing import Any

import numpy as np
from harness.service import RunFailed, children_cpu_s

from suite.many_fields import package
from suite.pool import fresh_pool, peak_memory_mb
from suite.setting import Figures, Setting, pinned

STEPS = 3
FIELDS, SMALL_BYTES, PLANE_BYTES = 500, 4096, 256 << 10  # As in steps_bench.cpp.


def check_values(step: Any, planes_each: int) -> None:
    """The first plane of each writer, and the last."""
    for z in 0, planes_each - 1:
        stored = step["v0"][z::planes_each]
        y, x = np.ogrid[:stored.shape[1], :stored.shape[2]]
        if not np.abs(stored - np.sin(0.11 * z + 0.07 * y + 0.05 * x)).max() <= 1.001e-3:
            raise RunFailed("the stored values are not those that were sent")


def time_steps(setting: Setting, mode: str, ranks: int, count: int) -> Figures:
    """The medians over the steps."""
    tidepool = package(setting)
    rows = []
    with fresh_pool(setting) as pool, contextlib.ExitStack() as stack:
        command = [*pinned(setting.rank_cores), setting.tidepool.with_name("steps_bench"), pool.folder, mode]
        programs: list[Any] = []
        for rank in range(ranks):
            programs.append(stack.enter_context(subprocess.Popen(
                list(map(str, [*command, rank, ranks, count])), stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                text=True)))
            stack.callback(programs[-1].kill)

        def answers() -> list[list[str]]:
            lines = [program.stdout.readline().split() for program in programs]
            if not all(lines):
                raise RunFailed("a rank has failed")
            return lines

        answers()
        for number in range(STEPS):
            before = children_cpu_s()
            for program in programs:
                print(number, file=program.stdin, flush=True)
            stalls, in_calls, grown = np.array(answers(), float).T
            saved = time.monotonic()
            step = tidepool.results(pool.folder / "store")[mode].wait(number, timeout=300)
            lag = time.monotonic() - saved
            used = {pid: seconds - before.get(pid, 0) for pid, seconds in children_cpu_s().items()}
            check_values(step, 4 if mode == "fields" else count)
            rows.append({"stall_s": stalls.max(), "lag_s": lag, "calls_cpu_s": in_calls.sum(),
                         "ranks_cpu_s": sum(used[program.pid] for program in programs),
                         "all_cpu_s": sum(used.values())})
        helper_mb = max(peak_memory_mb(helper["pid"]) for helper in pool.status()["helpers"])
    medians = {key: statistics.median(row[key] for row in rows) for key in rows[0]}
    return {**medians, "rank_mb": grown.max() / 1e6, "helper_mb": helper_mb}


def beside_blocks(whole: Figures, blocks: Figures) -> Figures:
    return {"stall_ratio": whole["stall_s"] / blocks["stall_s"], **whole,
            **{f"blocks_{key}": blocks[key] for key in ("stall_s", "all_cpu_s", "rank_mb")}}


def many_fields(setting: Setting) -> Figures:
    """2,000 writers with 500 fields of 4 KiB. Each rank stands for several writers."""
    ranks = len(setting.rank_cores)
    writers = setting.scaled(2000) // ranks
    whole = time_steps(setting, "fields", ranks, writers)
    blocks = time_steps(setting, "blocks", ranks, writers * FIELDS * SMALL_BYTES // PLANE_BYTES)
    each = {f"{who}_us_an_array": 1e6 * whole[f"{who}_cpu_s"] / (ranks * writers * FIELDS)
            for who in ("calls", "ranks", "all")}
    return {**each, **beside_blocks(whole, blocks)}


def large_calls(setting: Setting) -> Figures:
    """8 writers with 730 MB each, in calls of 200 MB."""
    return beside_blocks(*(time_steps(setting, mode, setting.scaled(8), 730_000_000 // PLANE_BYTES)
                           for mode in ("calls", "blocks")))
