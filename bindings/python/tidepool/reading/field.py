"""One field of one published step."""

import dataclasses
import functools
import math
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

from ._indexing import Cells, is_dense_mask, split_index
from ._native import Box, LevelHandle, Missing, StepHandle, twin_of


@dataclasses.dataclass(frozen=True)
class FieldInfo:
    """What its writers said of a field. Tuples have one entry for each dimension, in the array's order."""

    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    blocks: int
    every: int  # The field is in one step out of this many.
    bound: str  # "lossless", "absolute", "range-relative" or "pointwise".
    error: float
    fill_value: float | None
    holes: bool
    units: str
    origin: tuple[float, ...]
    spacing: tuple[float, ...]
    components: int
    static: bool
    axes: tuple[str, ...]
    stretched: tuple[bool, ...]  # Whether the field that has the axis's name holds its coordinates.
    nodal: tuple[bool, ...]  # Whether the writers' boxes shared their faces.
    as_float32: bool  # Whether they gave it in double precision.
    attributes: dict[str, Any] = dataclasses.field(hash=False)

    @property
    def array_shape(self) -> tuple[int, ...]:
        """`shape`, and then the number of components if there are several."""
        return self.shape if self.components == 1 else (*self.shape, self.components)

    @classmethod
    def from_json(cls, declared: Mapping[str, Any]) -> "FieldInfo":
        values = {field.name: declared[field.name] for field in dataclasses.fields(cls)}
        values.update({key: tuple(value) for key, value in values.items() if isinstance(value, list)})
        values["dtype"] = np.dtype(values["dtype"])
        if values["fill_value"] is not None:
            values["fill_value"] = float(values["fill_value"])
        return cls(**values)


def twins_of(info: FieldInfo) -> dict[float, float]:
    """The fill value and `missing_value` in the other precision, each with the number that it stands for."""
    if info.dtype not in (np.float64, np.complex128):
        return {}
    marks = [mark for mark in (info.fill_value, info.attributes.get("missing_value"))
             if mark is not None and math.isfinite(mark)]
    return {twin: mark for mark in marks if (twin := twin_of(mark)) not in marks}


def cells_with(values: NDArray[Any], mark: float) -> NDArray[np.bool_]:
    """A complex value has a mark only if both its parts have it."""
    if values.dtype.kind in "fc":
        with np.errstate(over="ignore"):
            cell = values.dtype.type(complex(mark, mark) if values.dtype.kind == "c" else mark)
        is_held = bool(np.isfinite(cell)) == math.isfinite(mark)
    else:
        limits = None if values.dtype == bool else np.iinfo(values.dtype)
        is_held = (limits.min <= mark <= limits.max and mark == int(mark)) if limits else mark in (0, 1)
        cell = values.dtype.type(mark if is_held else 0)
    return np.asarray((values == cell) & is_held)


def _number(value: float | str | None) -> float:
    return math.nan if value is None else float(value)


def _analysis(described: Mapping[str, Any]) -> dict[str, Any]:
    histogram = described["histogram"]
    parts = {"components": list(map(_analysis, described["components"])),
             "magnitude": _analysis(described["magnitude"])} if "components" in described else {}
    return {
        **described,
        **parts,
        **{key: _number(described[key]) for key in ("min", "max", "mean", "variance", "quantile_error")},
        **{key: {float(share): _number(value) for share, value in described[key].items()}
           for key in ("quantiles", "quantile_errors")},
        "histogram": {"edges": np.array([float(edge) for edge in histogram["edges"]]),
                      "counts": np.array(histogram["counts"], dtype=np.int64)},
    }


class _Attachments(Mapping[str, bytes]):
    def __init__(self, names: Iterable[str], read: Callable[[str], bytes]):
        self._names = list(names)
        self._read = read

    def __getitem__(self, name: str) -> bytes:
        return self._read(name)

    def __iter__(self) -> Iterator[str]:
        return iter(self._names)

    def __len__(self) -> int:
        return len(self._names)

    def __repr__(self) -> str:
        return f"<attachments {self._names}>"


class FieldArray:
    """Index it as a NumPy array: `field[...]`, `field[-1, ::4]`. Only the chunks it needs are read.

    Components are the last axis. Cells that no block covers read as the fill value, or NaN.
    A scalar or a text has no axes, and `field[...]` is its value. `kind` is "boxes", "rows", "scalar" or
    "text". `levels` lists the levels that the field has in this step, and `level_number` is this one's.
    """

    def __init__(self, step: StepHandle, name: str):
        self._step = step
        self.name = name
        declared = step.declared(name)
        self._info = FieldInfo.from_json(declared)
        levels = step.levels(name)
        self.levels = list(levels)
        self.level_number: int = declared.get("level", 0)
        self.kind: str = declared.get("kind", "boxes")
        self.shape = self._info.array_shape[self.kind in ("scalar", "text"):]
        self.dtype = np.dtype(str) if self.kind == "text" else self._info.dtype
        self.ndim = len(self.shape)
        self.size = math.prod(self.shape)
        self.units = self._info.units
        spatial = slice(0 if self.kind in ("scalar", "text") else None)
        self.origin = self._info.origin[spatial]
        self.spacing = self._info.spacing[spatial]
        self.axes = self._info.axes[spatial]
        self.stored_bytes: int = levels[self.level_number]["stored_bytes"]

    @property
    def attributes(self) -> dict[str, Any]:
        found: dict[str, Any] = self._step.attributes[self.name]
        return found

    @property
    def info(self) -> FieldInfo:
        return dataclasses.replace(self._info, attributes=self.attributes)

    @functools.cached_property
    def analysis(self) -> dict[str, Any]:
        return _analysis(self._step.results(self.name)["analysis"])

    @functools.cached_property
    def attachments(self) -> Mapping[str, bytes]:
        return _Attachments(self._step.results(self.name)["attachments"],
                            functools.partial(self._step.attachment, self.name))

    def level(self, number: int) -> "FieldArray":
        """The field on one of its `levels`, with that level's shape, boxes and analysis."""
        if number not in self.levels:
            raise Missing(f"field {self.name!r} has no level {number!r} in step {self._step.number}: "
                          f"it has {', '.join(map(str, self.levels))}")
        return FieldArray(LevelHandle(self._step, int(number)), self.name)

    def boxes(self) -> list[Box]:
        """The start and shape of each stored box, by writer. A large array is stored as several."""
        return self._step.boxes(self.name)

    def read(self, key: Any = Ellipsis, *, threads: int = 0) -> Any:
        """`self[key]`, on up to `threads` threads. With 0, on as many as are useful."""
        if threads < 0:
            raise ValueError(f"threads must not be negative, but is {threads}")
        if is_dense_mask(key, self.shape, len(self.axes)):
            has_any = key.any(axis=-1)
            return self.read(has_any, threads=threads)[key[has_any]]
        cells, finish = split_index(key, self.shape, len(self.axes))
        if self.kind == "text":
            return self._step.read(self.name, Cells([range(self._info.shape[0])])).tobytes().decode()
        if self.kind == "scalar":
            return finish(self._step.read(self.name, Cells([range(1), *cells.axes])))[0]
        values = finish(self._step.read(self.name, cells, threads)[np.newaxis])
        has_ellipsis = isinstance(key, tuple) and any(item is Ellipsis for item in key)
        return values[0, ...] if has_ellipsis else values[0]

    def mask(self, values: ArrayLike) -> NDArray[np.bool_]:
        """Which of `values`, as read from this field, are no data.

        Those are NaN, the fill value and `missing_value`, and in float64 these two in the other precision.
        """
        cells, info = np.asarray(values), self.info
        if self.kind == "text":
            return np.zeros(cells.shape, bool)
        found = np.asarray(np.isnan(cells))
        for mark in (info.fill_value, info.attributes.get("missing_value"), *twins_of(info)):
            if mark is not None:
                found |= cells_with(cells, mark)
        return found

    def coordinates(self) -> dict[str, NDArray[Any]]:
        """Where the cells lie along each axis, by its name."""
        info = self._info
        return {name: self._step.read(name, Cells([range(size)])) if stretched
                else start + gap * np.arange(size)
                for name, size, stretched, start, gap
                in zip(self.axes, info.shape, info.stretched, info.origin, info.spacing)}

    def quantile(self, probability: float) -> float:
        """Estimates numpy.quantile() of the valid raw values, within analysis["quantile_error"]."""
        return self._step.quantile(self.name, probability)

    def __getitem__(self, key: Any) -> Any:
        return self.read(key)

    def __array__(self, dtype: DTypeLike = None, copy: bool | None = None) -> NDArray[Any]:
        return np.asarray(self.read(), dtype)

    def __len__(self) -> int:
        if not self.shape:
            raise TypeError(f"field {self.name!r} is a {self.kind}, and has no length")
        return self.shape[0]

    def __bool__(self) -> bool:
        return True

    def __repr__(self) -> str:
        return f"<tidepool field {self.name!r} of step {self._step.number}: {self.shape} {self.dtype}>"
