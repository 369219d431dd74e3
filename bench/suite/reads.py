"""Selections, probes and exports, also from an S3 server on which every request takes 20 ms more."""

import contextlib
import itertools
import json
import sys
import time
from collections.abc import Iterator

from harness.service import Service, running_service

from suite.pool import LEAST_HELPERS
from suite.setting import ROOT, Figures, Setting, Unavailable, output_of
from suite.slow_s3 import slow_s3


def run_reader(setting: Setting, script: str, *arguments: object) -> str:
    return output_of(sys.executable, ROOT / "bench" / "reader" / script, *arguments,
                     PYTHONPATH=str(setting.tidepool.parents[1] / "python"))


def time_reads(setting: Setting, store: str) -> Figures:
    figures: Figures = json.loads(run_reader(setting, "series_speed.py", "read", store))
    with setting.folder() as folder:
        for name, form in itertools.product(("declared", "whole"), ("zarr", "netcdf", "vtk")):
            started = time.perf_counter()
            output_of(setting.tidepool, "export", store, name, f"--{form}", folder / f"{name}.{form}")
            figures[f"{name}_{form}_s"] = time.perf_counter() - started
    return figures


@contextlib.contextmanager
def slow_store() -> Iterator[str]:
    with slow_s3(0.02) as store:
        if store is None:
            raise Unavailable("no S3 server: run tests/support/install-programs")
        yield store


@contextlib.contextmanager
def pool_on(setting: Setting, store: str) -> Iterator[Service]:
    with (setting.folder() as folder,
          running_service(setting.tidepool, folder / "pool", LEAST_HELPERS, (), ["--store", store]) as pool):
        yield pool


def on_slow_s3(setting: Setting) -> Figures:
    with slow_store() as store:
        with pool_on(setting, store) as pool:
            run_reader(setting, "series_speed.py", "write", pool.folder)
        return time_reads(setting, store)


def selections(setting: Setting, side: int, on_s3: bool = False) -> Figures:
    with slow_store() if on_s3 else setting.folder() as store:
        with pool_on(setting, str(store)) as pool:
            output_of(setting.tidepool, "generate", pool.folder, "--simulations", 1, "--ranks", 64,
                      "--steps", 1, "--encode", "rank", "--block", "x".join([str(side // 4)] * 3))
        return json.loads(run_reader(setting, "selection_speed.py", store, "sim-0"))
