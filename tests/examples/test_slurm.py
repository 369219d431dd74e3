"""The Slurm script, with stand-ins for Slurm. test_slurm_cluster.py has a real one."""

import os
import signal
import subprocess

import numpy as np
import pytest

import tidepool
from support.build import ROOT, TIDEPOOL
from support.processes import kill_and_wait, pids_working_in, wait_until
from support.writing import noise, published, save


@pytest.fixture
def job(make_pool, tmp_path):
    """A pool, the job's shell, and the entry of its helper in the pool's status."""
    pool = make_pool(3)
    for name, text in {"squeue": "echo 78 77_7 0; echo 77 77_8 0", "scontrol": ""}.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{text}\n")
        (tmp_path / name).chmod(0o755)
    slurm = {"SLURM_JOB_ID": "77", "SLURMD_NODENAME": "host-z",
             "PATH": f"{tmp_path}:{TIDEPOOL.parent}:{os.environ['PATH']}"}
    script = ROOT / "examples/slurm/helper.sh"
    with subprocess.Popen([script, pool.file, tmp_path], env=slurm, cwd=tmp_path) as shell:
        try:
            helper, = wait_until(lambda: [entry for entry in pool.helpers() if entry["id"] == "job-77_8-0"])
            yield pool, shell, helper
        finally:
            kill_and_wait(pids_working_in(tmp_path))


def test_sigterm_drains_the_helper_and_frees_its_disk(job):
    pool, shell, helper = job
    values = noise((32, 64))
    with tidepool.connect(pool.file) as client:
        sim = client.open("jet", fields={"u": tidepool.Field(values.shape, "float32", 32, lossless=True)})
        for row in range(32):
            if row == 31:
                shell.send_signal(signal.SIGTERM)
                assert shell.wait(timeout=60) == 0
            save(sim, 0, "u", row, (row, 0), values[row:row + 1])
    assert not os.path.exists(helper["dir"])
    assert helper["id"] not in pool.helper_pids()
    np.testing.assert_array_equal(published(pool, "jet", 0)["u"][...], values)


def test_a_helper_that_did_not_drain_keeps_its_folder(job):
    _, shell, helper = job
    os.kill(helper["pid"], signal.SIGKILL)
    assert shell.wait(timeout=60) != 0
    assert os.listdir(helper["dir"])
