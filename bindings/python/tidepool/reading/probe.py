"""One field over many steps."""

import itertools
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ._indexing import Cells, means_the_same, split_index
from ._native import SAMPLE, Missing, RunHandle, StepHandle
from .field import FieldInfo

Source = tuple[RunHandle, int]  # A step's run and number.
FIGURES = ("step", "time", "count", "min", "max", "mean", "variance")
_ALIKE = {"boxes": [0, 1], "rows": [0, 1], "scalar": [2], "text": [3]}  # By tidepool_results_kind.


class Probe(NamedTuple):
    """The steps that have a field, their times or NaN, and its cells, with a first axis of those steps."""

    steps: NDArray[np.int64]
    times: NDArray[np.float64]
    values: NDArray[Any]


def read_steps(sources: Sequence[Source], field: str, level: int | None, declared: Mapping[str, Any],
               cells: Cells) -> tuple[NDArray[Any], NDArray[Any]]:
    """The values and a SAMPLE for each step. What a step lacks of the cells reads as a hole does."""
    values = np.empty((len(sources), *cells.shape), declared["dtype"])
    samples = np.empty(len(sources), SAMPLE)
    for run, steps, part in _by_run(sources):
        samples[part] = run.series(field, level, steps, declared, cells, values[part])
    return values, samples


def texts_of(values: NDArray[Any], shapes: NDArray[Any]) -> NDArray[Any]:
    return np.array([row[:length].tobytes().decode() for row, length in zip(values, shapes[:, 0])], object)


def _by_run(sources: Sequence[Source]) -> list[tuple[RunHandle, list[int], slice]]:
    parts, end = [], 0
    for run, group in itertools.groupby(sources, lambda source: source[0]):
        steps = [number for _, number in group]
        parts.append((run, steps, slice(end, end := end + len(steps))))
    return parts


def _samples(sources: Sequence[Source], field: str, level: int | None) -> NDArray[Any]:
    samples = np.empty(len(sources), SAMPLE)
    for run, steps, part in _by_run(sources):
        samples[part] = run.statistics(field, level, steps)
    _check_any(samples, field, level)
    return samples


def _check_any(samples: NDArray[Any], field: str, level: int | None) -> None:
    if len(samples) > 0 and not samples["dimensions"].any():
        raise Missing(f"none of these steps has a field {field!r}"
                      + ("" if level is None else f" on level {level}"))


def statistics(sources: Sequence[Source], field: str, level: int | None) -> dict[str, NDArray[Any]]:
    samples = _samples(sources, field, level)
    return {name: samples[name][samples["dimensions"] > 0] for name in FIGURES}


def _declared_in(source: Source, field: str, level: int | None) -> Any:
    """None if the step lacks the field, and its run does not declare it."""
    run, number = source
    if run.declared["fields"]:
        return None if level else run.declared["fields"].get(field)
    step = StepHandle(run, number)
    levels = step.levels(field) if field in step.outline["fields"] else {}
    return levels.get(min(levels, default=0) if level is None else level)


def probe(sources: Sequence[Source], field: str, key: Any, level: int | None) -> Probe:
    if not sources:
        raise Missing(f"there is no step to read {field!r} from")
    declared = _declared_in(sources[-1], field, level)
    if declared is None or declared.get("kind") == "text":
        samples = _samples(sources, field, level)
        sources = list(itertools.compress(sources, samples["dimensions"]))
        declared = _declared_in(sources[-1], field, level)
    info, kind = FieldInfo.from_json(declared), declared.get("kind")
    is_single = kind in ("scalar", "text")  # The reader gives those an axis.
    axes = len(info.shape) - is_single
    cells, finish = split_index(key, info.array_shape[is_single:], axes)
    length = int(samples["shape"][:, 0].max()) if kind == "text" else 1
    values, samples = read_steps(sources, field, level, declared,
                                 Cells([range(length), *cells.axes]) if is_single else cells)
    _check_any(samples, field, level)
    if not (has_it := samples["dimensions"] > 0).all():
        values, samples = values[has_it], samples[has_it]
    if (others := np.flatnonzero(np.isin(samples["kind"], _ALIKE[kind or "boxes"], invert=True))).size:
        raise IndexError(f"{field!r} is another kind of field in step {samples['step'][others[0]]} than in "
                         "its last")
    if is_single:
        values = texts_of(values, samples["shape"]) if kind == "text" else values[:, 0]
    else:
        shapes = np.column_stack([samples["shape"][:, :axes], samples["components"]])
        for shape, at in zip(*np.unique(shapes, axis=0, return_index=True)):
            then = tuple(map(int, shape if shape[-1] > 1 else shape[:-1]))
            if then != info.array_shape and not means_the_same(key, then, info.array_shape):
                raise IndexError(f"{field!r} has the shape {then} in step {samples['step'][at]}, so the "
                                 f"index means other cells than with its last shape, {info.array_shape}")
    return Probe(samples["step"].copy(), samples["time"].copy(), finish(values))
