"""Python programs that write as users' do: in processes of their own, and with no run named for them."""

import contextlib
import os
import subprocess
import sys

from support.build import run_program

PRELUDE = """
import os, sys, time, numpy, tidepool
rank = int(next(os.environ[name] for name in ("RANK", "OMPI_COMM_WORLD_RANK", "PMI_RANK", "SLURM_PROCID")
                if name in os.environ))
def start(blocks=1, names="u", **options):
    global pool, sim
    pool = tidepool.connect(sys.argv[1])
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
                 if not name.startswith(("TIDEPOOL_RUN", "SLURM_", "PBS_", "LSB_"))}
    return inherited | {name: str(value) for name, value in variables.items()}


def command(pool, name, text):
    return [sys.executable, "-u", "-c", PRELUDE + text, str(pool.file), name]


def under_srun(rank, ranks, step=0):
    """What srun gives a task."""
    return dict(SLURM_JOB_ID=41, SLURM_STEP_ID=step, SLURM_STEP_NUM_TASKS=ranks, SLURM_PROCID=rank)


def run(pool, name, text, **variables):
    return run_program(*command(pool, name, text), env=environment(**variables or {"RANK": 0}), check=False)


def launch(launcher, ranks, pool, name, text):
    return run_program(*launcher, "-n", ranks, *command(pool, name, text), env=environment(), check=False)


def assert_quiet(rank):
    assert (rank.returncode, rank.stderr) == (0, ""), rank.stderr


@contextlib.contextmanager
def slow_rank(pool, name, text, **variables):
    """Stays at its pause() during the block, and must then end without complaint."""
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    with subprocess.Popen(command(pool, name, text), env=environment(**variables), **pipes) as rank:
        try:
            assert rank.stdout.readline() == "paused\n"
            yield
            assert (rank.communicate("\n", timeout=60)[1], rank.returncode) == ("", 0)
        finally:
            rank.kill()
