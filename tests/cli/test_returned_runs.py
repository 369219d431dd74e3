"""Unfinished runs whose folders were moved out of the store, and back."""

import contextlib
import json

import numpy as np
import pytest

import tidepool
from support.processes import wait_until


class Uncounted(Exception):
    pass


@pytest.mark.xfail(strict=False, raises=Uncounted, reason="only 16 notes are read, and the rest not counted")
def test_every_run_that_is_moved_back_is_listed_or_counted(make_pool, tmp_path):
    runs = 20
    pool = make_pool(3, "--idle-time", 2)
    client = tidepool.connect(str(pool.file))
    try:
        for number in range(runs):
            run = client.open("jet", run=f"r{number}", fields={"u": tidepool.Field((2,), "int8", 2)})
            run.put(0, "u", 0, (0,), np.int8([7]))
            run.flush(timeout=60)
    finally:
        with contextlib.suppress(tidepool.Error):
            client.close(timeout=5)
    wait_until(lambda: not json.loads(pool.run("status", "--json", "--brief").stdout)["simulations"],
               timeout=120, what="the runs to leave the pool")
    (pool.store / "jet").rename(tmp_path / "archive")
    pool.status()
    (tmp_path / "archive").rename(pool.store / "jet")
    status = pool.status()
    if (known := len(status["simulations"]) + status["unlisted_runs"]) < runs:
        raise Uncounted(f"{known} of {runs}")
