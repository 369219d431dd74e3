"""The main job in small, through the command line alone, so that it also runs under sanitizers."""

import subprocess

from support.build import TIDEPOOL
from support.processes import kill_and_wait, wait_until


def test_a_burst_under_resize_with_a_killed_helper_verifies(pool, tmp_path):
    record = tmp_path / "record"
    load = ["--simulations", "2", "--ranks", "8", "--block", "32x32x32", "--steps", "8", "--period", "0.5"]
    with subprocess.Popen([TIDEPOOL, "generate", pool.dir, *load, "--record", record], cwd=pool.dir) as ranks:
        try:
            wait_until(lambda: any(run.get("published") for run in pool.status()["simulations"]), 60)
            pool.scale(6)
            kill_and_wait([pool.helper_pids()[pool.status()["simulations"][0]["ledger"][0]]])
            pool.scale(3)
            assert ranks.wait(120) == 0
        finally:
            ranks.kill()
    pool.down()
    pool.run("verify", "--record", record)
