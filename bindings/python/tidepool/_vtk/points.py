"""A table's rows as points."""

import re
from collections.abc import Sequence
from typing import Any

import numpy as np
from vtkmodules.util.numpy_support import numpy_to_vtkIdTypeArray
from vtkmodules.vtkCommonCore import vtkPoints
from vtkmodules.vtkCommonDataModel import vtkCellArray

from ..reading import FieldArray
from .arrays import add_tuples, masked, vtk_array

_POSITION = re.compile(r"(.*pos(ition)?[_.]?)?[xyz]", re.IGNORECASE)


def _positions(table: Sequence[FieldArray]) -> dict[int, FieldArray]:
    """The shortest name wins. Beside "x" or two other places, "Z" is taken for a charge or the like."""
    columns = {column.name.rpartition("/")[2]: column for column in table
               if column.ndim == 1 and column.dtype.kind != "c"}
    names = sorted(filter(_POSITION.fullmatch, columns), key=lambda name: (-len(name), name))
    places = {"xyz".index(name[-1].lower()): columns[name] for name in names if name not in set("XYZ")}
    if len(places) > 1 or columns.keys() & set("xyz"):
        return places
    return {axis: columns[name] for axis, name in enumerate("XYZ") if name in columns} | places


def fill_points(output: Any, table: Sequence[FieldArray], shown: Sequence[FieldArray], piece: int,
                pieces: int) -> None:
    """Reads this piece's share of the rows. The places come from any of the table's columns."""
    first, end = (len(table[0]) * share // pieces for share in (piece, piece + 1))
    positions = _positions(table)
    values = {column: masked(column, column[first:end]) for column in {*shown, *positions.values()}}
    places = np.zeros((end - first, 3))
    if not positions:
        places[:, 0] = np.arange(first, end)
    for axis, column in positions.items():
        places[:, axis] = values[column]
    output.SetPoints(vtkPoints())
    output.GetPoints().SetData(vtk_array("Points", places))
    output.SetVerts(vtkCellArray())
    rows = np.arange(end - first + 1)
    output.GetVerts().SetData(*(numpy_to_vtkIdTypeArray(ids, deep=True) for ids in (rows, rows[:-1])))
    for column in shown:
        add_tuples(output.GetPointData(), column.name, values[column].reshape(-1, column._info.components))
