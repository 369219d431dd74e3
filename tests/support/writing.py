"""Small steps that tests of the writing interface share."""

import contextlib
import itertools
import os
import signal

import numpy as np

import tidepool
from support.processes import wait_until


def save(sim, *block, **labels):
    """Sends a block until it is saved."""
    wait_until(lambda: sim.send(*block, **labels), timeout=60, what="a block to be saved")


def published(pool, name, step):
    """Waits for a step of the simulation's newest run."""
    return tidepool.results(pool.store)[name].wait(step, timeout=60)


def noise(shape, dtype="float32", seed=0):
    return np.random.default_rng(seed).standard_normal(shape).astype(dtype)


def uneven_blocks(values, random):
    """(number, start, view) for the boxes between two random cuts of each axis, shuffled."""
    spans = [list(itertools.pairwise([0, *sorted(random.integers(0, size + 1, 2)), size]))
             for size in values.shape]
    blocks = [(number, [low for low, _ in box], values[tuple(slice(*span) for span in box)])
              for number, box in enumerate(itertools.product(*spans))]
    return [blocks[index] for index in random.permutation(len(blocks))]


@contextlib.contextmanager
def paused(pool):
    """No helper answers inside the block."""
    pids = pool.helper_pids().values()
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
