"""What a run or a timeline has to show: its times, and its fields by the grid or table that they lie on."""

import dataclasses
import enum
import itertools
import math
from collections.abc import Hashable
from concurrent.futures import ThreadPoolExecutor

from ..reading import FieldArray, Results, Step

_REQUESTS_AT_ONCE = 32


class Form(enum.Enum):
    POINTS = 0
    CHANGING_GRID = 1
    GRID = 2
    LEVELS = 3


@dataclasses.dataclass
class Dataset:
    """The fields of one VTK object, as the newest step with each has it."""

    name: str
    form: Form
    fields: list[FieldArray]

    def rank(self) -> tuple[int, ...]:
        """The highest is shown by default."""
        return self.form == Form.LEVELS, self.form != Form.POINTS, len(self.fields), len(self.fields[0].axes)


@dataclasses.dataclass
class _Seen:
    step: Step
    grid: Hashable
    changes: bool = False
    is_refined: bool = False


def grid_key(step: Step, name: str) -> Hashable:
    """Equal for fields on one grid. It spares making a FieldArray of each field in each step."""
    declared = step._handle.declared(name)
    return tuple(tuple(declared[key][-3:]) for key in ("shape", "origin", "spacing", "axes"))


class Catalog:
    def __init__(self, location: str, simulation: str, run: str):
        """With no run, it is of the timeline. The store's only simulation need not be named."""
        self._results = Results(location)
        names = [simulation] if simulation else list(self._results)
        if len(names) != 1:
            raise ValueError(f"set Simulation to one of those in the store: {', '.join(names) or 'none'}")
        self._simulation, self._run = names[0], run
        self._sources: list[tuple[int, str]] = []
        self._labels: list[float | None] = []
        self._seen: dict[str, _Seen] = {}
        self.refresh()

    def refresh(self) -> None:
        """Reads only the steps that are new, unless some have been deleted or replaced."""
        if self._run:
            sources = [(step, self._run) for step in self._results.run(self._simulation, self._run).steps()]
        else:
            sources = list(self._results.timeline(self._simulation).sources().items())
        if sources[:len(self._sources)] != self._sources:
            self._sources, self._labels, self._seen = [], [], {}
        self._runs = {run: self._results.run(self._simulation, run) for run in {run for _, run in sources}}
        with ThreadPoolExecutor(_REQUESTS_AT_ONCE) as threads:
            while batch := sources[len(self._sources):][:4 * _REQUESTS_AT_ONCE]:
                for step in threads.map(self._open, batch):
                    self._note(step)
        self.times = self._times()
        self.datasets = self._datasets()

    def step_at(self, time: float) -> Step:
        """The last step that is not after this time, or else the first."""
        return self._open(self._sources[max(0, sum(own <= time for own in self.times) - 1)])

    def dataset(self, name: str) -> Dataset | None:
        """By its name or that of any of its fields. With no name, the main one, if there is any yet."""
        if not name:
            return max(self.datasets, key=Dataset.rank) if self.datasets else None
        for dataset in self.datasets:
            if name in (dataset.name, *(field.name for field in dataset.fields)):
                return dataset
        raise ValueError(f"there is no grid or table {name!r}: "
                         f"there are {', '.join(dataset.name for dataset in self.datasets) or 'none'}")

    def _open(self, source: tuple[int, str]) -> Step:
        number, run = source
        return self._runs[run][number]

    def _note(self, step: Step) -> None:
        for name in step:
            grid = grid_key(step, name)
            seen = self._seen.setdefault(name, _Seen(step, grid))
            seen.changes |= grid != seen.grid
            seen.is_refined |= max(step._handle.levels(name)) > 0
            seen.step, seen.grid = step, grid
        self._sources.append((step.number, step.run))
        self._labels.append(step.time)

    def _times(self) -> list[float]:
        """The solver's if they order the steps, since ParaView sorts and merges by time."""
        times = [time for time in self._labels if time is not None and math.isfinite(time)]
        if len(times) == len(self._labels) and all(a < b for a, b in itertools.pairwise(times)):
            return times
        return [float(number) for number, _ in self._sources]

    def _datasets(self) -> list[Dataset]:
        found: dict[Hashable, Dataset] = {}
        for name, seen in sorted(self._seen.items()):
            field = seen.step[name]
            if field.kind == "rows":
                table = name.rpartition("/")[0]
                found.setdefault(table, Dataset(table, Form.POINTS, [])).fields.append(field)
            elif field.kind == "boxes" and not (field._info.static and field.axes == (name,)):
                has_levels = seen.is_refined and len(field.axes) > 1 and not any(field._info.stretched[-3:])
                form = Form.LEVELS if has_levels else Form.CHANGING_GRID if seen.changes else Form.GRID
                found.setdefault((form, seen.grid), Dataset(name, form, [])).fields.append(field)
        return list(found.values())
