"""Turns a NumPy index into the cells to read, and the index that finishes the job on what was read."""

import operator
from typing import Any

import numpy as np


def _is_integer(item: Any) -> bool:
    return isinstance(item, (int, np.integer)) and not isinstance(item, bool)


def _slice(item: slice, size: int) -> tuple[range, slice]:
    cells = range(size)[item]
    if len(cells) <= 1:
        return (range(cells[0], cells[0] + 1) if cells else range(0)), slice(None)
    return (cells, slice(None)) if cells.step > 0 else (cells[::-1], slice(None, None, -1))


def _positions(item: Any, size: int, axis: int) -> tuple[range, Any]:
    """For an integer or an array of them: the sparsest evenly spaced cells that include them all."""
    wanted = np.asarray(item)
    if wanted.dtype == bool and wanted.shape == (size,):
        wanted = np.flatnonzero(wanted)
    if wanted.size == 0:
        return range(0), wanted.astype(np.intp)
    if wanted.dtype.kind not in "iu" and not _is_integer(item):
        raise IndexError("an index must be an integer, a slice, Ellipsis, None, or an array of integers or "
                         "of one boolean for each cell of its axis")
    for extreme in (int(wanted.min()), int(wanted.max())):
        if not -size <= extreme < size:
            raise IndexError(f"index {extreme} is out of bounds for axis {axis} with size {size}")
    wanted = wanted.astype(np.int64) % size
    first = int(wanted.min())
    stride = max(int(np.gcd.reduce(wanted - first, axis=None)), 1)
    return range(first, int(wanted.max()) + 1, stride), (wanted - first) // stride


def split_index(key: Any, shape: tuple[int, ...]) -> tuple[list[range], tuple[Any, ...]]:
    """Returns an ascending range for each axis, and an index into the array of those cells."""
    items = key if isinstance(key, tuple) else (key,)
    used = sum(item is not None and item is not Ellipsis for item in items)
    if used > len(shape):
        raise IndexError(f"too many indices: the field has {len(shape)} dimensions, but {used} were indexed")
    if sum(item is Ellipsis for item in items) > 1:
        raise IndexError("an index can only have a single ellipsis ('...')")
    cells: list[range] = []
    rest = []
    for item in items:
        axis = len(cells)
        if item is Ellipsis:
            cells += map(range, shape[axis:axis + len(shape) - used])
        elif item is not None:
            span, item = (_slice(item, shape[axis]) if isinstance(item, slice)
                          else _positions(item, shape[axis], axis))
            cells.append(span)
        rest.append(item)
    return cells + [range(size) for size in shape[len(cells):]], tuple(rest)


def step_number(key: Any) -> int:
    """Accepts NumPy's integers too."""
    try:
        return operator.index(key)
    except TypeError:
        raise TypeError(f"a step's number must be an integer, not {key!r}") from None
