"""How soon steps are published on a slow store, and after a restart."""

import contextlib
import os
import signal
import time
from collections.abc import Iterator

from harness.load import running_generator, verify
from harness.service import RunFailed, Service, running_service
from support.layout import RunPaths

from suite.pool import LEAST_HELPERS
from suite.setting import Figures, Setting, Unavailable
from suite.slow_s3 import slow_s3

TINY: dict[str, object] = {"simulations": 1, "ranks": 8, "block": "8x8x16", "period": 0, "run": "r"}
LONGEST_BACKLOG_S = 300


def check_record(pool: Service) -> None:
    if not (report := verify(pool, pool.folder.parent / "record.tsv"))["ok"]:
        raise RunFailed(f"promises were broken: {report['breaches']}")


@contextlib.contextmanager
def pool_on_slow_s3(setting: Setting, helpers: int) -> Iterator[Service]:
    """Every request takes 100 ms more."""
    with slow_s3(0.1) as store, setting.folder() as folder:
        if store is None:
            raise Unavailable("no S3 server: run tests/support/install-programs s3-server")
        with running_service(setting.tidepool, folder / "pool", helpers, (), ["--store", store]) as pool:
            yield pool


def on_slow_s3(setting: Setting, steps: int = 100, **changes: object) -> Figures:
    """The time runs from the first block until a reader has seen all."""
    with pool_on_slow_s3(setting, LEAST_HELPERS) as pool:
        workload = dict(TINY, steps=steps, **changes)
        with running_generator(pool, pool.folder.parent / "record.tsv", workload) as load:
            start = load.start_time()
            load.figures()
            seen = [int(line[2]) / 1e6 - start for line in load.lines("visible")]
        check_record(pool)
    return {"steps_s": steps / max(seen), "first_s": min(seen)}


def after_a_kill(setting: Setting) -> Figures:
    """A helper dies near the end of a step, when most siblings of its records are in the store alone."""
    spread_s = 4
    workload = {"simulations": 1, "ranks": 2000, "block": "64x64x64", "steps": 1, "spread": spread_s}
    with pool_on_slow_s3(setting, 8) as pool:
        victim = pool.status()["helpers"][-1]["pid"]
        with running_generator(pool, pool.folder.parent / "record.tsv", workload) as load:
            time.sleep(max(0, load.start_time() + 0.9 * spread_s - time.time()))
            os.kill(victim, signal.SIGKILL)
            lag_s = load.figures()["publish_lag"]["max_s"]
        check_record(pool)
    return {"lag_s": lag_s}


def backlog(setting: Setting, steps: int = 300) -> Figures:
    """The steps were saved while the store took no pack. Then the whole pool is killed, and starts again."""
    with setting.folder() as folder, running_service(setting.tidepool, folder / "pool", 8) as pool:
        workload = dict(TINY, steps=steps, no_watch=True, start_at=time.time() + 3)
        with running_generator(pool, folder / "record.tsv", workload) as load:
            load.start_time()
            run = RunPaths(pool.folder / "store", "sim-0", "r")
            run.steps.touch()
            load.figures()
        pool.kill()
        run.steps.unlink()
        pool.run("up")
        deadline = time.monotonic() + LONGEST_BACKLOG_S
        while len(times := [file.stat().st_mtime for file in map(run.manifest, run.published())]) < steps:
            if time.monotonic() > deadline:
                raise RunFailed(f"only {len(times)} steps were published")
            time.sleep(0.2)
        check_record(pool)
    return {"steps_s": (steps - 1) / (max(times) - min(times))}
