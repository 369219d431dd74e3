"""write.py FOLDER makes store.tar.xz there, with the `tidepool` program and package that it finds.

The archive beside this file is from commit e6803db, and must keep opening as it is. It holds the store, and
in values.npz what that version read from it.
"""

import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import numpy as np

import tidepool

FIELDS = {
    "rho": tidepool.Field((8, 10, 12), "float32", 2, abs_error=1e-3, features_above=0.5, pictures=True,
                          units="kg m-3", origin=(1, 2, 3), spacing=(0.5, 0.25, 2)),
    "sea": tidepool.Field((8, 9), "float64", 2, pointwise_error=1e-2, fill_value=1e20, every=2),
    "line": tidepool.Field((8,), "float32", 2, lossless=True),
}


def send(sim: tidepool.Simulation, step: int, blocks: tuple[int, ...] = (0, 1)) -> None:
    for name, field in FIELDS.items():
        values = np.random.default_rng(step).random(field.shape).astype(field.dtype)
        values.flat[1] = field.fill_value or np.nan
        for block in blocks if step % (10 * field.every) == 0 else ():
            start = (4 * block,) + (0,) * (values.ndim - 1)
            sim.put(step, name, block, start, values[4 * block:4 * block + 4], time=step / 4, cycle=3 * step)
    sim.flush(60)


def write(pool: Path) -> None:
    def run(command: str, *args: str) -> None:
        subprocess.run(["tidepool", command, pool, *args], check=True)

    run("up", "--helpers", "3")
    try:
        with tidepool.connect(pool) as client:
            for name, steps in {"gone": [0], "first": [0, 10, 20, 30], "again": [20, 30]}.items():
                sim = client.open("jet", run=name, first_step=steps[0], step_stride=10, fields=FIELDS)
                for step in steps:
                    send(sim, step)
            send(sim, 40, blocks=(0,))
        tidepool.results(pool)["jet"].wait(30, timeout=60)
        for name in "gone", "first":
            run("close", "jet", "--run", name)
    finally:
        run("down")
    run("rm", "jet", "--run", "gone", "--all")
    run("rm", "jet", "--run", "first", "--before", "10")


def main(folder: Path) -> None:
    with tempfile.TemporaryDirectory() as scratch, tarfile.open(folder / "store.tar.xz", "w:xz") as archive:
        pool = Path(scratch) / "pool"
        write(pool)
        np.savez(pool / "values.npz", **{f"{run.run} {step} {name}": field[...]
                                         for run in tidepool.results(pool).runs("jet") for step in run
                                         for name, field in run[step].items()})
        for name in "store", "values.npz":
            archive.add(pool / name, name)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
