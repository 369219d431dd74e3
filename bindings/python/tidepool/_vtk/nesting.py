"""Where levels lie, and which cells of one are under finer ones. Vectors are in VTK's order: x, y and z."""

import dataclasses
import itertools
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

Box = NDArray[np.int64]  # Its first cell, and the one past its last.
Declared = Mapping[str, Any]  # A field on one level, as a step's outline has it.

_SAME_FACE = 0.01  # Of a cell. Origins and spacings may have been rounded to float32.


@dataclasses.dataclass(frozen=True)
class Place:
    """A level along one axis."""

    face: float = 0  # The first cell's outer one.
    spacing: float = 1
    length: int = 0
    nodal: bool = False


def places_of(level: Declared, coarsest: Declared) -> list[Place]:
    """Along each axis of the grid.

    With the coarsest level's spacing, it covers the same region. With its origin, it has the same face.
    """
    places = []
    for axis in range(-min(len(coarsest["shape"]), 3), 0):
        length, origin, spacing, nodal = (level[key][axis] for key in ("shape", "origin", "spacing", "nodal"))
        if spacing == coarsest["spacing"][axis] and min(length, coarsest["shape"][axis]) > nodal:
            spacing *= (coarsest["shape"][axis] - nodal) / (length - nodal)
        if origin == coarsest["origin"][axis] and not nodal:
            origin += (spacing - coarsest["spacing"][axis]) / 2
        places.append(Place(origin - spacing / 2, spacing, length, nodal))
    return places


def _faces_in(fine: Place, coarse: Place, faces: Any) -> Any:
    index = (coarse.face + coarse.spacing * np.asarray(faces) - fine.face) / fine.spacing
    return np.where(abs(index - np.rint(index)) < _SAME_FACE, np.rint(index), index)


def refine_evenly(levels: Sequence[Sequence[Place]]) -> bool:
    """Whether each has one whole ratio to the one before, as VTK's overlapping AMR needs."""
    for coarse, fine in itertools.pairwise(levels):
        ratio = np.rint(abs(coarse[0].spacing / fine[0].spacing))
        for wide, narrow in zip(coarse, fine):
            first, last = _faces_in(narrow, wide, [0, wide.length])
            if ratio < 2 or first % 1 or abs(last - first) != ratio * wide.length or narrow.nodal:
                return False
    return True


def covered_cells(box: Box, coarse: Sequence[Place], patches: Box, fine: Sequence[Place]) -> NDArray[Any]:
    """For each cell of a box, by x, y and z, whether the finer patches cover all of it."""
    faces = [_faces_in(fine[axis], coarse[axis], range(box[0, axis], box[1, axis] + 1)) for axis in range(3)]
    starts, ends = patches[:, 0], patches[:, 1] - [place.nodal for place in fine]  # Those layers are shared.
    meets = ((starts < list(map(np.max, faces))) & (ends > list(map(np.min, faces)))).all(axis=1)
    covered = np.zeros(box[1] - box[0])
    for start, end in zip(starts[meets], ends[meets]):
        shares = [np.diff(along.clip(low, high)) / np.diff(along)
                  for along, low, high in zip(faces, start, end)]
        x, y, z = np.ix_(*map(np.flatnonzero, shares))
        covered[x, y, z] += shares[0][x] * shares[1][y] * shares[2][z]
    return covered >= 1 - 1e-12
