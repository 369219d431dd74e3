"""NumPy arrays as the library takes them."""

import math
from typing import Any, Optional

import numpy as np

from .errors import InvalidBlock


def address_of(array: Any) -> Any:
    return array.__array_interface__["data"][0]  # `ctypes` imports a module, which fails at exit.


def as_array(values: Any) -> Any:
    """As numpy.asanyarray, but the items of a list keep their masks."""
    array = np.asanyarray(values)
    return np.ma.array(array, mask=_mask_of(values)) if _is_list(values) and _has_mask(values) else array


def _is_list(values: Any) -> bool:
    return isinstance(values, (list, tuple))


def _has_mask(values: Any) -> bool:
    return any(map(_has_mask, values)) if _is_list(values) else isinstance(values, np.ma.MaskedArray)


def _mask_of(values: Any) -> Any:
    return list(map(_mask_of, values)) if _is_list(values) else np.ma.getmaskarray(values)


def as_cells(field: str, array: Any, fill_value: Optional[float], axes: int) -> Any:
    """With no mask, and with strides that the library reads rightly. An axis past `axes` has components."""
    if isinstance(array, np.ma.MaskedArray) and np.ma.is_masked(array):
        if fill_value is None and array.dtype.kind not in "fc":
            raise InvalidBlock(f'field "{field}" has no fill value for the masked cells of integers')
        mark = math.nan if fill_value is None else fill_value
        array = np.ma.filled(array, complex(mark, mark) if array.dtype.kind == "c" else mark)
    # To the library, zero strides between all cells, or between components, mean that they are adjacent.
    if array.ndim > axes and array.shape[-1] > 1:
        return array if any(array.strides[:-1]) and array.strides[-1] else array.copy()
    if any(array.strides[:axes]) or array.size <= 1:
        return array
    row = np.full(array.shape[axes - 1], array.flat[0], array.dtype)
    return np.ndarray(array.shape[:axes], array.dtype, row, strides=(0,) * (axes - 1) + row.strides)
