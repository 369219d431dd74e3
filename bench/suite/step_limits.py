"""Whole steps that are just at a stated limit, or past it."""

import json
import time

import numpy as np
from harness.service import RunFailed

from suite.many_fields import package
from suite.pool import fresh_pool, peak_memory_mb
from suite.setting import BUILD, Figures, Setting, output_of, pinned

PATIENCE_S = 300


def one_step(setting: Setting, writers: int = 1, fields: int = 1, boxes: int = 1, cells: int = 1,
             refusal: str | None = None) -> Figures:
    """It must be published and read back, unless it is to be refused with that text."""
    with fresh_pool(setting) as pool:
        began = time.monotonic()
        error = output_of(*pinned(setting.rank_cores), BUILD / "bin" / "limits_bench", pool.folder, writers,
                          fields, boxes, cells)
        sent = time.monotonic()
        if refusal:
            while refusal not in error + json.dumps(pool.status()):
                if time.monotonic() > sent + PATIENCE_S:
                    raise RunFailed(f"the step was not refused for its size: {error}")
                time.sleep(0.1)
        elif error:
            raise RunFailed(error)
        else:
            step = package(setting).results(pool.folder)["limits"].wait(0, timeout=PATIENCE_S)
        figures = {"send_s": sent - began, "lag_s": time.monotonic() - sent,
                   "helper_mb": max(peak_memory_mb(helper["pid"]) for helper in pool.status()["helpers"])}
        if not refusal and (len(step) != fields or not np.array_equal(step[str(fields - 1)][cells - 1::cells],
                                                                      np.arange(writers * boxes))):
            raise RunFailed("the step does not read as it was sent")
    return figures
