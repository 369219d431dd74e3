"""Sends one step of a periodic flow, in blocks of 128^3. Usage: time_derived.py POOL NAME NZ NY NX

The counts are of blocks. It prints a line when only the last block is left, and sends that once it has read a
line. A run whose name begins with "q" derives the Q criterion, which is then checked and timed.
"""

import itertools
import json
import sys
import time
from typing import Any

import numpy as np
from numpy.typing import NDArray

import tidepool

SIDE = 128
ERROR = 1e-3
SPACING = 0.9


def turbulence(random: np.random.Generator) -> NDArray[np.float32]:
    """Periodic, with Kolmogorov's spectrum down to a few cells, and a variance of 1."""
    waves = np.meshgrid(*[np.fft.fftfreq(SIDE, 1 / SIDE)] * 2, np.arange(SIDE // 2 + 1), indexing="ij")
    number = np.sqrt(sum(part**2 for part in waves))
    amplitude = np.maximum(number, 1)**(-11 / 6) * np.exp(-(number / 24)**2) * (number > 0)
    values = np.fft.irfftn(amplitude * np.exp(2j * np.pi * random.random(number.shape)))
    return np.asarray(values / values.std(), np.float32)


def q_criterion(flow: list[NDArray[Any]]) -> Any:
    (uz, uy, ux), (vz, vy, vx), (wz, wy, wx) = (np.gradient(part, SPACING) for part in flow)
    return -0.5 * (ux * ux + vy * vy + wz * wz) - (uy * vx + vz * wy + wx * uz)


def main(folder: str, name: str, *counts: int) -> None:
    random = np.random.default_rng()
    flow = {field: turbulence(random) for field in "uvw"}
    corners = list(itertools.product(*(range(0, count * SIDE, SIDE) for count in counts)))
    field = tidepool.Field([count * SIDE for count in counts], "float32", len(corners), abs_error=ERROR,
                           periodic=True, spacing=[SPACING] * 3)
    derive = {"Q": tidepool.Derived("qcriterion(u, v, w)", abs_error=ERROR / 10)} if name[0] == "q" else {}
    store = tidepool.results(folder)
    with tidepool.connect(f"{folder}/pool.toml") as pool:
        sim = pool.open(name, fields=dict.fromkeys(flow, field), derive=derive)
        *blocks, last = [(0, part, number, corner, flow[part]) for part in flow
                         for number, corner in enumerate(corners)]
        for block in blocks:
            sim.put(*block)
        sim.flush()
        print(flush=True)
        sys.stdin.readline()
        sim.put(*last)
    source = store[name].wait(0)
    figures = {"raw_gb": 3 * len(corners) * flow["u"].nbytes / 1e9}
    if derive:
        derived = store.wait(f"{name}.derived").wait(0)
        figures["derived_s"] = derived.published - source.published
        read = [source[part][:2 * SIDE, :2 * SIDE, :2 * SIDE] for part in flow]
        began = time.process_time()
        q_criterion(read)
        figures["numpy_gb_per_cpu_s"] = 3 * read[0].nbytes / 1e9 / (time.process_time() - began)
        inner = tuple(slice(1, size - 1) for size in read[0].shape)
        exact = q_criterion([part.astype(float) for part in read])
        if abs(derived["Q"][inner] - exact[inner]).max() > ERROR / 10:
            sys.exit("the Q criterion is wrong")
    print(json.dumps(figures))


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2], *map(int, sys.argv[3:]))
