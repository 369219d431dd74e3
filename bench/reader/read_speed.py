"""Times reads of a simulation's latest step through Python, with the store's files in the page cache.

    PYTHONPATH=build/python python3 bench/reader/read_speed.py STORE NAME
"""

import argparse
import contextlib
import statistics
import time
from typing import Any

import numpy as np

import tidepool

REPEATS = 7


def measure(label: str, field: tidepool.FieldArray, key: Any, threads: int) -> None:
    size_bytes = field.read(key).nbytes
    seconds, cpu_seconds = [], []
    for _ in range(REPEATS):
        started, cpu_started = time.perf_counter(), time.process_time()
        field.read(key, threads=threads)
        seconds.append(time.perf_counter() - started)
        cpu_seconds.append(time.process_time() - cpu_started)
    wall, cpu = statistics.median(seconds), statistics.median(cpu_seconds)
    print(f"{label:<22} {threads:>2} threads {wall * 1e3:8.1f} ms {size_bytes / wall / 1e9:6.2f} GB/s "
          f"{size_bytes / cpu / 1e9:6.2f} GB per CPU-second")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("store")
    parser.add_argument("name")
    options = parser.parse_args()
    field = max(tidepool.results(options.store)[options.name].latest().values(), key=lambda one: one.size)
    ratio = field.size * field.dtype.itemsize / field.stored_bytes
    print(f"{field}, {field.info.blocks} blocks, ratio {ratio:.1f}")
    for threads in (1, 2, 4, 8):
        measure("whole field", field, Ellipsis, threads)
    measure("one cell", field, (0,) * field.ndim, 1)
    measure("across the first axis", field, 0, 1)
    measure("across the last axis", field, np.s_[..., 0], 1)
    measure("every 4th cell", field, (slice(None, None, 4),) * field.ndim, 1)
    random = np.random.default_rng(0)
    half = [random.random(size) < 0.5 for size in field.shape]
    selections = {
        "all": Ellipsis, "plane": np.s_[..., 0], "stride": np.s_[..., ::2], "inner": np.s_[..., 1:],
        "mask": np.s_[..., half[-1]], "masks": np.ix_(*half),
        "shuffled": np.s_[..., random.permutation(field.shape[-1])],
        **{f"points{count}": tuple(random.integers(0, size, count) for size in field.shape)
           for count in (20, 100_000, 1_000_000)},
        "rare": random.integers(0, 10_000, field.shape, np.uint16) == 0,
    }
    for name, key in selections.items():
        with contextlib.suppress(IndexError):  # Earlier releases take no mask over several axes.
            measure(f"selection {name}", field, key, 0)


if __name__ == "__main__":
    main()
