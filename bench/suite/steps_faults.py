"""Whole steps from the generator, while the pool is resized and their assembler is killed or paused."""

import contextlib
import os
import signal
import time
from collections.abc import Mapping
from concurrent.futures import Future, ThreadPoolExecutor

from harness.blows import BLOWS, STEPS, STRUCK_STEP, strike
from harness.load import Generator, running_generator, verify
from harness.service import RunFailed, Service

from suite.pool import check, fresh_pool
from suite.setting import Figures, Setting, pinned

Workload = Mapping[str, object]

MANY_FIELDS: Workload = {"load": "fields", "ranks": 2000}
LARGE_CALLS: Workload = {"load": "fields", "ranks": 8, "fields": 4, "block": "696x256x256"}
PERIOD_S = 6
PAUSE_S = 1.5 * PERIOD_S
RESIZED_BY = 2


def disturb(pool: Service, generator: Generator, blow: str, helpers: int) -> float:
    """The resize starts with the burst. Returns the time of the blow."""
    with ThreadPoolExecutor() as threads:
        resizes: dict[int, Future[float]] = {}

        def resize(victim: int) -> None:
            resizes[victim] = threads.submit(pool.scale, helpers)

        struck = strike(pool, generator, PERIOD_S, "member", blow, resize)
        victim, resized = resizes.popitem()
        time.sleep(PAUSE_S)
        with contextlib.suppress(ProcessLookupError):
            os.kill(victim, signal.SIGCONT)
        resized.result()
    return struck


def worst_waits(setting: Setting, workload: Workload, blow: str | None, change: int) -> Figures:
    """From the struck step on. The smaller of the pool's two sizes is always the usual one."""
    workload = {**workload, "ranks": setting.scaled(int(str(workload["ranks"]))), "simulations": 1,
                "steps": STEPS, "period": PERIOD_S}
    with fresh_pool(setting) as pool:
        usual = len(pool.status()["helpers"])
        pool.scale(max(usual, usual - change))
        record = pool.folder.parent / "record.tsv"
        with running_generator(pool, record, workload, pinned(setting.rank_cores)) as generator:
            struck = disturb(pool, generator, blow, max(usual, usual + change)) if blow else 0
            generator.figures()
        report = verify(pool, record)
    check(report)
    steps = report["steps"][STRUCK_STEP:]
    if struck > steps[0]["last_answer"]:
        raise RunFailed(f"the helper was {blow} only after the burst")
    return {key: max(step[key] for step in steps) for key in ("stall_s", "lag_s")}


def added_waits(workload: Workload, setting: Setting) -> Figures:
    """What each blow, in each kind of resize, adds to the waits of a pool that is left alone."""
    calm = worst_waits(setting, workload, None, 0)
    figures = dict(calm)
    for blow in BLOWS:
        for resize, change in ("growing", RESIZED_BY), ("shrinking", -RESIZED_BY):
            for key, seconds in worst_waits(setting, workload, blow, change).items():
                figures[f"{blow}_{resize}_added_{key}"] = seconds - calm[key]
    return figures
