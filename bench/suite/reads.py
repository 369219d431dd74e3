"""Probes and exports of 1,000 steps, from an S3 server on which every request takes 20 ms more."""

import itertools
import json
import sys
import time

from harness.service import running_service

from suite.pool import LEAST_HELPERS
from suite.setting import ROOT, Figures, Setting, Unavailable, output_of
from suite.slow_s3 import slow_s3


def series_speed(setting: Setting, *arguments: object) -> str:
    return output_of(sys.executable, ROOT / "bench" / "reader" / "series_speed.py", *arguments,
                     PYTHONPATH=str(setting.tidepool.parents[1] / "python"))


def time_reads(setting: Setting, store: str) -> Figures:
    figures: Figures = json.loads(series_speed(setting, "read", store))
    with setting.folder() as folder:
        for name, form in itertools.product(("declared", "whole"), ("zarr", "netcdf", "vtk")):
            started = time.perf_counter()
            output_of(setting.tidepool, "export", store, name, f"--{form}", folder / f"{name}.{form}")
            figures[f"{name}_{form}_s"] = time.perf_counter() - started
    return figures


def on_slow_s3(setting: Setting) -> Figures:
    with slow_s3(0.02) as store, setting.folder() as folder:
        if store is None:
            raise Unavailable("no S3 server: run tests/support/install-s3-server")
        options = ["--store", store]
        with running_service(setting.tidepool, folder / "pool", LEAST_HELPERS, (), options) as pool:
            series_speed(setting, "write", pool.folder)
        return time_reads(setting, store)
