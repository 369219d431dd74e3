"""What a run or a timeline has to show: its times, and its fields by the grid or table that they lie on."""

import bisect
import dataclasses
import enum
import itertools
import math
from collections.abc import Hashable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import unquote

from ..reading import FieldArray, Results, Step
from ..reading._native import StoreHandle
from .nesting import Declared, places_of, refine_evenly

_REQUESTS_AT_ONCE = 32


class Form(enum.Enum):
    POINTS = 0
    CHANGING_GRID = 1
    GRID = 2
    LEVELS = 3
    UNEVEN_LEVELS = 4


@dataclasses.dataclass
class Dataset:
    """The fields of one VTK object, as the newest step with each has it."""

    name: str
    form: Form
    fields: list[FieldArray]

    @property
    def has_levels(self) -> bool:
        return self.form in (Form.LEVELS, Form.UNEVEN_LEVELS)

    def rank(self) -> tuple[int, ...]:
        """The highest is shown by default."""
        return self.has_levels, self.form != Form.POINTS, len(self.fields), len(self.fields[0].axes)


@dataclasses.dataclass
class _Seen:
    """A field on the coarsest level that any step has."""

    step: Step
    grid: Hashable
    level: int
    positions: list[int] = dataclasses.field(default_factory=list)  # Of the steps that have that level.
    changes: bool = False


def _even_key(declared: Declared) -> Hashable:
    return tuple(tuple(declared[key][-3:]) for key in ("shape", "origin", "spacing", "axes"))


def run_declared_in(folder: Path) -> tuple[str, str, str]:
    """The store, simulation and run of a folder that has a `declaration`: NAME/RUN or NAME/RUN/UID."""
    home = folder.parent if (folder.parent / "declaration").is_file() else folder
    store, simulation, run = str(home.parents[1]), unquote(home.parent.name), unquote(home.name)
    if home == folder:
        return store, simulation, run
    replaced = f"{run}~{folder.name}"  # As it is listed once a later run has its name.
    return store, simulation, replaced if replaced in StoreHandle(store).runs(simulation) else run


class Catalog:
    def __init__(self, location: str, simulation: str, run: str):
        """With no run, it is of the timeline. The store's only simulation need not be named."""
        self._results = Results(location)
        names = [simulation] if simulation else list(self._results)
        if len(names) != 1:
            raise ValueError(f"set Simulation to one of those in the store: {', '.join(names) or 'none'}")
        self._simulation, self._run = names[0], run
        self._uids: dict[str, str] = {}
        self._forget()
        self.refresh()

    def _forget(self) -> None:
        self._sources: list[tuple[int, str]] = []
        self._labels: list[float | None] = []
        self._seen: dict[str, _Seen] = {}
        self._coordinates: dict[tuple[str, str], bytes] = {}  # By run and axis.
        # For each refined field, every set of grids that its levels have had, and the first step's position.
        self._refinements: dict[str, dict[Hashable, tuple[int, list[Declared]]]] = {}

    def refresh(self) -> None:
        """Reads only the steps that are new, unless some have been deleted or replaced."""
        if self._run:
            sources = [(step, self._run) for step in self._results.run(self._simulation, self._run).steps()]
        else:
            sources = list(self._results.timeline(self._simulation).sources().items())
        self._runs = {run: self._results.run(self._simulation, run) for run in {run for _, run in sources}}
        uids = {name: run._handle.declared["uid"] for name, run in self._runs.items()}
        if sources[:len(self._sources)] != self._sources or not self._uids.items() <= uids.items():
            self._forget()
        self._uids = uids
        with ThreadPoolExecutor(_REQUESTS_AT_ONCE) as threads:
            while batch := sources[len(self._sources):][:4 * _REQUESTS_AT_ONCE]:
                for step in threads.map(self._open, batch):
                    self._note(step)
        self.times = self._times()
        self.datasets = self._datasets()

    def step_at(self, time: float) -> Step:
        """The step at this time but for rounding, or else the last before it, or else the first."""
        after = bisect.bisect_right(self.times, time)
        near = [at for at in (after - 1, after)
                if 0 <= at < len(self.times) and math.isclose(self.times[at], time, rel_tol=1e-12)]
        return self._open(self._sources[near[0] if near else max(0, after - 1)])

    def grid_key(self, step: Step, name: str) -> Hashable:
        """Equal for fields on one grid. It spares making a FieldArray of each field in each step."""
        declared = step._handle.declared(name)
        holders = list(itertools.compress(declared["axes"][-3:], declared["stretched"][-3:]))
        for axis in holders:
            if (step.run, axis) not in self._coordinates:
                self._coordinates[step.run, axis] = step[axis][...].astype(float).tobytes()
        return _even_key(declared), *((axis, self._coordinates[step.run, axis]) for axis in holders)

    def coarsest_grid(self, dataset: Dataset, step: Step) -> Declared:
        """As this step has it, or else the last one before, or else the first to have it."""
        position = self._sources.index((step.number, step.run))
        return self._coarsest_grid([field.name for field in dataset.fields], position, step)

    def _coarsest_grid(self, names: list[str], position: int, step: Step | None = None) -> Declared:
        holders = [(own[max(0, bisect.bisect_right(own, position) - 1)], name)
                   for name in names for own in [self._seen[name].positions]]
        at, name = max((holder for holder in holders if holder[0] <= position), default=min(holders))
        holder = step if step and at == position else self._open(self._sources[at])
        grid: Declared = holder._handle.declared(name)
        return grid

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
            levels = step._handle.levels(name)
            if max(levels) > 0:
                self._refinements.setdefault(name, {}).setdefault(
                    tuple(map(_even_key, levels.values())), (len(self._sources), list(levels.values())))
            grid = self.grid_key(step, name)
            if name not in self._seen or min(levels) < self._seen[name].level:
                self._seen[name] = _Seen(step, grid, min(levels))
            seen = self._seen[name]
            if min(levels) == seen.level:
                seen.changes |= grid != seen.grid
                seen.step, seen.grid = step, grid
                seen.positions.append(len(self._sources))
        self._sources.append((step.number, step.run))
        self._labels.append(step.time)

    def _times(self) -> list[float]:
        """The solver's if they order the steps, since ParaView sorts and merges by time."""
        times = [time for time in self._labels if time is not None and math.isfinite(time)]
        if len(times) == len(self._labels) and all(a < b for a, b in itertools.pairwise(times)):
            return times
        return [float(number) for number, _ in self._sources]

    def _is_evenly_refined(self, name: str) -> bool:
        for position, levels in self._refinements[name].values():
            has_coarsest = levels[0]["level"] == self._seen[name].level
            coarsest = levels[0] if has_coarsest else self._coarsest_grid([name], position)
            if not refine_evenly([places_of(level, coarsest) for level in levels]):
                return False
        return True

    def _datasets(self) -> list[Dataset]:
        found: dict[Hashable, Dataset] = {}
        for name, seen in sorted(self._seen.items()):
            field = seen.step[name]
            if field.kind == "rows":
                table = name.rpartition("/")[0]
                found.setdefault(table, Dataset(table, Form.POINTS, [])).fields.append(field)
            elif field.kind == "boxes" and not (field._info.static and field.axes == (name,)):
                has_levels = (name in self._refinements and len(field.axes) > 1
                              and not any(field._info.stretched[-3:]))
                form = Form.LEVELS if has_levels else Form.CHANGING_GRID if seen.changes else Form.GRID
                dataset = found.setdefault((form, seen.grid), Dataset(name, form, []))
                dataset.fields.append(field)
                if has_levels and not self._is_evenly_refined(name):
                    dataset.form = Form.UNEVEN_LEVELS
        return list(found.values())
