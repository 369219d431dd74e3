"""Python programs that write as users' do: in processes of their own, and with no run named for them."""

import contextlib
import os
import re
import shlex
import subprocess
import sys
import types

from support.build import TIDEPOOL, run_program
from support.launchers import OPEN_MPI

PRELUDE = """
import os, sys, time, numpy, tidepool
rank = int(next(os.environ[name] for name in ("RANK", "OMPI_COMM_WORLD_RANK", "PMI_RANK", "SLURM_PROCID")
                if name in os.environ))
def start(blocks=1, names="u", open_timeout=30, **options):
    global pool, sim
    pool = tidepool.connect(sys.argv[1], open_timeout=open_timeout)
    field = tidepool.Field((4 * blocks,), "float32", blocks, lossless=True)
    sim = pool.open(sys.argv[2], fields=dict.fromkeys(names, field), **options)
def put(steps, block=0, name="u", value=1, shift=0, cells=4, **labels):
    for step in steps:
        sim.put(step, name, block, (4 * block + shift,), numpy.full(cells, value, "float32"), **labels)
def pause():
    print("paused", flush=True)
    input()
"""


def environment(**variables):
    inherited = {name: value for name, value in os.environ.items()
                 if not name.startswith(("TIDEPOOL_RUN", "TIDEPOOL_JOB", "SLURM_", "PBS_", "LSB_"))}
    return inherited | {name: str(value) for name, value in variables.items()}


def command(pool, name, text, under=(), first=""):
    return [*under, sys.executable, "-u", "-c", first + PRELUDE + text, str(pool.file), name]


def in_slurm_job(started=1800000000):
    return dict(SLURM_JOB_ID=41, SLURM_JOB_START_TIME=started)


def under_srun(rank, ranks, step=0, **job):
    """What srun gives a task, from Slurm 23.02 on."""
    return dict(in_slurm_job(**job), SLURM_STEP_ID=step, SLURM_STEP_NUM_TASKS=ranks, SLURM_PROCID=rank)


def under_mpich(rank, ranks):
    """A stand-in for the proxy of a machine with one rank, in a launch that always has the same address."""
    proxy = ["sh", "-c", 'shift 4; "$@"; exit', "proxy", "--control-port", "head:1", "--proxy-id", str(rank)]
    return dict(under=proxy, PMI_RANK=rank, PMI_SIZE=ranks, MPI_LOCALNRANKS=1)


def through_ssh(tmp_path):
    """Open MPI on two machines. As ssh does, the stand-in gives the second a fresh environment."""
    agent = tmp_path / "agent"
    agent.write_text(f'#!/bin/sh\nwhile [ "${{1#-}}" != "$1" ]; do shift; done\nshift\n'
                     f'exec env -i PATH=/usr/bin:/bin HOME={tmp_path} TMPDIR={tmp_path} sh -c "$*"\n')
    agent.chmod(0o755)
    return [*(word.replace("isolated", "rsh") for word in OPEN_MPI), "--mca", "plm_rsh_agent", agent,
            "--mca", "if_base_do_not_resolve", "1", "--mca", "rtc", "^hwloc", "-x", "PYTHONPATH",
            "--host", "localhost:1,127.0.0.2:1"]


def run(pool, name, text, under=(), first="", **variables):
    return run_program(*command(pool, name, text, under, first), env=environment(**variables or {"RANK": 0}),
                       check=False)


def launch(launcher, ranks, pool, name, text, **variables):
    return run_program(*launcher, "-n", ranks, *command(pool, name, text), env=environment(**variables),
                       check=False)


def judged(launcher=(), *options):
    """The same launcher under `tidepool run`."""
    return [TIDEPOOL, "run", *options, "--", *launcher]


def assert_told(rank, cause):
    assert rank.returncode != 0 and re.search(cause, rank.stderr), rank.stderr


def assert_quiet(rank):
    assert (rank.returncode, rank.stderr) == (0, ""), rank.stderr


def assert_passes(rank):
    """A rank that exits while no other has the run open names the block that is still to come."""
    rest = re.sub(r"tidepool: step .* until another process sends the rest\n", "", rank.stderr)
    assert (rank.returncode, rest) == (0, ""), rank.stderr


@contextlib.contextmanager
def slow_rank(pool, name, text, under=(), **variables):
    """Stays at its pause() during the block, and must then end without complaint."""
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    with subprocess.Popen(command(pool, name, text, under), env=environment(**variables), **pipes) as rank:
        try:
            assert rank.stdout.readline() == "paused\n"
            yield
            assert (rank.communicate("\n", timeout=60)[1], rank.returncode) == ("", 0)
        finally:
            rank.kill()


@contextlib.contextmanager
def store_away(pool):
    away = pool.store.with_name("away")
    pool.store.rename(away)
    pool.store.touch()
    try:
        yield
    finally:
        pool.store.unlink()
        away.rename(pool.store)


def with_one_seed(pool, helper):
    file = pool.dir / f"{helper['id']}.toml"
    file.write_text(re.sub(r"seeds = \[[^]]*]", f'seeds = ["{helper["address"]}"]', pool.file.read_text()))
    return types.SimpleNamespace(file=file)


def judged_job(*commands, options=(), **variables):
    """Runs the commands in turn, under one `tidepool run --share`."""
    script = "\n".join(shlex.join(map(str, words)) for words in commands)
    return run_program(*judged(["sh", "-c", script], "--share", *options), env=environment(**variables),
                       check=False)
