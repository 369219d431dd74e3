"""What sample_store.cpp writes.

jet     runs "first" (steps 0 to 150) and "again" (100 to 200), both closed; see SHAPES
died    an open run whose step 15 has blocks 0 and 3 saved, and blocks 0 and 1 refused
wide    one step of a field that takes several chunks and tiles
AWKWARD names that need escaping everywhere
"""

import subprocess

import numpy as np

from support.build import BUILD

SHAPES = {"line": (7,), "rho": (12, 15, 20), "sea": (15, 20), "slow": (12, 15, 20), "u": (12, 15, 21)}
WIDE = (70, 300, 310)
AWKWARD = '../é <&"> %41'
AWKWARD_FIELDS = ["x", "step", "..", "a/b", 'é <&"> ]]>']
TIMELINE = {0: "first", 50: "first", 100: "again", 150: "again", 200: "again"}


def cells(seed, shape, dtype="float32"):
    i, j, k = np.indices((1,) * (3 - len(shape)) + shape, sparse=True)
    return (seed * 7 + i * 10007 + j * 101 + k).reshape(shape).astype(dtype)


def jet(field, step, run="again", hole=1e20):
    seed = step + (1 if run == "first" else 2)
    values = cells(seed, SHAPES[field], "float64" if field == "u" else "float32")
    if field == "sea":
        values[:6, :8] = hole
    if field == "slow" and step % 100:
        values[...] = np.nan
    return values


def jet_timeline(field, hole=np.nan):
    return np.stack([jet(field, step, run, hole) for step, run in TIMELINE.items()])


def write_store(folder):
    subprocess.run([BUILD / "bin" / "sample_store", folder], check=True)
    return folder
