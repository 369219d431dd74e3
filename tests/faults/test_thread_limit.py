"""Helpers whose account may start no further thread."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from support.build import TIDEPOOL
from support.cluster import SEEDS, Cluster
from support.small_run import assert_published, open_run, save


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to run helpers under another account")
@pytest.mark.parametrize("shards", [1, 4])
def test_helpers_do_all_their_work_on_the_threads_that_they_have(shards, monkeypatch):
    account = 2_000_000 + os.getpid()  # The limit does not bind root.
    as_account = ["setpriv", f"--reuid={account}", f"--regid={account}", "--clear-groups"]
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        folder = Path(name)
        stores = "|".join(str(folder / f"store{shard}") for shard in range(shards))
        pool = Cluster(folder / "pool", store=stores if shards == 1 else "shards://" + stores)
        try:
            program = folder / "as-account"
            program.write_text(f'#!/bin/sh\nexec {" ".join(as_account)} {shutil.copy(TIDEPOOL, folder)} "$@"')
            program.chmod(0o755)
            monkeypatch.setattr("support.cluster.TIDEPOOL", program)
            subprocess.run(["chown", "-R", str(account), pool.dir, *stores.split("|")], check=True)
            os.chown(folder, account, account)
            pool.start(*SEEDS)
            for helper in pool.processes.values():
                subprocess.run([*as_account, "prlimit", f"--pid={helper.pid}", "--nproc=1"], check=True)
            runs = {f"jet{number}": open_run(pool.file, f"jet{number}") for number in range(4)}
            for step in range(3):
                for run in runs.values():
                    save(run, step)
            for run in runs:
                assert_published(pool.store, [0, 1, 2], run)
            assert [helper.poll() for helper in pool.processes.values()] == [None] * 3
        finally:
            pool.close()
