"""One field of one published step."""

import dataclasses
import functools
import math
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from ._indexing import split_index
from ._native import StepHandle


@dataclasses.dataclass(frozen=True)
class FieldInfo:
    """What a run declared about a field. Tuples have one entry for each dimension, in the array's order."""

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
    `described` is the step's JSON for the field.
    """

    def __init__(self, step: StepHandle, name: str, described: Mapping[str, Any]):
        self._step = step
        self.name = name
        self.info = FieldInfo.from_json(step.run.declared["fields"][name])
        self.shape = self.info.array_shape
        self.dtype = self.info.dtype
        self.ndim = len(self.shape)
        self.size = math.prod(self.shape)
        self.units = self.info.units
        self.origin = self.info.origin
        self.spacing = self.info.spacing
        self.axes = self.info.axes
        self.attributes = self.info.attributes
        self.stored_bytes: int = described["stored_bytes"]
        self.analysis = _analysis(described["analysis"])
        self.attachments: Mapping[str, bytes] = _Attachments(described["attachments"],
                                                             functools.partial(step.attachment, name))

    def read(self, key: Any = Ellipsis, *, threads: int = 0) -> Any:
        """`self[key]`, on up to `threads` threads. With 0, on as many as are useful."""
        if threads < 0:
            raise ValueError(f"threads must not be negative, but is {threads}")
        cells, rest = split_index(key, self.shape)
        return self._step.read(self.name, cells, threads)[rest]

    def coordinates(self) -> dict[str, NDArray[Any]]:
        """Where the cells lie along each axis, by its name."""
        info = self.info
        return {name: self._step.read(name, [range(size)]) if stretched else start + gap * np.arange(size)
                for name, size, stretched, start, gap
                in zip(info.axes, info.shape, info.stretched, info.origin, info.spacing)}

    def quantile(self, probability: float) -> float:
        """Estimates numpy.quantile() of the valid raw values, within analysis["quantile_error"]."""
        return self._step.quantile(self.name, probability)

    def __getitem__(self, key: Any) -> Any:
        return self.read(key)

    def __array__(self, dtype: DTypeLike = None, copy: bool | None = None) -> NDArray[Any]:
        return np.asarray(self.read(), dtype)

    def __len__(self) -> int:
        return self.shape[0]

    def __repr__(self) -> str:
        return f"<tidepool field {self.name!r} of step {self._step.number}: {self.shape} {self.dtype}>"
