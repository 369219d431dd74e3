"""Times steps from due until live consumers have read them. Usage: time_consumers.py POOL RUNS

Each run is one process with a writer, and one with its consumers. All runs' steps are due together.
"""

import json
import multiprocessing
import sys
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import numpy as np
from numpy.typing import NDArray

import tidepool

CONSUMERS, BLOCKS, STEPS, PERIOD_S, SETTLING_S, ERROR = 4, 4, 12, 2.0, 8.0, 1e-3
PLANES = (4, 8, 16, 32, 64)  # In a block, so that it has 64 KiB to 1 MiB.


def flow(run: int) -> NDArray[np.float32]:
    z, y, x = np.ogrid[:BLOCKS * PLANES[run % len(PLANES)], :64, :64]
    return np.asarray(np.sin(x / 7 + run) * np.cos(y / 5) + np.sin(z / 3 + x * y / 300), np.float32)


def write(folder: str, run: int, start: float) -> None:
    values = flow(run)
    with tidepool.connect(f"{folder}/pool.toml") as pool:
        sim = pool.open(f"s{run}", "0", fields={"u": tidepool.Field(values.shape, "float32", BLOCKS, ERROR)})
        for step in range(STEPS):
            blocks = np.split(values + step, BLOCKS)
            time.sleep(max(0, start + step * PERIOD_S - time.time()))
            for number, block in enumerate(blocks):
                sim.put(step, "u", number, (number * len(block), 0, 0), block)
        sim.finish(STEPS - 1)


def consume(folder: str, run: int, start: float) -> list[float]:
    def follow(_: int) -> list[float]:
        delays = []
        for step in tidepool.results(folder).wait(f"s{run}", run="0").follow(timeout=120):
            read = step["u"][...]
            delays.append(time.time() - start - step.number * PERIOD_S)
            if abs(read - (values + step.number)).max() > ERROR:
                sys.exit("a consumer has read wrong values")
        return delays

    values = flow(run)
    with ThreadPoolExecutor(CONSUMERS) as threads:
        return [delay for delays in threads.map(follow, range(CONSUMERS)) for delay in delays]


def main(folder: str, runs: int) -> None:
    start = time.time() + SETTLING_S
    with ProcessPoolExecutor(2 * runs, multiprocessing.get_context("fork")) as processes:
        writers = [processes.submit(write, folder, run, start) for run in range(runs)]
        readers = [processes.submit(consume, folder, run, start) for run in range(runs)]
        for writer in writers:
            writer.result()
        delays = [delay for reader in readers for delay in reader.result()]
    if len(delays) != runs * CONSUMERS * STEPS:
        sys.exit("a consumer has missed a step")
    print(json.dumps({"read_median_s": np.median(delays), "read_p99_s": np.quantile(delays, 0.99),
                      "read_max_s": max(delays)}))


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]))
