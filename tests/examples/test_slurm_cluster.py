"""The Slurm scripts, on a real Slurm."""

import json
import re
import shutil

import pytest

from support import slurm as slurm_support
from support.build import ROOT
from support.processes import wait_until

AS_NOBODY = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"]


@pytest.fixture
def slurm():
    with slurm_support.cluster() as running:
        shutil.copytree(ROOT / "examples/slurm", running.folder / "scripts")
        running.run("chmod", "-R", "a+rx", "scripts")
        yield running


def hook(slurm, pool_file, wanted, active, *leavers, helpers=(), under=(), partition="hidden"):
    """The hidden partition starts no job."""
    listed = "".join(f"{helper}\n" for helper in helpers)
    slurm.run(*under, "env", f"LOCAL_DISK={slurm.folder}", f"SBATCH_PARTITION={partition}",
              f"TIDEPOOL_ACTIVE_HELPERS={listed}", "HELPER_OPTIONS=--plugin-dir scripts",
              "scripts/autoscale-hook.sh", pool_file, wanted, active, *leavers)


def helpers_of_jobs(slurm, pool):
    helpers = json.loads(slurm.run("tidepool", "status", pool.dir, "--json").stdout)["helpers"]
    return sorted(each["id"] for each in helpers if each["state"] == "active" and "job" in each["id"])


def test_the_hook_counts_and_cancels_jobs_in_a_hidden_partition(slurm):
    for _ in range(2):
        hook(slurm, "a.toml", 5, 3, under=AS_NOBODY)
        assert slurm.jobs() == ["1_1", "1_2"]
    hook(slurm, "a.toml", 3, 3, under=AS_NOBODY)
    assert slurm.jobs() == []


def test_two_pools_leave_each_other_s_jobs_alone(slurm):
    hook(slurm, "a.toml", 5, 3)
    hook(slurm, "b.toml", 5, 3)
    assert len(slurm.jobs()) == 4
    hook(slurm, "b.toml", 3, 3)
    assert slurm.jobs() == ["1_1", "1_2"]


def test_a_queued_job_that_was_submitted_by_hand_counts_and_is_not_cancelled(slurm):
    slurm.run("sbatch", "--partition=hidden", "scripts/helper.sh", "a.toml", "disk")
    hook(slurm, "a.toml", 5, 3)
    assert len(slurm.jobs()) == 2
    hook(slurm, "a.toml", 3, 3)
    assert slurm.jobs() == ["1"]


def test_helpers_are_named_after_their_own_jobs_and_are_drained_one_by_one(slurm, make_pool):
    pool = make_pool(0)
    slurm.run("tidepool", "up", pool.dir, "--helpers", 3)
    # What a job gets from a restarted task of an array that submits it.
    inherited = ["SLURM_ARRAY_JOB_ID=2", "SLURM_ARRAY_TASK_ID=1", "SLURM_RESTART_COUNT=1"]
    slurm.run("env", *inherited, "sbatch", "scripts/helper.sh", pool.dir, slurm.folder)
    hook(slurm, pool.file, 6, 3, partition="all")
    wait_until(lambda: len(helpers_of_jobs(slurm, pool)) == 3, 60)
    helpers = helpers_of_jobs(slurm, pool)
    assert helpers == ["job-1-0", "job-2_1-0", "job-2_2-0"]
    commands = slurm.shell("cat /proc/[0-9]*/cmdline || true").stdout.replace("\0", " ")
    assert re.search(r"--id job-2_1-0 --plugin-dir scripts ", commands)

    hook(slurm, "other.toml", 3, 4, "job-1-0", helpers=["job-1-0"])  # Such as a job 1 of another cluster.
    hook(slurm, pool.file, 5, 6, "job-2_2-0", helpers=helpers)
    wait_until(lambda: len(slurm.jobs()) < 3, 60)
    assert helpers_of_jobs(slurm, pool) == ["job-1-0", "job-2_1-0"]
    hook(slurm, pool.file, 3, 5, *helpers[:2], helpers=helpers[:2])
    slurm.await_jobs()
    assert not list(slurm.folder.glob("tidepool-job-*"))
