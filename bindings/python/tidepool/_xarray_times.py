"""Lets `sel` and `reindex` take the steps' times although they have no index.

xarray 2023.01 selects only by an index, yet cannot align or swap a dimension that has two. One index for both
coordinates does not align with an ordinary one on `step`. So the times get an index for the length of one
selection. xarray has no hook for that, so its look-up of indexes is wrapped. Other coordinates pass through.
An xarray that selects without an index, as 2026.9 does, is left as it is.

`reindex` would silently add a dimension `time` and leave the values alone, so that is wrapped too.
"""

import functools
import sys
from collections.abc import Callable, Mapping
from typing import Any

import xarray
from xarray.core import indexing

from ._xarray_variables import Unchunked

_MARK = "tidepool_times"  # In the encoding, which follows a coordinate through xarray but not into files.


def selectable_by(dataset: xarray.Dataset, name: str) -> xarray.Dataset:
    times = dataset[name].variable
    marked = Unchunked(times.dims, times.values, times.attrs, {**times.encoding, _MARK: True})
    return dataset.assign_coords({name: marked})


def _are_times(obj: Any, name: Any) -> bool:
    times = obj.coords[name] if name in obj.coords and name not in obj.xindexes else None
    return times is not None and times.ndim == 1 and _MARK in times.encoding


def _reindex_with_times(reindex: Callable[..., Any], obj: Any, indexers: Mapping[Any, Any],
                        *args: Any, **options: Any) -> Any:
    for name in indexers:
        if _are_times(obj, name):
            obj = obj.swap_dims({obj.coords[name].dims[0]: name})
    return reindex(obj, indexers, *args, **options)


def _find_indexes_with_times(find_indexes: Callable[..., Any], obj: Any, indexers: Mapping[Any, Any],
                             *args: Any, **options: Any) -> Any:
    for name in indexers:
        if _are_times(obj, name):
            obj = obj.set_xindex(name)
    return find_indexes(obj, indexers, *args, **options)


_alignment: Any = sys.modules[xarray.align.__module__]
_alignment.reindex = functools.partial(_reindex_with_times, _alignment.reindex)
try:
    xarray.Dataset(coords={"time": ("step", [0])}).sel(time=0)
except KeyError:
    indexing.group_indexers_by_index = functools.partial(_find_indexes_with_times,
                                                         indexing.group_indexers_by_index)
