"""A disc of dye drifts across a periodic square, on a mesh that is refined around its edge.

Usage: mpirun python3 -m mpi4py advect.py POOL LAST_CYCLE
The mesh is a quadtree of blocks, which is rebuilt and dealt to the ranks anew as the disc moves. Each rank
advances and writes its own blocks and tracer particles. To stay short, ranks exchange whole blocks.
"""

import itertools
import sys
from typing import Any

import numpy as np
from mpi4py import MPI

import tidepool

CELLS, ROOTS, LEVELS = 8, 8, 3  # Cells along a block's side, and blocks along the square's on level 0.
VY, VX = 0.5, 1.0
DT = 0.6 / (CELLS * ROOTS << LEVELS - 1)
REGRID_EVERY, STEEP = 4, 0.1
WORLD = MPI.COMM_WORLD

Key = tuple[int, int, int]  # A block's level, row and column.
Mesh = dict[Key, Any]


def quarter(key: Key) -> tuple[Key, tuple[slice, ...]]:
    """A block's parent, and the parent's cells that it covers."""
    level, row, column = key
    halves = slice(CELLS // 2), slice(CELLS // 2, None)
    return (level - 1, row // 2, column // 2), (halves[row % 2], halves[column % 2])


def cells_at(mesh: Mesh, level: int, row: int, column: int) -> Any:
    """A block's values, from a coarser level where the mesh has no such block."""
    key = level, row % (ROOTS << level), column % (ROOTS << level)
    if key in mesh:
        return mesh[key]
    if not mesh:
        y, x = ((CELLS * first + np.arange(CELLS) + 0.5) / (CELLS * ROOTS << level) for first in key[1:])
        return 1.0 * (np.hypot(y[:, None] - 0.3, x - 0.3) < 0.2)
    parent, covered = quarter(key)
    return np.kron(cells_at(mesh, *parent)[covered], np.ones((2, 2)))


def regrid(mesh: Mesh) -> Mesh:
    """Splits each block that has a steep gradient in or just upwind of it."""
    fresh, keys = {}, [(0, row, column) for row in range(ROOTS) for column in range(ROOTS)]
    while keys:
        level, row, column = key = keys.pop()
        fresh[key] = cells_at(mesh, *key)
        if level + 1 < LEVELS and np.abs(upwind_differences(mesh, key)).max() > STEEP:
            keys += [(level + 1, 2 * row + j, 2 * column + i) for j, i in itertools.product((0, 1), repeat=2)]
    return fresh


def upwind_differences(mesh: Mesh, key: Key) -> tuple[Any, Any]:
    level, row, column = key
    dye = cells_at(mesh, *key)
    return (np.diff(dye, axis=0, prepend=cells_at(mesh, level, row - 1, column)[-1:]),
            np.diff(dye, axis=1, prepend=cells_at(mesh, level, row, column - 1)[:, -1:]))


def own_keys(mesh: Mesh) -> list[Key]:
    return sorted(mesh)[WORLD.rank::WORLD.size]


def advance(mesh: Mesh) -> Mesh:
    own = {}
    for key in own_keys(mesh):
        along_y, along_x = upwind_differences(mesh, key)
        own[key] = mesh[key] - DT * (CELLS * ROOTS << key[0]) * (VY * along_y + VX * along_x)
    mesh = {key: dye for blocks in WORLD.allgather(own) for key, dye in blocks.items()}
    for key in sorted(mesh, reverse=True):
        if key[0] > 0:
            parent, covered = quarter(key)
            mesh[parent][covered] = mesh[key].reshape(CELLS // 2, 2, CELLS // 2, 2).mean((1, 3))
    return mesh


def write(sim: tidepool.Simulation, cycle: int, mesh: Mesh) -> None:
    ids = np.arange(100)  # The tracers began on the disc's edge. Each rank has those in its strip.
    y = (0.3 + 0.2 * np.sin(ids) + VY * DT * cycle) % 1
    x = (0.3 + 0.2 * np.cos(ids) + VX * DT * cycle) % 1
    here = np.floor(x * WORLD.size) == WORLD.rank
    with sim.step(cycle, time=cycle * DT) as step:
        for level, row, column in own_keys(mesh):
            side = CELLS * ROOTS << level
            step.put("dye", mesh[level, row, column], start=(CELLS * row, CELLS * column), shape=(side, side),
                     level=level, origin=(0.5 / side,) * 2, spacing=(1 / side,) * 2, abs_error=1e-6)
        step.append("tracers", {"id": ids[here], "y": y[here], "x": x[here]}, abs_error=1e-6)
        step.put("blocks", len(mesh))


def solve(pool_file: str, last_cycle: int) -> None:
    with tidepool.connect(pool_file) as pool:
        sim = pool.open("advect", writer=WORLD.rank, writers=WORLD.size)
        mesh: Mesh = {}
        for cycle in range(last_cycle + 1):
            before = set(mesh)
            if cycle % REGRID_EVERY == 0:
                mesh = regrid(mesh)
            if set(mesh) != before or cycle == last_cycle:  # Steps may have any rising numbers.
                write(sim, cycle, mesh)
            mesh = advance(mesh)
        sim.finish(last_cycle)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    solve(sys.argv[1], int(sys.argv[2]))
