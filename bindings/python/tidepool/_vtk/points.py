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


def fill_points(output: Any, table: Sequence[FieldArray], shown: Sequence[FieldArray], piece: int,
                pieces: int) -> None:
    """Reads this piece's share of the rows. The places come from any of the table's columns."""
    first, end = (len(table[0]) * share // pieces for share in (piece, piece + 1))
    positions = {"xyz".index(column.name[-1].lower()): column  # The shortest name wins.
                 for column in reversed(sorted(table, key=lambda column: len(column.name)))
                 if column.ndim == 1 and column.dtype.kind != "c"
                 and _POSITION.fullmatch(column.name.rpartition("/")[2])}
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
