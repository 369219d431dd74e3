"""One sequence of steps across the runs of a job that restarted from checkpoints."""

import contextlib
import functools
import time
from collections.abc import Iterable, Iterator

from .. import errors
from ._abandoning import time_limit
from ._indexing import step_number
from ._native import STEP_NUMBERS, Missing, RunHandle, StepHandle, StoreHandle
from ._series import Series, idle_check, polls
from .probe import Source
from .step import Step


class _Watch:
    """Finds the steps that enter a timeline. It lists them only at first, at last, and if the runs change.

    In between it asks each run that may go on for its next step.
    """

    def __init__(self, store: StoreHandle, name: str, start: int):
        self._store, self._name, self._start = store, name, start
        self._open = functools.cache(functools.partial(RunHandle, store, name))
        self._seen: set[tuple[int, str]] = set()
        self._runs: list[str] = []
        self._next: dict[str, int] = {}

    def ended(self, runs: list[str]) -> bool:
        return self._open(runs[-1]).ended()

    def fresh(self, runs: list[str], is_last_look: bool) -> list[Source]:
        if runs != self._runs or is_last_look:
            self._open.cache_clear()
            self._runs, self._next = runs, dict.fromkeys(runs, self._start)
            return self._take(self._store.timeline(self._name).items())
        for run in list(self._next):
            try:
                number = self._open(run).poll(min(self._next[run], STEP_NUMBERS[-1]), 0)
                if run == runs[-1] or self._source_of(number) == run:
                    return self._take([(number, run)])
                del self._next[run]  # It is superseded from here on.
            except errors.Timeout:
                pass
            except (errors.Closed, Missing):
                del self._next[run]
            except errors.Corrupt:  # The listing tells whether the timeline needs what is lost.
                found = self._take(self._store.timeline(self._name).items())
                del self._next[run]
                return found
        return []

    def _source_of(self, number: int) -> str:
        return str(RunHandle(self._store, self._name, source_of=number).declared["run"])

    def _take(self, sources: Iterable[tuple[int, str]]) -> list[Source]:
        found = []
        for number, run in sources:
            if run in self._next:
                self._next[run] = max(self._next[run], number + 1)
            if number >= self._start and (number, run) not in self._seen:
                self._seen.add((number, run))
                with contextlib.suppress(Missing):  # Deleted since the listing.
                    found.append((self._open(run), number))
        return found


class Timeline(Series):
    """Once a run has published, it replaces every older run from its first step on.

    `timeline[number].run` tells which run a step comes from.
    """

    def __init__(self, store: StoreHandle, name: str):
        store.runs(name)  # Raises for an unknown name.
        self._store = store
        self.name = name

    def sources(self) -> dict[int, str]:
        """The run that each step comes from, in the order of the steps."""
        return self._store.timeline(self.name)

    def steps(self) -> list[int]:
        return list(self.sources())

    def _sources(self, steps: Iterable[int] | None) -> list[Source]:
        runs = self.sources()
        numbers = list(runs if steps is None else map(step_number, steps))
        for number in numbers:
            if number not in runs:
                raise Missing(f"step {number} is not in the timeline of {self.name!r}")
        open_run = functools.cache(functools.partial(RunHandle, self._store, self.name))
        return [(open_run(runs[number]), number) for number in numbers]

    def state(self) -> str:
        """The `Run.state()` of the newest run."""
        return RunHandle(self._store, self.name, None).state()

    def __getitem__(self, number: int) -> Step:
        number = step_number(number)
        if number not in STEP_NUMBERS:
            raise Missing(f"step {number} is not in the timeline of {self.name!r}")
        return Step(StepHandle(RunHandle(self._store, self.name, source_of=number), number))

    def follow(self, start: int | None = None, timeout: float | None = None, *,
               until_idle: bool = False) -> Iterator[Step]:
        """Yields each step from `start` on as it enters the timeline, and ends when the newest run is closed.

        After a restart it goes back to the new run's first step. Raises Timeout if no step comes for
        `timeout` seconds. With `until_idle` it also ends when the newest run is idle.
        """
        first = STEP_NUMBERS[0] if start is None else max(step_number(start), STEP_NUMBERS[0])
        watch = _Watch(self._store, self.name, first)
        is_idle = idle_check(self.state)
        while True:
            with time_limit(timeout):
                for seconds in polls(timeout, f"a step of {self.name!r}"):
                    # In this order, so that a step published just before the close is not missed.
                    runs = self._store.runs(self.name)
                    ended = watch.ended(runs) or (until_idle and is_idle())
                    fresh = watch.fresh(runs, ended)
                    if fresh or ended:
                        break
                    time.sleep(seconds)
            if not fresh:
                return
            for run, number in fresh:
                try:
                    with time_limit(timeout):
                        step = Step(StepHandle(run, number))
                except Missing:  # Deleted since the listing.
                    continue
                yield step

    def __repr__(self) -> str:
        return f"<tidepool timeline of {self.name!r}>"
