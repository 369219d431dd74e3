"""Fields with refined levels, as VTK's overlapping AMR. Vectors are in its order: x, y and z."""

from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray
from vtkmodules.vtkCommonDataModel import vtkAMRBox, vtkAMRUtilities, vtkStructuredData, vtkUniformGrid

from ..reading import FieldArray
from .grids import add_values, directions_of, rising

Box = NDArray[np.int64]  # Its first cell, and the one past its last.


class _Level:
    """The fields of one level, and where its cells lie."""

    def __init__(self, coarsest: FieldArray, fields: Sequence[FieldArray]):
        self.fields = fields
        self._directions = directions_of(coarsest)
        self.is_used = np.array([axis is not None for axis in self._directions])
        places = [[self._place(coarsest, field, axis) for axis in self._directions] for field in fields]
        if any(place != places[0] for place in places):
            raise ValueError(f"the fields have different grids on level {fields[0].level_number}: "
                             "select only some of them")
        self._face, self._step, self.shape = np.array(places[0]).T
        self.spacing = abs(self._step)

    @staticmethod
    def _place(coarsest: FieldArray, field: FieldArray, axis: int | None) -> tuple[float, float, int]:
        """The first cell's outer face, the spacing and the length.

        With the coarsest level's spacing, it covers the same region. With its origin, it has the same face.
        """
        if axis is None:
            return 0, 1, 0
        axis -= len(coarsest.axes)
        length, coarse_length = field._info.shape[axis], coarsest._info.shape[axis]
        origin, spacing, shared = field.origin[axis], field.spacing[axis], int(field._info.nodal[axis])
        if spacing == coarsest.spacing[axis] and min(length, coarse_length) > shared:
            spacing *= (coarse_length - shared) / (length - shared)
        if origin == coarsest.origin[axis] and not shared:
            origin += (spacing - coarsest.spacing[axis]) / 2
        return origin - spacing / 2, spacing, length

    def corner(self, box: Box) -> NDArray[Any]:
        corner: NDArray[Any] = (self._face + self._step * box).min(axis=0)
        return corner

    def patches(self) -> list[Box]:
        """The first field's boxes, and what each further one covers beyond those."""
        boxes: dict[tuple[tuple[int, int], ...], bool] = {}
        for field in self.fields:
            axes = directions_of(field)
            for start, shape in field.boxes():
                spans = tuple((0, 1) if n is None else (start[n], start[n] + shape[n]) for n in axes)
                boxes.setdefault(spans, field is self.fields[0] and len(field.axes) <= 3)
        patches: list[Box] = []
        for spans, is_apart in boxes.items():
            pieces = [np.array(spans).T]
            if patches and not is_apart:
                others = np.array(patches)
                for other in others[_meet(pieces[0], others)]:
                    pieces = [rest for piece in pieces for rest in _outside(piece, other)]
            patches += pieces
        return patches

    def image(self, box: Box) -> Any:
        image = vtkUniformGrid()
        image.SetOrigin(self.corner(box))
        image.SetSpacing(self.spacing)
        image.SetDimensions(box[1] - box[0] + self.is_used)
        cells = [rising(start, stop, step < 0) for start, stop, step in zip(*box.tolist(), self._step)]
        for field in self.fields:
            add_values(image.GetCellData(), field, cells)
        return image


def _meet(box: Box, others: Box) -> Any:
    return ((box[0] < others[..., 1, :]) & (others[..., 0, :] < box[1])).all(axis=-1)


def _outside(box: Box, other: Box) -> Iterator[Box]:
    if not _meet(box, other):
        yield box
        return
    box = box.copy()
    for side, axis in np.ndindex(2, 3):
        if box[0, axis] < other[side, axis] < box[1, axis]:
            piece = box.copy()
            piece[1 - side, axis] = box[side, axis] = other[side, axis]
            yield piece


def fill_levels(output: Any, fields: Sequence[FieldArray], piece: int, pieces: int) -> None:
    """Describes every patch, and reads this piece's share of them."""
    coarsest = min(fields, key=lambda field: field.level_number)
    levels = [_Level(coarsest, [field.level(number) for field in fields if number in field.levels])
              for number in sorted({number for field in fields for number in field.levels})]
    patches = [level.patches() for level in levels]
    corner = levels[0].corner(np.array([[0, 0, 0], levels[0].shape]))
    output.Initialize(len(levels), [len(boxes) for boxes in patches])
    output.SetOrigin(corner)
    output.SetGridDescription(vtkStructuredData.GetDataDescription((1 + levels[0].is_used).tolist()))
    for depth, (level, boxes) in enumerate(zip(levels, patches)):
        output.SetSpacing(depth, level.spacing)
        for index, box in enumerate(boxes):
            first = np.rint((level.corner(box) - corner) / level.spacing).astype(int)
            last = first + (box[1] - box[0]) * level.is_used - 1
            output.SetAMRBox(depth, index, vtkAMRBox(*first.tolist(), *last.tolist()))
    for depth, (level, boxes) in enumerate(zip(levels, patches)):
        for index in range(piece, len(boxes), pieces):
            output.SetDataSet(depth, index, level.image(boxes[index]))
    vtkAMRUtilities.BlankCells(output)
