"""The 3D heat equation with a pulsing source and cold walls, cut into slabs along z.

Usage: mpirun python3 -m mpi4py heat.py POOL FOLDER RUN LAST_CYCLE PAUSE_MS
It dumps each output to FOLDER too, and resumes from the checkpoint there, on any number of ranks.
"""

import sys
import time
from typing import Any

import numpy as np
from mpi4py import MPI

import tidepool

NZ, NY, NX = 24, 32, 48
OUTPUT_EVERY, CHECKPOINT_EVERY = 10, 50
DT = 0.1
WORLD = MPI.COMM_WORLD


class Slab:
    """One rank's planes, inside one layer of ghost cells."""

    def __init__(self) -> None:
        self.first, end = (NZ * rank // WORLD.size for rank in (WORLD.rank, WORLD.rank + 1))
        self.u = np.zeros((end - self.first + 2, NY + 2, NX + 2))
        self.interior = self.u[1:-1, 1:-1, 1:-1]
        z, y, x = np.ogrid[self.first + 1:end + 1, 1:NY + 1, 1:NX + 1]
        self.source = np.exp(-((x - 30) ** 2 + (y - 12) ** 2 + (z - 10) ** 2) / 20)
        self.offset = 8 * self.first * NY * NX

    def advance(self, cycle: int) -> None:
        u = self.u
        below = WORLD.rank - 1 if WORLD.rank > 0 else MPI.PROC_NULL
        above = WORLD.rank + 1 if WORLD.rank + 1 < WORLD.size else MPI.PROC_NULL
        WORLD.Sendrecv(u[1], below, recvbuf=u[-1], source=above)
        WORLD.Sendrecv(u[-2], above, recvbuf=u[0], source=below)
        around = sum(np.roll(u, shift, axis) for axis in range(3) for shift in (-1, 1))
        self.interior += DT * ((around - 6 * u)[1:-1, 1:-1, 1:-1] + (1 + np.sin(0.05 * cycle)) * self.source)

    def dump(self, path: str) -> None:
        file = MPI.File.Open(WORLD, path, MPI.MODE_WRONLY | MPI.MODE_CREATE)
        file.Write_at(self.offset, self.interior.copy())
        file.Close()

    def load(self, path: str) -> None:
        self.interior.flat[:] = np.fromfile(path, count=self.interior.size, offset=self.offset)


def solve(pool_file: str, folder: str, run: str, last_cycle: int, pause_ms: int) -> None:
    slab = Slab()
    checkpoint = MPI.File.Open(WORLD, f"{folder}/checkpoint", MPI.MODE_RDWR | MPI.MODE_CREATE)
    resume: Any = np.zeros(1, np.int32)  # The cycle of the dump to resume from.
    checkpoint.Read_at(0, resume)
    if resume[0] > 0:
        slab.load(f"{folder}/u-{resume[0]}.raw")

    with tidepool.connect(pool_file) as pool:
        sim = pool.open("heat", run, first_step=resume[0], step_stride=OUTPUT_EVERY, fields={
            "u": tidepool.Field((NZ, NY, NX), "float64", blocks=WORLD.size, abs_error=1e-6, units="K",
                                spacing=(0.3, 0.2, 0.1))})
        for cycle in range(resume[0], last_cycle + 1):
            if cycle % OUTPUT_EVERY == 0:
                slab.dump(f"{folder}/u-{cycle}.raw")
                sim.put(cycle, "u", WORLD.rank, (slab.first, 0, 0), slab.interior, time=cycle * DT)
                time.sleep(pause_ms / 1000)  # Stands for the work of a larger problem.
            if cycle % CHECKPOINT_EVERY == 0:
                sim.flush()  # A restart will not send the earlier steps again.
                WORLD.Barrier()
                if WORLD.rank == 0:
                    checkpoint.Write_at(0, np.array([cycle], np.int32))
            slab.advance(cycle)
    checkpoint.Close()


if __name__ == "__main__":
    if len(sys.argv) != 6 or WORLD.size > NZ:
        sys.exit(__doc__)
    solve(sys.argv[1], sys.argv[2], sys.argv[3], int(sys.argv[4]), int(sys.argv[5]))
