"""Values as VTK arrays."""

import functools
from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray
from vtkmodules.util.numpy_support import numpy_to_vtk
from vtkmodules.vtkCommonCore import vtkStringArray

from ..reading import FieldArray, Step

# Handing VTK thousands of arrays that share their memory takes longer than copying them.
_LEAST_SHARED_BYTES = 1 << 20


@functools.lru_cache(32)
def _has_wide_level(field: FieldArray) -> bool:
    """Whether on some level it has an integer that float64 may not hold."""
    analyses = (field.level(number).analysis for number in field.levels)
    return any(max(-analysis["min"], analysis["max"]) >= 2**53 for analysis in analyses)


def masked(field: FieldArray, values: NDArray[Any]) -> NDArray[Any]:
    """With NaN where there is no data, unless that would round integers. It may change `values`."""
    if field._info.fill_value is None and "missing_value" not in field.attributes:
        return values
    if values.dtype.kind in "iu" and values.itemsize == 8 and _has_wide_level(field):
        return values
    no_data = field.mask(values)
    if values.dtype.kind in "iub":
        values = values.astype(np.promote_types(values.dtype, np.float32))
    values[no_data] = complex(np.nan, np.nan) if values.dtype.kind == "c" else np.nan
    return values


def add_tuples(data: Any, name: str, values: NDArray[Any], zero_at: int = 2) -> None:
    """`values` has a row for each cell. Two components make a vector, with a zero in place `zero_at`."""
    if values.shape[1] == 2 and values.dtype.kind != "c":
        values = np.insert(values, zero_at, 0, axis=1)
    data.AddArray(vtk_array(name, values))
    components = data.GetArray(name).GetNumberOfComponents()
    if components == 1 and data.GetScalars() is None:
        data.SetActiveScalars(name)
    elif components == 3 and data.GetVectors() is None:
        data.SetActiveVectors(name)


def vtk_array(name: str, values: NDArray[Any]) -> Any:
    """It may share the memory of contiguous numbers."""
    if values.dtype.kind == "U":
        array = vtkStringArray()
        for text in values.flat:
            array.InsertNextValue(str(text))
    else:
        plain = np.dtype("uint8") if values.dtype == bool else values.real.dtype
        array = numpy_to_vtk(np.ascontiguousarray(values).view(plain),
                             deep=values.nbytes < _LEAST_SHARED_BYTES)
    array.SetName(name)
    return array


def add_notes(output: Any, step: Step, fields: Iterable[FieldArray]) -> None:
    """The labels, scalars, texts, units and attributes, as field data."""
    notes: list[tuple[str, Any]] = [("step", step.number), ("cycle", step.cycle), ("time", step.time)]
    singles = [field for field in step.values() if field.kind in ("scalar", "text")]
    notes += [(field.name, field[...] if field.kind == "text" else masked(field, np.ravel(field[...])))
              for field in singles]
    for field in [*singles, *fields]:
        own = {"units": field.units or None, **field.attributes}
        notes += [(f"{field.name}.{name}", value) for name, value in own.items()]
        if len(field.axes) > 3:
            notes += [(f"{field.name}.{axis}", field.coordinates()[axis]) for axis in field.axes[:-3]]
    data = output.GetFieldData()
    for name, value in [*notes, *step.attributes.items()]:
        while data.HasArray(name):
            name += "_"
        if value is not None:
            data.AddArray(vtk_array(name, np.atleast_1d(value)))
