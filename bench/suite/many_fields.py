"""A whole step of 2,000 writers with 500 fields of 4 KB: how it is published, and how one field reads."""

import multiprocessing
import os
import re
import struct
import sys
import time
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from threading import Barrier
from typing import Any

import numpy as np
from numpy.typing import NDArray

from harness.service import RunFailed
from suite.pool import fresh_pool, peak_memory_mb
from suite.setting import Figures, Setting

WRITERS = 2000
FIELDS = 500
BOX = (8, 8, 16)
SHAPE = (WRITERS * BOX[0], *BOX[1:])
BOUND = 1e-3
NUMBER = 41


def package(setting: Setting) -> Any:
    """The Python package that belongs to the program under test."""
    sys.path.insert(0, str(setting.tidepool.resolve().parents[1] / "python"))
    import tidepool
    return tidepool


def library(setting: Setting) -> Any:
    """The same, for a process that is to run on the ranks' cores."""
    os.sched_setaffinity(0, setting.rank_cores)
    return package(setting)


def values_of(writer: int, fields: Sequence[int]) -> NDArray[np.float32]:
    """Waves, with noise of a few times the bound."""
    z, y, x = np.indices(BOX, np.float32)
    phases = np.array(fields, np.float32).reshape(-1, 1, 1, 1)
    noise = np.random.default_rng(writer).random(BOX, np.float32) * np.float32(8 * BOUND)
    return np.asarray(np.sin((z + writer * BOX[0]) / 9 + y / 7 + x / 11 + phases) + noise, np.float32)


def write(setting: Setting, pool: Path, writers: range, ready: Barrier) -> tuple[float, float]:
    """All writers fill their steps first, and end them in one burst. Gives when that began and ended."""
    with library(setting).connect(pool / "pool.toml", buffer_bytes=len(writers) << 23) as client:
        sims = [client.open("many", run="0", writer=writer, writers=WRITERS) for writer in writers]
        with ExitStack() as steps:
            for writer, sim in zip(writers, sims):
                step = steps.enter_context(sim.step(NUMBER))
                for field, values in enumerate(values_of(writer, range(FIELDS))):
                    step.put(f"f{field}", values, start=(writer * BOX[0], 0, 0), shape=SHAPE, abs_error=BOUND)
            ready.wait(600)
            began = time.time()
        for sim in sims:
            sim.flush()
        return began, time.time()


def wait(setting: Setting, pool: Path) -> float:
    library(setting).results(pool).wait("many", timeout=600).wait(NUMBER, timeout=600)
    return time.time()


def read_one_field(setting: Setting, store: Path) -> Figures:
    """The kernel counts its reads, from the opening of the store on. Listings are not among them."""
    def reads() -> NDArray[np.int64]:
        return np.array(re.findall(r"(?:rchar|syscr): (\d+)", Path("/proc/self/io").read_text()), np.int64)

    tidepool = library(setting)
    counting = -reads() + (before := reads())
    began = time.monotonic()
    step = tidepool.results(store)["many"][NUMBER]
    values = step["f7"][...]
    seconds = time.monotonic() - began
    size, count = reads() - before - counting
    sent = np.concatenate([values_of(writer, [7])[0] for writer in range(WRITERS)])
    if not np.abs(values.astype(float) - sent).max() <= BOUND or step.analysis["f7"]["max"] != sent.max():
        raise RunFailed("the field does not read as it was sent")
    return {"read_s": seconds, "reads": int(count), "read_over_field": size / step["f7"].stored_bytes}


def body_bytes(pack: Path) -> int:
    """What follows a pack's index and its sum: the records without their headers."""
    start = 0
    with pack.open("rb") as file:
        while (envelope := file.read(16)).startswith(b"TIDE"):
            start = file.seek(start + 24 + struct.unpack("<8xQ", envelope)[0])
    return pack.stat().st_size - start


def published(setting: Setting) -> Figures:
    count = len(setting.rank_cores)
    spawn = multiprocessing.get_context("spawn")
    with (spawn.Manager() as manager, fresh_pool(setting) as pool,
          ProcessPoolExecutor(count + 1, spawn, max_tasks_per_child=1) as processes):
        ready = manager.Barrier(count)  # type: ignore[attr-defined]
        visible = processes.submit(wait, setting, pool.folder)
        writing = [processes.submit(write, setting, pool.folder, range(n, WRITERS, count), ready)
                   for n in range(count)]
        began, saved = zip(*(burst.result() for burst in writing))
        lag = visible.result() - max(saved)
        helpers = pool.status()["helpers"]
        files = [path for path in (pool.folder / "store/many").rglob("*") if path.is_file()]
        records = sum(body_bytes(path) for path in files if path.suffix == ".pack")
        return {"stall_max_s": max(saved) - min(began), "lag_max_s": lag,
                "helper_mb": max(peak_memory_mb(helper["pid"]) for helper in helpers),
                "records_gb": records / 1e9,
                "stored_over_records": sum(path.stat().st_size for path in files) / records,
                "packs": sum(path.suffix == ".pack" for path in files),
                **processes.submit(read_one_field, setting, pool.folder / "store").result()}
