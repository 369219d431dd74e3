"""Turns a NumPy index into the cells to read, and the way to give what was read its final shape."""

import dataclasses
import math
import operator
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

Along = range | NDArray[np.int64]
_CELLS_PER_POINT = 64  # Listing a cell costs about as much as reading this many.


class Mask(NamedTuple):
    axis: int  # The first of those that it covers.
    shape: tuple[int, ...]
    bits: NDArray[np.uint8]


@dataclasses.dataclass
class Cells:
    """For each axis an ascending range or a list, and perhaps a range of components after them.

    `paired` lists are equally long, and their n-th entries together are one place. With a `mask` only
    their length counts.
    """

    axes: Sequence[Along]
    paired: bool = False
    mask: Mask | None = None

    @property
    def shape(self) -> list[int]:
        lists = self._listed_axes()
        return [1 if self.paired and axis in lists[1:] else len(along)
                for axis, along in enumerate(self.axes)]

    def beyond(self, lengths: Sequence[int]) -> NDArray[np.bool_]:
        """A mask of those that lie outside a field with these lengths."""
        mask = np.zeros(self.shape, bool)
        lists = self._listed_axes()
        for axis, (along, length) in enumerate(zip(self.axes, lengths)):
            place = lists[0] if self.paired and axis in lists else axis
            cells = np.arange(along.start, along.stop, along.step) if isinstance(along, range) else along
            np.moveaxis(mask, place, 0)[cells >= length] = True
        return mask

    def _listed_axes(self) -> list[int]:
        return [axis for axis, along in enumerate(self.axes) if not isinstance(along, range)]


# Both arrays have a first axis of steps.
Finish = Callable[[NDArray[Any]], NDArray[Any]]


def _is_integer(item: Any) -> bool:
    return isinstance(item, (int, np.integer)) and not isinstance(item, bool)


def _slice(item: slice, size: int) -> tuple[range, slice]:
    cells = range(size)[item]
    if len(cells) <= 1:
        return (range(cells[0], cells[0] + 1) if cells else range(0)), slice(None)
    return (cells, slice(None)) if cells.step > 0 else (cells[::-1], slice(None, None, -1))


def _positions(item: Any, size: int, axis: int) -> NDArray[np.int64]:
    """Of an integer or an array of them, checked and counted from the axis's start."""
    wanted = np.asarray(item)
    if wanted.size == 0:
        return wanted.astype(np.int64)
    if wanted.dtype.kind not in "iu" and not _is_integer(item):
        raise IndexError("an index must be an integer, a slice, Ellipsis, None, or an array of integers or "
                         "of one boolean for each cell of its axes")
    if wanted.dtype == np.int64 and int(wanted.view(np.uint64).max()) < size:  # One pass checks both ends.
        return wanted
    lowest = int(wanted.min())
    for extreme in (lowest, int(wanted.max())):
        if not -size <= extreme < size:
            raise IndexError(f"index {extreme} is out of bounds for axis {axis} with size {size}")
    wanted = wanted.astype(np.int64, copy=False)
    return np.asarray(wanted % size) if lowest < 0 else wanted


def _is_mask(item: Any) -> bool:
    return isinstance(item, np.ndarray) and item.dtype == bool and item.ndim > 0


def _checked_items(key: Any, shape: Sequence[int],
                   grid_axes: int) -> tuple[list[tuple[int, Any]], Mask | None]:
    """Each item with its axis. An Ellipsis stays, but stands for no axis. Integers become arrays.

    A mask over several axes that is the only array is not listed: arrays of zeros stand in for it.
    """
    given = [item if item is None or item is Ellipsis or isinstance(item, slice) or _is_integer(item)
             else np.asarray(item) for item in (key if isinstance(key, tuple) else (key,))]
    used = sum(item.ndim if _is_mask(item) else item is not None and item is not Ellipsis for item in given)
    if used > len(shape):
        raise IndexError(f"too many indices: the field has {len(shape)} dimensions, but {used} were indexed")
    ellipses = sum(item is Ellipsis for item in given)
    if ellipses > 1:
        raise IndexError("an index can only have a single ellipsis ('...')")
    items: list[tuple[int, Any]] = []
    axis, mask = 0, None
    arrays = sum(isinstance(item, np.ndarray) and item.ndim > 0 for item in given)
    for item in given + [Ellipsis] * (1 - ellipses):
        taken: Sequence[Any] = []
        if item is None or item is Ellipsis:
            items.append((axis, item))
            taken = [] if item is None else [slice(None)] * (len(shape) - used)
        elif _is_mask(item) and item.shape == tuple(shape[axis:axis + item.ndim]):
            if arrays == 1 and 1 < item.ndim <= grid_axes - axis and (count := np.count_nonzero(item)) > 1:
                mask = Mask(axis, item.shape, np.packbits(item, bitorder="little"))
                taken = [np.broadcast_to(np.int64(0), count)] * item.ndim
            else:
                taken = np.unravel_index(np.flatnonzero(item), item.shape)  # Much faster than nonzero().
        else:
            taken = [item if isinstance(item, slice) else _positions(item, shape[axis], axis)]
        items += enumerate(taken, axis)
        axis += len(taken)
    return items, mask


def means_the_same(key: Any, one: Sequence[int], other: Sequence[int]) -> bool:
    """Whether it picks the same places from arrays of these two shapes."""
    def places(shape: Sequence[int]) -> list[Any]:
        return [range(shape[axis])[item] if isinstance(item, slice) else item
                for axis, item in _checked_items(key, shape, 0)[0]]

    try:
        return len(one) == len(other) and all(np.all(a == b) for a, b in zip(places(one), places(other)))
    except IndexError:
        return False


def _is_outer(arrays: Sequence[NDArray[Any]]) -> bool:
    """Whether they broadcast to every mix of their entries, in C order, as those of numpy.ix_ do."""
    varying = [dim - array.ndim for array in arrays for dim, length in enumerate(array.shape) if length != 1]
    return varying == sorted(set(varying))


def split_index(key: Any, shape: Sequence[int], grid_axes: int) -> tuple[Cells, Finish]:
    """An axis of `shape` beyond `grid_axes` is that of the components."""
    items, mask = _checked_items(key, shape, grid_axes)
    places = [place for place, (_, item) in enumerate(items) if isinstance(item, np.ndarray)]
    arrays = {axis: item for axis, item in items if isinstance(item, np.ndarray) and item.ndim > 0}
    try:
        mixed = np.broadcast_shapes(*(array.shape for array in arrays.values()))
    except ValueError as error:
        raise IndexError(f"the index arrays do not fit together: {error}") from None
    lists = {axis: array for axis, array in arrays.items() if axis < grid_axes and math.prod(mixed) > 0}
    paired = not _is_outer(list(lists.values()))

    axes: list[Along] = []
    rest: list[Any] = [slice(None)]
    is_view = bool(lists) and len(lists) == len(arrays)
    for axis, item in items:
        if isinstance(item, slice):
            span, item = _slice(item, shape[axis])
            axes.append(span)
        elif mask and isinstance(item, np.ndarray) and axis in lists:
            axes.append(item)
            item = slice(None)
        elif isinstance(item, np.ndarray):
            along, item = _split_array(item, mixed if paired else item.shape, axis in lists, is_view)
            axes.append(along)
            item = 0 if paired and not is_view and axis in list(lists)[1:] else item
        rest.append(item)

    def finish(values: NDArray[Any]) -> NDArray[Any]:
        values = values[tuple(rest)]
        if not arrays:
            return values
        # NumPy puts the index arrays' dimensions in their place if they are neighbours, and else first.
        together = places[-1] - places[0] < len(places)
        if not is_view:
            return values if together else np.moveaxis(values, len(mixed), 0)
        dims = [1 + sum(item is not Ellipsis for _, item in items[:place]) for place in places]
        to = dims[0] if together else 1
        values = np.moveaxis(values, dims, range(to, to + len(dims)))
        return values.reshape(values.shape[:to] + mixed + values.shape[to + len(dims):])

    return Cells(axes, paired, mask), finish


def _split_array(array: NDArray[np.int64], shape: tuple[int, ...], listed: bool,
                 is_view: bool) -> tuple[Along, Any]:
    """The cells along its axis, and the index into those."""
    if listed:
        cells = np.require(np.broadcast_to(array, shape), requirements=("C", "A")).ravel()
        return cells, slice(None) if is_view else np.arange(cells.size).reshape(shape)
    span = range(int(array.min()), int(array.max()) + 1) if array.size else range(0)
    if array.ndim == 0:
        return span, slice(None) if is_view else 0
    return span, array - span.start if span.start else array


def is_dense_mask(key: Any, shape: Sequence[int], grid_axes: int) -> bool:
    """Whether it is a mask of single components, which would cost more to list than its cells to read."""
    return (_is_mask(key) and key.ndim > max(grid_axes, 1) and key.shape == tuple(shape)
            and np.count_nonzero(key) * _CELLS_PER_POINT > key.size)


def step_number(key: Any) -> int:
    """Accepts NumPy's integers too."""
    try:
        return operator.index(key)
    except TypeError:
        raise TypeError(f"a step's number must be an integer, not {key!r}") from None
