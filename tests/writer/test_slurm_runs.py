"""Under a real Slurm, one launch is one run, and two launches never share one."""

import shlex
import sys

import pytest

import tidepool
from support import slurm as slurm_support
from support.launchers import MPICH, OPEN_MPI

# Usage: program NAME BLOCKS VALUE [half]. A process alone sends every block, and a rank sends its own. With
# `half`, only block 0 is sent, and the process ends as if it were killed.
PROGRAM = """
import os, sys, numpy, tidepool
name, blocks, value, half = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), len(sys.argv) > 4
mine = [int(os.environ[os.environ["RANK_IN"]])] if os.environ["RANK_IN"] else range(blocks)
with tidepool.connect(os.environ["POOL"], open_timeout=60) as pool:
    sim = pool.open(name, fields={"u": tidepool.Field((blocks,), "float32", blocks, lossless=True)})
    for block in mine:
        if block == 0 or not half:
            sim.put(0, "u", block, (block,), numpy.full(1, value, "float32"))
    if half:
        sim.flush()
        os._exit(0)
"""
# Debian 12 has Slurm 22.05, which does not give a task its job's start. OLD_SLURM leaves it so.
AS_FROM_23_02 = """if [ "$OLD_SLURM" ]; then unset SLURM_JOB_START_TIME; elif [ "$SLURM_JOB_ID" ]; then
    export SLURM_JOB_START_TIME=$(SLURM_TIME_FORMAT=%s squeue -h -j "$SLURM_JOB_ID" -o %S | head -1)
fi"""
RANKS_IN = {"alone": "", "task": "SLURM_PROCID", "mpich": "PMI_RANK", "ompi": "OMPI_COMM_WORLD_RANK"}
OPEN_MPI_UNDER_SLURM = shlex.join(OPEN_MPI).replace("plm isolated", "plm slurm")
LAUNCHES = {  # Of four ranks on two nodes.
    "srun": "srun -N2 -n4 ./task",
    "mpich": "mpiexec.hydra -ppn 2 -n 4 ./mpich",
    "open-mpi": f"{OPEN_MPI_UNDER_SLURM} --map-by node -n 4 ./ompi",
}


class Site:
    """A cluster with a pool. Its folder has the program, under a name for each way of finding the rank."""

    def __init__(self, slurm, pool):
        self.slurm, self.pool = slurm, pool
        slurm.run("tidepool", "up", pool.dir, "--helpers", 3)
        (slurm.folder / "program.py").write_text(PROGRAM)
        for name, variable in RANKS_IN.items():
            self.script(name, f"""{AS_FROM_23_02}
POOL={pool.dir} RANK_IN={variable} exec {sys.executable} program.py "$@\"""")

    def script(self, name, text):
        (self.slurm.folder / name).write_text(f"#!/bin/bash -e\n{text}\n")
        (self.slurm.folder / name).chmod(0o755)

    def submit(self, command):
        """Waits for the jobs that the command submits, and for theirs."""
        self.slurm.shell(command)
        self.slurm.await_jobs()
        for output in self.slurm.folder.glob("slurm-*.out"):
            print(output.read_text())
            output.unlink()

    def runs(self, name):
        return tidepool.results(self.pool.store).runs(name)

    def values(self, name):
        """Those of step 0 in each run, oldest first."""
        return [run[0]["u"][...].tolist() if run.steps() else None for run in self.runs(name)]


def twice(launch, name):
    """A launch that dies in mid-step, and one that sends the step whole."""
    return f"{launch} {name} 4 1 half; {launch} {name} 4 2"


APART = [None, [2] * 4]


@pytest.fixture(scope="module")
def site(make_module_pool):
    with slurm_support.cluster() as slurm:
        yield Site(slurm, make_module_pool(0))


@pytest.mark.parametrize("launcher", LAUNCHES)
def test_launches_in_a_batch_job(site, launcher):
    site.script("job", twice(LAUNCHES[launcher], f"batch-{launcher}"))
    site.submit("sbatch -N2 -n4 job")
    assert site.values(f"batch-{launcher}") == APART


@pytest.mark.parametrize("launcher", ["srun", "mpich"])
def test_before_23_02_a_launch_on_several_nodes_needs_tidepool_run(site, launcher):
    name, launch = f"old-{launcher}", f"env OLD_SLURM=1 {LAUNCHES[launcher]}"
    refused = site.slurm.shell(f"salloc -N2 -n4 {launch} {name} 4 1", check=False)
    assert refused.returncode != 0 and "tidepool run --" in refused.stderr
    assert not (site.pool.store / name).exists()
    site.script("job", twice(launch, name))
    site.submit("sbatch -N2 -n4 --wrap 'tidepool run -- ./job'")
    assert site.values(name) == APART


def test_before_23_02_a_launch_on_one_node_needs_no_tidepool_run(site):
    site.script("job", twice("env OLD_SLURM=1 srun -N1 -n4 ./task", "old-single"))
    site.submit("sbatch -N1 -n4 job")
    assert site.values("old-single") == APART


def test_srun_names_the_run_after_its_job_and_step(site):
    job = site.slurm.shell("salloc -N2 -n4 sh -c 'srun true && srun ./task named 4 1 && echo $SLURM_JOB_ID'")
    assert [run.run.split("-")[0] for run in site.runs("named")] == [f"{job.stdout.strip()}.1.0"]


def test_the_tasks_of_an_array_have_a_run_each(site):
    site.script("job", "srun ./task array 2 $SLURM_ARRAY_TASK_ID")
    site.submit("sbatch --array=1-2 -N2 job")
    assert sorted(site.values("array")) == [[1, 1], [2, 2]]


@pytest.mark.parametrize("name, shell, typed", [
    ("salloc", "SHELL=/bin/sh salloc -N2 -n4", twice("srun ./task", "salloc")),
    ("submitted", "srun --pty sh", f"sbatch -N2 -n4 --wrap '{twice('srun ./task', 'submitted')}'"),
    ("typed", "srun -n4 --pty sh", twice("./alone", "typed")),
], ids=["srun-in-salloc", "job-from-a-shell", "programs-in-a-shell"])
def test_an_interactive_shell(site, name, shell, typed):
    print(site.slurm.type(shell, typed))
    site.submit("true")
    assert site.values(name) == APART


@pytest.mark.parametrize("submitter", LAUNCHES)
def test_a_job_that_a_rank_has_submitted(site, submitter):
    launcher, rank = LAUNCHES[submitter].rsplit(" ./", 1)
    kinds = {"alone": "./alone", "srun": "srun -N2 -n4 ./task", "mpich": f"{shlex.join(MPICH)} -n 4 ./mpich"}
    site.script("next", "\n".join(twice(start, f"{submitter}-then-{kind}") for kind, start in kinds.items()))
    site.script("submit", f'[ "${RANKS_IN[rank]}" != 0 ] || sbatch -N2 -n4 next')
    site.submit(f"salloc -N2 -n4 {launcher} ./submit")
    assert {kind: site.values(f"{submitter}-then-{kind}") for kind in kinds} == dict.fromkeys(kinds, APART)


def test_programs_in_a_job_that_a_task_has_allocated(site):
    site.script("inner", twice("./alone", "allocated"))
    site.submit("srun -N2 sh -c '[ $SLURM_PROCID = 0 ] || salloc ./inner'")
    assert site.values("allocated") == APART


def test_a_requeued_job_that_inherited_its_count_of_restarts(site):
    kinds = LAUNCHES | {"same-port": "srun -N2 -n4 env SLURM_STEP_LAUNCHER_PORT=1 ./task"}
    requeue = "scontrol requeue $SLURM_JOB_ID; sleep 120"
    site.script("first", f'if [ -z "$SLURM_RESTART_COUNT" ]; then {requeue}; fi; sbatch -N2 -n4 second')
    site.script("second", "\n".join([
        'echo "$SLURM_RESTART_COUNT" >>counts',
        'if [ "$(wc -l <counts)" = 1 ]; then set 1 half; else set 2; fi',
        *(f'{launch} requeued-{kind} 4 "$@"' for kind, launch in kinds.items()),
        f"if [ $1 = 1 ]; then {requeue}; fi"]))
    site.submit("sbatch first")
    assert (site.slurm.folder / "counts").read_text().split() == ["1", "1"]
    assert {kind: site.values(f"requeued-{kind}") for kind in kinds} == dict.fromkeys(kinds, APART)


@pytest.mark.parametrize("name, wrapper", [("script", "sh -c '\"$@\"; exit' sh"),
                                           ("container", "unshare --pid --fork --mount-proc")])
def test_a_task_that_wraps_its_program_needs_tidepool_run(site, name, wrapper):
    launch = f"srun -N2 --ntasks-per-node=2 {wrapper} ./task"
    refused = site.slurm.shell(f"{launch} {name} 4 1", check=False)
    assert refused.returncode != 0 and "tidepool run --" in refused.stderr
    assert not (site.pool.store / name).exists()
    site.script("job", f"! tidepool run -- {launch} {name} 4 1 half\ntidepool run -- {launch} {name} 4 2")
    site.submit("sbatch -N2 -n4 job")
    assert site.values(name) == APART


def test_a_container_in_a_job_that_a_task_has_submitted_is_refused(site):
    site.script("next", "unshare --pid --fork --mount-proc ./alone refused 4 1 2>refusal")
    site.submit("srun -n2 sh -c '[ $SLURM_PROCID = 0 ] || sbatch next'")
    assert "TIDEPOOL_RUN" in (site.slurm.folder / "refusal").read_text()
    assert not (site.pool.store / "refused").exists()


def test_batch_jobs_that_tidepool_run_submits_from_a_login_node_do_not_share_its_run(site):
    site.script("each", "[ $SLURM_ARRAY_TASK_ID = 0 ] && set 1 half || set 2; srun -n4 ./task arrayed 4 $*")
    site.submit("tidepool run -- sbatch -n4 --array=0-1%1 ./each")
    assert site.values("arrayed") == APART


def test_in_a_batch_job_its_run_goes_to_salloc_but_not_to_sbatch(site):
    site.script("both", "for n in 0 1; do srun -n1 -N1 env SLURM_PROCID=$n ./task nested 2 1; done")
    site.script("next", "srun -n2 ./task nested 2 2")
    site.script("driver", "tidepool run --share -- sh -ec 'salloc -N2 -n2 ./both; sbatch -n2 next'")
    site.submit("sbatch driver")
    assert site.values("nested") == [[1, 1], [2, 2]]


def test_the_parts_of_a_heterogeneous_step_share_a_run(site):
    task = "./task parts 4 1"
    site.submit(f"salloc -N2 -n8 --ntasks-per-node=4 srun -N1 -n2 {task} : -N1 -n2 {task}")
    assert site.values("parts") == [[1] * 4]


def test_two_clusters_that_give_out_one_job_number(make_pool):
    pool = make_pool(0)
    for name, arguments in ("east", "1 half"), ("west", "2"):
        with slurm_support.cluster(name) as slurm:
            site = Site(slurm, pool)
            site.submit(f"{LAUNCHES['srun']} jet 4 {arguments}")
            slurm.run("tidepool", "down", pool.dir)
    assert site.values("jet") == APART
    assert [run.run.split("-")[0] for run in site.runs("jet")] == ["1.0.0"] * 2
