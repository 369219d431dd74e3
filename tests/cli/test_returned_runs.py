"""Unfinished runs whose folders were moved out of the store, and back."""

import contextlib
import json

import numpy as np

import tidepool
from support.processes import wait_until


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
    status = pool.status()
    assert (status["simulations"], status["unlisted_runs"], status["alerts"]) == ([], 4, [])
    assert "4 of them last seen moved or removed" in pool.run("status").stdout
    (tmp_path / "archive").rename(pool.store / "jet")
    status = pool.status()
    assert (len(status["simulations"]), status["unlisted_runs"]) == (runs, 0)
