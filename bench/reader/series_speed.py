"""Writes 1,000 small steps to a pool, as a declared run and as whole steps, or times reads of them all.

    PYTHONPATH=build/python python3 bench/reader/series_speed.py write POOL
    PYTHONPATH=build/python python3 bench/reader/series_speed.py read STORE
"""

import argparse
import json
import time
from collections.abc import Callable
from typing import Any

import numpy as np
import xarray

import tidepool

STEPS = 1000
BASE = np.random.default_rng(0).random((16, 16, 16), np.float32)
CELL = (3, 4, 5)


def write(pool: str) -> None:
    with tidepool.connect(pool) as client:
        field = tidepool.Field(BASE.shape, "float32", 1, lossless=True)
        declared = client.open("declared", fields={"u": field})
        whole = client.open("whole", writer=0, writers=1)
        for number in range(STEPS):
            declared.put(number, "u", 0, (0, 0, 0), BASE + np.float32(number))
            with whole.step(number) as step:
                step.put("u", BASE + np.float32(number))
        for sim in declared, whole:
            sim.finish(STEPS - 1, 600)
    for run in tidepool.results(pool).values():
        list(run.follow(STEPS - 1, timeout=600))


def time_reads(store: str, name: str) -> dict[str, float]:
    seconds = {}

    def timed(what: str, call: Callable[[], Any]) -> Any:
        started = time.perf_counter()
        result = call()
        seconds[f"{name}_{what}_s"] = time.perf_counter() - started
        return result

    rising = np.arange(STEPS, dtype=np.float32)
    dataset = timed("open", lambda: xarray.open_dataset(store, engine="tidepool", simulation=name))
    assert np.array_equal(timed("xarray", lambda: dataset.u[(..., *CELL)].values), BASE[CELL] + rising)
    chunked = xarray.open_dataset(store, engine="tidepool", simulation=name, chunks={})
    assert np.array_equal(timed("dask", lambda: chunked.u[(..., *CELL)].values), BASE[CELL] + rising)
    run = tidepool.results(store)[name]
    if hasattr(run, "series"):
        assert np.array_equal(timed("series", lambda: run.series("u", CELL).values), BASE[CELL] + rising)
        assert np.array_equal(timed("statistics", lambda: run.statistics("u")["max"]), BASE.max() + rising)
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["write", "read"])
    parser.add_argument("location")
    options = parser.parse_args()
    if options.action == "write":
        return write(options.location)
    xarray.backends.list_engines()  # These two import much, the first time.
    xarray.DataArray([0.0])
    print(json.dumps(time_reads(options.location, "declared") | time_reads(options.location, "whole")))


if __name__ == "__main__":
    main()
