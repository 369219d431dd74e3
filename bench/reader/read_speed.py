"""Times reads of a simulation's latest step through Python, with the store's files in the page cache.

    PYTHONPATH=build/python python3 bench/reader/read_speed.py STORE NAME
"""

import argparse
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


if __name__ == "__main__":
    main()
