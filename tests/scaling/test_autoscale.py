"""A pool that follows its load: locally, and through the Slurm hook with stand-ins for Slurm's commands."""

import contextlib
import ctypes
import os
import shutil
import subprocess
import time

import pytest

from support.build import ROOT, TIDEPOOL, run_program
from support.processes import kill_and_wait, pids_working_in, wait_until

# A burst of 100 MB or more takes any helper far longer than this stall.
EAGER = ["--target-stall", "0.01", "--hold", "4"]
HOOK = ROOT / "examples/slurm/autoscale-hook.sh"


def size(pool):
    return len(pool.helpers())


def sizes_under_load(pool, record):
    """Runs simulations that start and finish one after another, and gives the sizes that the pool had."""
    workload = "--simulations 3 --ranks 16 --steps 4 --period 2 --stagger 2".split()
    with subprocess.Popen([TIDEPOOL, "generate", pool.dir, *workload, "--record", record]) as generator:
        sizes = []
        while generator.poll() is None:
            sizes.append(size(pool))
            time.sleep(0.3)
    assert generator.returncode == 0
    return sizes


def autoscalers(pool):
    def is_one(pid):
        with contextlib.suppress(OSError), open(f"/proc/{pid}/cmdline") as words:
            return words.read().split("\0")[1:2] == ["autoscale"]

    return list(filter(is_one, pool.pids()))


@pytest.mark.alone
def test_a_local_pool_grows_and_shrinks_by_itself(make_pool, tmp_path):
    pool = make_pool(0)
    pool.run("up", "--min", 3, "--max", 6, *EAGER)
    assert size(pool) == 3
    sizes = sizes_under_load(pool, tmp_path / "record.tsv")
    assert sizes == sorted(sizes) and 3 < sizes[-1] <= 6
    wait_until(lambda: len(pool.status()["helpers"]) == 3, timeout=60, what="the pool to shrink")
    pool.run("verify", "--record", tmp_path / "record.tsv")


def test_down_stops_following_up_resumes_it_and_scale_ends_it(make_pool):
    pool = make_pool(0)
    pool.run("up", "--min", 3, "--max", 6)
    pool.run("up")
    assert len(autoscalers(pool)) == 1
    pool.down()
    assert not pool.pids()
    pool.run("up")
    assert len(autoscalers(pool)) == 1
    assert "no longer follows" in pool.run("scale", 7).stderr
    pool.run("up")
    assert not autoscalers(pool) and size(pool) == 7


def test_a_local_pool_whose_helpers_have_all_died_comes_back(make_pool):
    pool = make_pool(0)
    pool.run("up", "--min", 3, "--max", 6, "--helpers", 4)
    dead = pool.helper_pids()
    kill_and_wait(dead.values())
    wait_until(lambda: pool.run("status", check=False).returncode == 0 and size(pool) == 4 and
               not set(pool.helper_pids().values()) & set(dead.values()), 60, "the helpers to be restarted")


def test_a_local_pool_starts_helpers_after_its_program_has_been_replaced(make_pool, tmp_path):
    pool = make_pool(0)
    program = shutil.copy(TIDEPOOL, tmp_path / "tidepool")
    run_program(program, "up", pool.dir, "--min", 3, "--max", 6, "--hold", 2)
    os.replace(shutil.copy(TIDEPOOL, tmp_path / "new"), program)
    dead = pool.helper_pids()["h0002"]
    kill_and_wait([dead])
    wait_until(lambda: pool.helper_pids().get("h0002", dead) != dead, 30, "the helper to be restarted")
    pool.down()
    assert not pool.pids()


@pytest.mark.parametrize("options, cause", [
    ("--min 5 --max 4", "above --max"), ("--min 3", "--max"), ("--min 2 --max 4", "range"),
    ("--hold 5", "--min"), ("--min 3 --max 4 --helpers 9", "--helpers 9"),
    ("--min 3 --max 4 --hold nan", "--hold")])
def test_bad_limits_are_refused(make_pool, options, cause):
    pool = make_pool(0)
    assert cause in pool.refusal("up", *options.split())
    assert not pool.file.exists()


def exchange(first, second):
    """Swaps two names in one step, so that no helper finds the store absent and makes another."""
    at_cwd, rename_exchange = -100, 2
    assert ctypes.CDLL(None).renameat2(at_cwd, bytes(first), at_cwd, bytes(second), rename_exchange) == 0


def test_a_store_outage_does_not_grow_the_pool(make_pool, tmp_path):
    pool = make_pool(3, "--min", 3, "--max", 12, "--staging-limit", "4MiB")
    record, log = tmp_path / "record.tsv", pool.dir / "logs/autoscale.log"
    workload = "--simulations 1 --ranks 16 --block 64x64x64 --kind noise --steps 8 --period 1".split()
    with subprocess.Popen([TIDEPOOL, "generate", pool.dir, *workload, "--record", record]) as generator:
        wait_until(lambda: record.exists() and "\nvisible" in record.read_text())
        (pool.dir / "file").touch()
        exchange(pool.store, pool.dir / "file")
        try:
            # A burst alone can fill the staging space, before any write has been tried.
            wait_until(lambda: "cannot write to the store" in pool.log_tails(lines=1000))
            wait_until(lambda: "keeping the size" in log.read_text())
            wait_until(lambda: "busy: staging space is full" in pool.log_tails())
        finally:
            exchange(pool.store, pool.dir / "file")
    assert generator.returncode == 0
    wait_until(lambda: "has caught up" in log.read_text())
    assert size(pool) == 3 and "resizing" not in log.read_text()
    pool.run("verify", "--record", record)


def write_commands(folder, **scripts):
    """Returns an environment with these shell scripts, and tidepool, on the path."""
    for name, script in scripts.items():
        (folder / name).write_text(f"#!/bin/bash\n{script}\n")
        (folder / name).chmod(0o755)
    path = f"{folder}:{TIDEPOOL.parent}:{os.environ['PATH']}"
    return os.environ | {"PATH": path, "LOCAL_DISK": str(folder)}


@contextlib.contextmanager
def autoscaling(pool, folder, *options, env=None):
    command = [TIDEPOOL, "autoscale", pool.file, *map(str, options)]
    with open(folder / "log", "w") as log, subprocess.Popen(command, cwd=folder, env=env, stdout=log,
                                                            stderr=log) as process:
        try:
            yield folder / "log"
            process.terminate()
            assert process.wait(timeout=30) == 0
        finally:
            kill_and_wait(pids_working_in(folder))


@pytest.mark.alone
def test_the_slurm_hook_follows_the_load(make_pool, tmp_path):
    pool, folder = make_pool(3), tmp_path / "a folder; $(named) badly"
    folder.mkdir()
    slurm = write_commands(  # A job's id is its shell's pid.
        folder, scontrol="", scancel='[ "$1 $2" = "--batch --signal=TERM" ] && kill -TERM "${@:3}"',
        squeue='if [[ $* = *--jobs=* ]]; then echo $SLURM_JOB_ID $SLURM_JOB_ID 0; exit; fi; '
               'for job in $(cat jobs); do ! kill -0 $job || echo $job RUNNING; done 2>/dev/null',
        sbatch='for i in $(seq "${1#--array=1-}"); do '
               '(SLURM_JOB_ID=$BASHPID SLURMD_NODENAME=host-$i; export SLURM_JOB_ID SLURMD_NODENAME; '
               'exec "${@:3}") & echo $! >>jobs; done')
    (folder / "jobs").touch()
    with autoscaling(pool, folder, "--min", 3, "--max", 6, *EAGER, "--hook", HOOK, env=slurm):
        assert sizes_under_load(pool, tmp_path / "record.tsv")[-1] > 3
        wait_until(lambda: not list(folder.glob("tidepool-job-*")), timeout=60, what="the jobs to drain")
    assert list(pool.helper_pids()) == ["h0001", "h0002", "h0003"]
    pool.run("verify", "--record", tmp_path / "record.tsv")


@pytest.mark.parametrize("arguments, calls", [
    ("10 4", ["sbatch --array=1-4"]), ("6 4", []), ("5 4", ["scancel --state=PENDING 9_1"]),
    ("3 5 job-7-0 job-8_3-1 job-6-0 other",
     ["scancel --state=PENDING 9_1 9_2", "scancel --batch --signal=TERM 7 8_3"])])
def test_the_slurm_hook_counts_queued_jobs(tmp_path, arguments, calls):
    name = subprocess.check_output([HOOK.with_name("helper.sh"), "--job-name", "pool.toml"]).decode().strip()
    slurm = write_commands(
        tmp_path, squeue=f"printf '%s %s {name}\\n' 9_1 PENDING 9_2 PENDING 7 RUNNING 8_3 RUNNING",
        sbatch="echo sbatch $1", scancel='echo scancel "$@"')
    slurm["TIDEPOOL_ACTIVE_HELPERS"] = "job-7-0\njob-8_3-1\njob-6-0\n"
    output = subprocess.check_output([HOOK, "pool.toml", *arguments.split()], env=slurm, text=True)
    assert output.splitlines() == calls


def test_the_slurm_hook_counts_a_running_job_once(tmp_path):
    slurm = write_commands(tmp_path, squeue="echo 7 RUNNING; echo 8_1 RUNNING; echo 8_2 CONFIGURING",
                           sbatch="echo sbatch $1")
    slurm["TIDEPOOL_ACTIVE_HELPERS"] = "h0001\nh0002\njob-8_1-2\n"
    done = subprocess.run([HOOK, "pool.toml", "10", "3"], env=slurm, text=True, capture_output=True)
    assert done.stdout == "sbatch --array=1-5\n" and "no active helper: 7 8_2" in done.stderr


def test_jobs_whose_helpers_never_join_are_not_submitted_again(make_pool, tmp_path):
    pool = make_pool(3)
    (tmp_path / "jobs").touch()
    slurm = write_commands(
        tmp_path, sbatch='seq -f "$$_%g RUNNING" "${1#--array=1-}" >>jobs',
        squeue='echo "$TIDEPOOL_ACTIVE_HELPERS" >active; [[ $* = *PENDING* ]] || cat jobs')
    with autoscaling(pool, tmp_path, "--min", 8, "--max", 10, "--hold", 1, "--hook", HOOK, env=slurm) as log:
        wait_until(lambda: log.read_text().count("resizing") >= 3)
    assert len((tmp_path / "jobs").read_text().splitlines()) == 5
    assert (tmp_path / "active").read_text().split() == ["h0001", "h0002", "h0003"]


def test_a_hook_that_fails_or_hangs_is_tried_again(make_pool, tmp_path):
    pool = make_pool(3)
    write_commands(tmp_path, hook='echo "called with $2 $3"; [ -e seen ] && sleep 600; touch seen; exit 3')
    options = "--min 4 --max 6 --hold 1 --hook hook --hook-timeout 0.5".split()
    with autoscaling(pool, tmp_path, *options) as log:
        wait_until(lambda: "killed after" in log.read_text())
        assert "exited with 3" in log.read_text() and log.read_text().count("called with 4 3") >= 2
    assert "--hook is required" in pool.refusal("autoscale", "--min", 3, "--max", 4)
