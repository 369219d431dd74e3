"""`xarray.open_dataset("STORE/NAME", engine="tidepool")`. Values are read only when they are asked for."""

import functools
import math
import os
import urllib.parse
import warnings
from collections.abc import Mapping
from typing import Any

import numpy as np
import xarray
from numpy.typing import NDArray
from xarray.backends import BackendArray, BackendEntrypoint
from xarray.core import indexing

from ._xarray_times import selectable_by
from ._xarray_variables import UniquelyNamed
from .errors import LeftOutWarning, Unavailable
from .reading import FieldInfo
from .reading._indexing import Cells, split_index
from .reading._native import Missing, RunHandle, StepHandle, StoreHandle
from .reading.field import cells_with, twins_of
from .reading.probe import read_steps, texts_of

_NO_SIMULATION = (Missing, ValueError, Unavailable)
_NETCDF_FILL = 9.969209968386869e36
# Dask reads a chunk for each core, and the steps of one chunk are read at once. So a chunk has several.
_CHUNK_BYTES = 32 << 20
_MOST_STEPS_IN_A_CHUNK = 256


class _Steps:
    """The steps that a dataset had when it was opened, by position. Pickles without its open handles."""

    def __init__(self, store: StoreHandle, name: str, sources: list[tuple[tuple[str, str], int]]):
        self._state = (store, name, sources)
        run = self._run = functools.cache(lambda which: RunHandle.reopen(store, name, *which))
        self.count = len(sources)
        self.open = functools.lru_cache(16)(lambda at: StepHandle(run(sources[at][0]), sources[at][1]))

    def read(self, positions: NDArray[Any], field: str, declared: Any,
             cells: Cells) -> tuple[NDArray[Any], NDArray[Any]]:
        """The cells and the field's shape in each step. Dask asks for one step's tiles in turn."""
        if len(positions) == 1:
            step = self.open(int(positions[0]))
            return step.read(field, cells, declared=declared)[np.newaxis], np.array([step.shape(field)])
        sources = [self._state[2][position] for position in positions]
        values, samples = read_steps([(self._run(run), number) for run, number in sources], field, None,
                                     declared, cells)
        return values, samples["shape"]

    def __reduce__(self) -> tuple[Any, ...]:
        return _Steps, self._state


def _hole(info: FieldInfo) -> complex:
    mark = math.nan if info.fill_value is None else info.fill_value
    return complex(mark, mark) if info.dtype.kind == "c" else mark


class _FieldOverSteps(BackendArray):
    """What a step lacks of the field reads as a hole does. With `only_step`, steps are not an axis."""

    def __init__(self, steps: _Steps, name: str, described: Mapping[str, Any], is_masked: bool):
        self._steps = steps
        self._name = name
        self._info = FieldInfo.from_json(described)
        self._twins = twins_of(self._info) if is_masked else {}  # xarray knows only the declared numbers.
        self._declared = {key: described[key] for key in ("dtype", "shape", "components")}
        self._only_step = described["only_step"]
        self._positions = np.array(described.get("positions", np.arange(steps.count)), int)
        self._lacking = np.zeros(steps.count, bool)
        self._lacking[described["lacking"]] = True
        self._kind = described["kind"]
        # The reader gives a scalar and a text an axis.
        cells = self._cells = self._info.array_shape[self._kind in ("scalar", "text"):]
        self._grid_axes = len(cells) - (self._info.components > 1)
        self.shape = (len(self._positions), *cells) if self._only_step is None else cells
        self.dtype = np.dtype(object if self._kind == "text" else described["array_dtype"])

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        is_static = self._only_step is not None
        items = key.tuple
        if isinstance(key, indexing.VectorizedIndexer):
            items = indexing._arrayize_vectorized_indexer(key, self.shape).tuple
            return self._read_points([np.array(self._only_step)] * is_static + list(items))
        return self._read_outer((self._only_step,) * is_static + items)

    def _read_outer(self, key: tuple[Any, ...]) -> NDArray[Any]:
        """Each entry of `key` indexes its own axis, whatever the others are."""
        positions = self._positions[key[0]]
        axes = [split_index(item, (size,), axis < self._grid_axes)
                for axis, (item, size) in enumerate(zip(key[1:], self._cells))]
        values = self._read(positions.ravel(), Cells([cells.axes[0] for cells, _ in axes]))
        for axis, (_, finish) in reversed(list(enumerate(axes, start=1))):
            along = finish(np.moveaxis(values, axis, 1))
            values = np.moveaxis(along, 1, axis) if along.ndim == values.ndim else along
        return values.reshape(positions.shape + values.shape[1:])

    def _read_points(self, key: list[NDArray[Any]]) -> NDArray[Any]:
        """The entries of `key` broadcast against each other."""
        key = list(np.broadcast_arrays(*key))
        if key[0].size == 0:
            return np.empty(key[0].shape, self.dtype)
        steps, *points = map(_without_repeats, key)
        shape = np.broadcast_shapes(*(point.shape for point in points))
        if steps.size * math.prod(shape) == math.prod(np.broadcast_shapes(steps.shape, shape)):
            cells, finish = split_index(tuple(points), self._cells, self._grid_axes)
            table = finish(self._read(self._positions[steps.ravel()], cells)).reshape(steps.size, -1)
            rows, columns = (np.arange(math.prod(own)).reshape(own) for own in (steps.shape, shape))
            return np.asarray(table[np.broadcast_to(rows, key[0].shape), columns], self.dtype)
        values = np.empty(key[0].shape, self.dtype)
        for step in np.unique(steps):  # Each has its own cells.
            own = key[0] == step
            values[own] = self._read_points([entry[own] for entry in key])
        return values

    def _read(self, positions: NDArray[Any], cells: Cells) -> NDArray[Any]:
        has_it = ~self._lacking[positions]
        found = self._read_present(positions[has_it], cells)
        if has_it.all():
            return found
        values = np.full((len(positions), *found.shape[1:]),
                         "" if self._kind == "text" else _hole(self._info), self.dtype)
        values[has_it] = found
        return values

    def _read_present(self, positions: NDArray[Any], cells: Cells) -> NDArray[Any]:
        if self._grid_axes == 0:
            cells = Cells([range(self._info.shape[0]), *cells.axes])
        stored, shapes = self._steps.read(positions, self._name, self._declared, cells)
        if self._kind == "text":
            return texts_of(stored, shapes)
        values = stored.astype(self.dtype, copy=False)
        for twin, mark in self._twins.items():
            values[cells_with(values, twin)] = complex(mark, mark) if values.dtype.kind == "c" else mark
        if values is not stored:  # The integers were padded with 0.
            for padding, row in zip(map(cells.beyond, shapes[:, :len(self._info.shape)]), values):
                row[padding] = _hole(self._info)
        return values[:, 0] if self._kind == "scalar" else values


def _without_repeats(array: NDArray[Any]) -> NDArray[Any]:
    """The smallest array that broadcasts to it."""
    for axis in range(array.ndim):
        first = array.take([0], axis)
        array = first if (array == first).all() else array
    return array


def _split(path: str) -> tuple[str, str]:
    """A location's parent, and the name that its last part stands for in a store."""
    if not path.startswith(("s3://", "shards://")):
        parent, last = os.path.split(os.path.abspath(os.path.expanduser(path)))
        return parent, urllib.parse.unquote(last)
    other_shards, bar, path = path.rpartition("|")
    place, mark, query = path.partition("?")
    parent, _, last = place.rstrip("/").rpartition("/")
    return other_shards + bar + parent + mark + query, urllib.parse.unquote(last)


def _find(path: str, run: str | None, timeline: bool, summaries: bool) -> tuple[StoreHandle, Any]:
    """The store and the layout that STORE/NAME or STORE/NAME/RUN stands for. A named run costs no others."""
    parent, last = _split(path)
    try:
        store = StoreHandle(parent)
        return store, store.dataset(last, run, timeline, summaries)
    except _NO_SIMULATION as error:
        as_simulation = error
    location, name = _split(parent)
    try:
        store = StoreHandle(location)
    except _NO_SIMULATION:
        raise as_simulation from None
    try:
        if run not in (None, last):
            raise ValueError(f"the path names run {last!r}, but `run` is {run!r}")
        return store, store.dataset(name, last, timeline, summaries)
    except _NO_SIMULATION:
        if name in store.simulations():
            raise
        raise as_simulation from None


def _decode(dataset: xarray.Dataset, **options: Any) -> xarray.Dataset:
    """Applies the CF conventions, except to units that only look like a date's."""
    labels = list(dataset.coords)
    undated = {name: variable.attrs.pop("units") for name, variable in dataset.variables.items()
               if variable.encoding.pop("undated", False)}
    for variable in dataset.variables.values():
        units = variable.encoding.pop("cf_units", "")
        if options["decode_times"] and "since" in units:
            variable.attrs["units"] = units
    decoded = xarray.decode_cf(dataset, **options)
    decoded = decoded.set_coords([label for label in labels if label in decoded.variables])
    for name in undated.keys() & decoded.variables.keys():
        decoded.variables[name].attrs["units"] = undated[name]
    return decoded


def _prepare_for_netcdf(dataset: xarray.Dataset, step_axis: str) -> xarray.Dataset:
    """Has `to_netcdf` write what CDO and NCO need: a record dimension, and one number for no data."""
    dataset.encoding["unlimited_dims"] = {step_axis} & set(dataset.dims)
    for field in dataset.data_vars.values():
        encoding = field.encoding
        if np.dtype(encoding.get("dtype", field.dtype)).kind == "f" and "_FillValue" not in field.attrs:
            mark = encoding.get("missing_value", field.attrs.get("missing_value", _NETCDF_FILL))
            if np.isnan(encoding.get("_FillValue", np.nan)):
                encoding["_FillValue"] = mark
        if "missing_value" in encoding:
            encoding["missing_value"] = encoding.setdefault("_FillValue", encoding["missing_value"])
    return dataset


def _units(described: Mapping[str, Any]) -> tuple[dict[str, Any], dict[str, Any]]:
    """The attributes with the units, and the encoding from which _decode() learns what those mean."""
    return ({**described["attributes"], **({"units": described["units"]} if described["units"] else {})},
            {key: described[key] for key in ("undated", "cf_units")})


def _with_dates(dataset: xarray.Dataset, name: str, units: str, use_cftime: bool | None) -> xarray.Dataset:
    """Decodes the steps' times, if every step has one and the units name a date."""
    units = units.replace(" Since ", " since ")  # So that a warning says why they cannot be decoded.
    if name not in dataset.coords or "since" not in units or np.isnan(dataset[name].values).any():
        return dataset
    names = dataset.variables.keys() & {name, dataset[name].attrs.get("bounds")}
    times = {each: dataset[each].variable.copy(deep=False) for each in names}
    times[name].attrs["units"] = units
    try:
        dates = xarray.decode_cf(xarray.Dataset(times), use_cftime=use_cftime).variables
        dates[name].load()
    except ValueError as error:
        warnings.warn(f"`{name}` stays numbers: {error}", xarray.SerializationWarning, stacklevel=4)
        return dataset
    return dataset.assign_coords(dates)


def _coordinates(layout: Mapping[str, Any]) -> dict[str, Any]:
    names = layout["names"]
    coordinates: dict[str, tuple[Any, ...]] = {
        name: (name, axis["origin"] + axis["spacing"] * np.arange(axis["size"], dtype=float))
        for name, axis in layout["axes"].items()}
    for label in ("step", "cycle", "time"):
        if names[label]:
            values = [step[label] for step in layout["steps"]]
            whole = label != "time" and None not in values
            coordinates[names[label]] = (names["step"], np.array(values, np.int64 if whole else float))
    if names["time"]:
        coordinates[names["time"]] += _units(layout["time"])
    for name, track in layout["tracks"].items():
        coordinates[name] = (names["step"], np.array(list(map(float, track["values"])), track["dtype"]))
    for field in layout["variables"].values():
        if "positions" in field:
            numbers = [layout["steps"][position]["step"] for position in field["positions"]]
            coordinates[field["step_axis"]] = (field["step_axis"], np.array(numbers, np.int64))
    return coordinates


def _variable(steps: _Steps, name: str, described: Mapping[str, Any], is_masked: bool) -> xarray.Variable:
    info = FieldInfo.from_json(described)
    tile_bytes = max(math.prod(described["tile"]), 1) * info.components * info.dtype.itemsize
    together = min(max(_CHUNK_BYTES // tile_bytes, 1), _MOST_STEPS_IN_A_CHUNK)
    chunks = {described["step_axis"]: together} if described["only_step"] is None else {}
    if described["kind"] != "text":
        chunks.update(zip(described["axes"], described["tile"]))
    if info.components > 1:
        chunks[described["component_axis"]] = info.components
    attributes, encoding = _units(described)
    if info.fill_value is not None and described["masked"]:
        attributes["_FillValue"] = info.dtype.type(_hole(info))
    values = indexing.LazilyIndexedArray(_FieldOverSteps(steps, name, described, is_masked))
    encoding["preferred_chunks"] = chunks
    return xarray.Variable(tuple(chunks), values, attributes, encoding)


class TidepoolBackend(BackendEntrypoint):
    """Opens the newest run, the one that `run` or STORE/NAME/RUN names, or the `timeline` across runs.

    With `simulation`, the path is the store's own. With `summaries`, the dataset has figures such as `u_max`
    for every step, dropped ones too, in place of the fields.
    As elsewhere in xarray, fill values read as NaN unless `mask_and_scale` is False. Fields with units of
    time stay numbers unless `decode_times` or `decode_timedelta` is given. The steps' own times become dates
    if the run's `time_units` name one, unless `decode_times` is False.
    """

    description = "Open the results of a simulation in a Tidepool store"
    open_dataset_parameters = ("filename_or_obj", "drop_variables", "mask_and_scale", "decode_times",
                               "decode_timedelta", "decode_coords", "concat_characters", "use_cftime",
                               "simulation", "run", "timeline", "summaries")

    def open_dataset(  # type: ignore[override]
        self, filename_or_obj: str | os.PathLike[str], *, simulation: str | None = None,
        run: str | int | None = None, timeline: bool = False, summaries: bool = False,
        decode_times: Any = None, decode_timedelta: Any = False, **decoding: Any,
    ) -> xarray.Dataset:
        path, run = os.fspath(filename_or_obj), None if run is None else str(run)
        if simulation:
            store = StoreHandle(os.path.expanduser(path))
            layout = store.dataset(simulation, run, timeline, summaries)
        else:
            store, layout = _find(path, run, timeline, summaries)
        name = layout["name"]
        for note in layout["left_out"] + layout["fields_left_out"]:
            warnings.warn(note, LeftOutWarning, stacklevel=3)
        for remark in layout["remarks"]:
            warnings.warn(remark, xarray.SerializationWarning, stacklevel=3)
        steps = _Steps(store, name, [((step["run"], step["uid"]), step["step"]) for step in layout["steps"]])
        is_masked = decoding.get("mask_and_scale") is not False
        variables = {field: _variable(steps, field, about, is_masked)
                     for field, about in layout["variables"].items()}
        attributes = {**layout["attributes"], "simulation": name}
        dataset = xarray.Dataset(variables, _coordinates(layout), attributes)
        if summaries:
            dataset = dataset.reset_coords(list(layout["tracks"]))
        dataset = _decode(dataset, decode_times=decode_times or False, decode_timedelta=decode_timedelta,
                          **decoding)
        time = layout["names"]["time"]
        if decode_times is None:
            dataset = _with_dates(dataset, time, layout["time"]["cf_units"], decoding.get("use_cftime"))
        dataset = dataset.assign({key: UniquelyNamed(own.dims, own._data, own.attrs, own.encoding)
                                  for key, own in dataset.variables.items() if key not in dataset.indexes})
        if time in dataset.coords:
            dataset = selectable_by(dataset, time)
        return _prepare_for_netcdf(dataset, layout["names"]["step"])
