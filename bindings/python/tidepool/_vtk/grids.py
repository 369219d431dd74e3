"""Fields on an image or a rectilinear grid. Lists of three are in VTK's order: x, y and z."""

import dataclasses
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..reading import FieldArray
from .arrays import add_tuples, masked, vtk_array

Cells = slice | NDArray[Any]


def directions_of(field: FieldArray, names: Sequence[str]) -> list[int | None]:
    """The field's axis that lies along each direction, if any. `names` ends with those of its grid's axes."""
    grid = list(range(len(field.axes)))[-3:]
    named = {names[axis - len(field.axes)][0].lower(): axis for axis in grid}
    if len(named) == len(grid) and set(named) <= set("xyz"):
        return [named.get(letter) for letter in "xyz"]
    return [grid.pop() if grid else None for _ in "xyz"]


def add_values(data: Any, field: FieldArray, names: Sequence[str], cells: Sequence[Cells]) -> None:
    """Reads these cells. A field of over three axes gives an array for each of its grids."""
    directions = directions_of(field, names)
    wanted = {axis: along for axis, along in zip(directions, cells) if axis is not None}
    outer = min(wanted)
    spans = (wanted.get(axis) for axis in range(len(field.axes)))
    values = field[tuple(span if isinstance(span, slice) else slice(None) for span in spans)]
    for axis, along in wanted.items():
        if not isinstance(along, slice):
            values = values.take(along, axis)
    values = np.moveaxis(values, list(wanted)[::-1], range(outer, len(field.axes)))
    values = masked(field, np.ascontiguousarray(values))
    for grid in np.ndindex(values.shape[:outer]):
        name = f"{field.name}[{','.join(map(str, grid))}]" if grid else field.name
        add_tuples(data, name, values[grid].reshape(-1, field._info.components),
                   directions.index(None) if len(wanted) == 2 else 2)


def rising(start: int, stop: int, falls: bool) -> slice:
    """Those cells, in order of their coordinates."""
    return slice(stop - 1, start - 1 if start else None, -1) if falls else slice(start, stop)


@dataclasses.dataclass(frozen=True)
class _Axis:
    size: int = 1
    origin: float = 0.0  # The lowest coordinate.
    spacing: float = 1.0  # Negative if the stored cells fall.
    coordinates: NDArray[Any] | None = None  # As stored, if the axis is stretched.

    def places(self, first: int, last: int) -> NDArray[Any]:
        if self.coordinates is None:
            return self.origin + abs(self.spacing) * np.arange(first, last + 1.0)
        return self.coordinates[self.cells(first, last)].astype(float)

    def cells(self, first: int, last: int) -> Cells:
        """The stored cells at these of VTK's indexes."""
        falls = self.spacing < 0
        if self.coordinates is not None:
            falls = self.coordinates[0] > self.coordinates[-1]
            plain = np.arange(self.size)[rising(0, self.size, falls)]
            order = plain[np.argsort(self.coordinates[plain], kind="stable")]
            if (order != plain).any():
                return order[first:last + 1]
        start = self.size - 1 - last if falls else first
        return rising(start, start + last + 1 - first, falls)


class Grid:
    def __init__(self, field: FieldArray):
        self._axes = [_Axis() if axis is None else self._axis(field, axis)
                      for axis in directions_of(field, field.axes)]
        self.is_stretched = any(axis.coordinates is not None for axis in self._axes)
        self.extent = [end for axis in self._axes for end in (0, axis.size - 1)]
        self.origin = [axis.origin for axis in self._axes]
        self.spacing = [abs(axis.spacing) for axis in self._axes]
        self.vtk_type = "vtkRectilinearGrid" if self.is_stretched else "vtkImageData"

    @staticmethod
    def _axis(field: FieldArray, axis: int) -> _Axis:
        size, origin, spacing = field.shape[axis], field.origin[axis], field.spacing[axis]
        if not field._info.stretched[axis]:
            return _Axis(size, min(origin, origin + spacing * (size - 1)), spacing)
        holder = FieldArray(field._step, field.axes[axis])
        coordinates = masked(holder, holder[...])
        if not np.isfinite(coordinates).all():
            raise ValueError(f"field {holder.name!r} lacks a coordinate, and VTK cannot place such a cell")
        return _Axis(size, coordinates=coordinates)

    def fill(self, output: Any, fields: Sequence[FieldArray], extent: Sequence[int]) -> None:
        output.SetExtent(extent)
        spans = list(zip(self._axes, extent[::2], extent[1::2]))
        if any(last < first for _, first, last in spans):
            return
        if self.is_stretched:
            for letter, (axis, first, last) in zip("XYZ", spans):
                getattr(output, f"Set{letter}Coordinates")(vtk_array(letter, axis.places(first, last)))
        else:
            output.SetOrigin(self.origin)
            output.SetSpacing(self.spacing)
        for field in fields:
            add_values(output.GetPointData(), field, field.axes,
                       [axis.cells(first, last) for axis, first, last in spans])
