"""What the ranks send. Every block of every run, and each variant of it, has values of its own."""

import zlib
from dataclasses import dataclass

import numpy as np

FIELD = "u"
BOUND = 1e-3
# Rank n connects in the n-th of these ways, so every fault meets them all.
WAYS = [{"encode": encode, "uplink": uplink} for encode, uplink in [
    ("auto", "shared"), ("helper", "shared"), ("auto", "private"), ("helper", "private"), ("rank", "shared"),
    ("rank", "private")]]


@dataclass(frozen=True)
class Load:
    """One run. Rank n sends block n of each step, and the blocks are stacked along the first axis."""

    name: str
    ranks: int
    block_shape: tuple
    period_s: float
    run: str = "first"
    first_step: int = 0
    only_shared: bool = False

    def program(self, arguments):
        """What follows `python -m` for a process of its ranks."""
        return ["faults.history.ranks", arguments]

    def way(self, block):
        return WAYS[block % len(WAYS)] | ({"uplink": "shared"} if self.only_shared else {})

    @property
    def shape(self):
        return (self.ranks * self.block_shape[0], *self.block_shape[1:])

    def planes(self, block):
        return slice(block * self.block_shape[0], (block + 1) * self.block_shape[0])

    def generator(self, step, block, variant):
        return np.random.default_rng([zlib.crc32(f"{self.name}/{self.run}".encode()), step, block, variant])

    def values(self, step, block, variant):
        return self.generator(step, block, variant).random(self.block_shape, np.float32)

    def step_of(self, number):
        return number

    def number(self, step):
        """As the pool knows it."""
        return step

    def read(self, step, published):
        """The values and the analysis of a Result."""
        return published[FIELD][...], published.analysis[FIELD]

    def result_shape(self, step):
        return self.shape

    def share(self, step, block):
        """Where it lies in a Result's values."""
        return self.planes(block)

    def analysed(self, step, raw, analysis):
        """Each field's raw values, with its analysis."""
        return [(raw, analysis)]

    def salvaged(self, entry, folder):
        """The values of each block of a step in salvage's index."""
        return {block["block"]: np.load(folder / block["file"]) for block in entry["blocks"]}


# Blocks of two chunks, so that a fault can fall between them.
WIDE = Load("wide", ranks=5, block_shape=(5, 232, 232), period_s=0.4)
# Always has commits in flight, on every helper.
BRISK = Load("brisk", ranks=8, block_shape=(2, 16, 16), period_s=0.1)
# Its last rank sends nothing until the faults are over, so they always meet open steps and unpacked records.
LAGGING = Load("lagging", ranks=7, block_shape=(2, 16, 16), period_s=0.25)
