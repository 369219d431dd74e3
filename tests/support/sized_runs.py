"""Runs whose size in the store is known."""

import time

import numpy as np

import tidepool
from support.processes import wait_until

KIB, MIB = 2**10, 2**20


def random_words(size):
    """That many bytes, however they are compressed."""
    return np.random.default_rng(0).integers(2**32, size=size // 4, dtype="uint32")


class Noise:
    """A run of declared blocks of one size."""

    def __init__(self, client, blocks, size, name="jet", **options):
        self._values = random_words(size)
        field = tidepool.Field((blocks * len(self._values),), "uint32", blocks)
        self.sim = client.open(name, fields={"f": field}, **options)

    def put(self, step, blocks=(0,)):
        for block in blocks:
            self.sim.put(step, "f", block, (block * len(self._values),), self._values)

    def save(self, step, blocks=(0,)):
        self.put(step, blocks)
        self.sim.flush(timeout=60)

    def is_refused(self, step, block, cause, seconds):
        """Sends a block until it is saved, or has been busy for that long, and still is for that cause."""
        end = time.monotonic() + seconds

        def answer():
            if self.sim.send(step, "f", block, (block * len(self._values),), self._values):
                return "saved"
            return cause in tidepool.last_error() and time.monotonic() > end

        return wait_until(answer, 60, f"a block to be saved, or busy with '{cause}'") != "saved"


def write_step(sim, number, **options):
    with sim.step(number) as step:
        step.put("u", np.full(8, number, "float32"), **options)
    sim.flush(timeout=60)


def steps_of(pool, name="jet"):
    results = tidepool.results(str(pool.store))
    return results[name].steps() if name in results else []
