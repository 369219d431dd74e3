"""Fields with refined levels, as VTK's AMR. Vectors are in its order: x, y and z."""

import dataclasses
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray
from vtkmodules.vtkCommonDataModel import vtkAMRBox, vtkDataSetAttributes, vtkStructuredData, vtkUniformGrid

from ..reading import FieldArray
from .arrays import vtk_array
from .grids import add_values, directions_of, rising
from .nesting import Box, Declared, Place, covered_cells, places_of


class _Level:
    """The fields of one level, and where its cells lie."""

    def __init__(self, coarsest: Declared, fields: Sequence[FieldArray]):
        self.fields = fields
        self._names = coarsest["axes"]
        places = [places_of(field._step.declared(field.name), coarsest) for field in fields]
        grids = {tuple((place.face, place.spacing, place.length) for place in own) for own in places}
        if len(grids) > 1:
            raise ValueError(f"the fields have different grids on level {fields[0].level_number}: "
                             "select only some of them")
        self.places = [Place() if axis is None else places[0][axis - len(fields[0].axes)]
                       for axis in directions_of(fields[0], self._names)]
        self._face, self._step, self.shape, _ = np.array(list(map(dataclasses.astuple, self.places))).T
        self.is_used = self.shape > 0
        self.spacing = abs(self._step)
        self.patches = np.array(self._patches()).reshape(-1, 2, 3)

    def corner(self, box: Box) -> NDArray[Any]:
        corner: NDArray[Any] = (self._face + self._step * box).min(axis=0)
        return corner

    def _patches(self) -> list[Box]:
        """The first field's boxes, and what each further one covers beyond those."""
        boxes: dict[tuple[tuple[int, int], ...], bool] = {}
        for field in self.fields:
            axes = directions_of(field, self._names)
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

    def image(self, box: Box, finer: Sequence["_Level"], mark: int) -> Any:
        image = vtkUniformGrid()
        image.SetOrigin(self.corner(box))
        image.SetSpacing(self.spacing)
        image.SetDimensions(box[1] - box[0] + self.is_used)
        cells = [rising(start, stop, step < 0) for start, stop, step in zip(*box.tolist(), self._step)]
        for field in self.fields:
            add_values(image.GetCellData(), field, self._names, cells)
        marks = np.zeros(box[1] - box[0], np.uint8)
        for level in finer:
            marks[covered_cells(box, self.places, level.patches, level.places)] = mark
        marks = np.flip(marks, np.flatnonzero(self._step < 0).tolist()).T.ravel()
        image.GetCellData().AddArray(vtk_array(vtkDataSetAttributes.GhostArrayName(), marks))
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


def _describe(output: Any, levels: Sequence[_Level]) -> None:
    corner = levels[0].corner(np.array([[0, 0, 0], levels[0].shape]))
    output.SetOrigin(corner)
    output.SetGridDescription(vtkStructuredData.GetDataDescription((1 + levels[0].is_used).tolist()))
    for depth, level in enumerate(levels):
        output.SetSpacing(depth, level.spacing)
        for index, box in enumerate(level.patches):
            first = np.rint((level.corner(box) - corner) / level.spacing).astype(int)
            last = first + (box[1] - box[0]) * level.is_used - 1
            output.SetAMRBox(depth, index, vtkAMRBox(*first.tolist(), *last.tolist()))


def fill_levels(output: Any, fields: Sequence[FieldArray], coarsest: Declared, piece: int,
                pieces: int) -> None:
    """Describes every patch, and reads this piece's share of them.

    It marks the covered cells itself, since VTK's BlankCells crashes on levels that do not nest.
    """
    levels = [_Level(coarsest, [field.level(number) for field in fields if number in field.levels])
              for number in sorted({number for field in fields for number in field.levels})]
    output.Initialize(len(levels), [len(level.patches) for level in levels])
    mark = vtkDataSetAttributes.REFINEDCELL
    if output.IsA("vtkOverlappingAMR"):
        _describe(output, levels)
    else:
        mark |= vtkDataSetAttributes.HIDDENCELL  # Or else ParaView slices them.
    for depth, level in enumerate(levels):
        for index in range(piece, len(level.patches), pieces):
            output.SetDataSet(depth, index, level.image(level.patches[index], levels[depth + 1:], mark))
