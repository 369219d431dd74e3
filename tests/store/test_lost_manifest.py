"""A store that loses a file."""

import pytest

import tidepool
from support.layout import RunPaths
from support.processes import wait_until
from support.sized_runs import steps_of, write_step


def test_the_loss_of_an_open_run_s_newest_manifest_shows(pool, connect):
    sim = connect(pool.file).open("jet", "0", writer=0, writers=1)
    for number in range(2):
        write_step(sim, number)
    wait_until(lambda: "2 published" in pool.run("status", check=False).stdout, what="both steps")
    RunPaths(pool.store, "jet", "0").manifest(1).unlink()
    with pytest.raises(tidepool.Corrupt):
        steps_of(pool)
