"""One sequence of steps across the runs of a job that restarted from checkpoints."""

import contextlib
import functools
from collections.abc import Iterable, Iterator

from .. import errors
from ._abandoning import time_limit
from ._indexing import step_number
from ._native import STEP_NUMBERS, Lookout, Missing, RunHandle, StepHandle, StoreHandle
from ._series import Series, looks
from .probe import Source
from .step import Step
from .summary import Summary


class _Watch:
    """Finds the steps that enter a timeline. It lists them only at first, at last, and if the runs change.

    In between it asks each run that may go on for its next step.
    """

    def __init__(self, store: StoreHandle, name: str, start: int, skip_deleted: bool):
        self._store, self._name, self._start, self._skips = store, name, start, skip_deleted
        self._open = functools.cache(functools.partial(RunHandle, store, name))
        self._seen: set[tuple[int, str]] = set()
        self._runs: list[str] = []
        self._next: dict[str, int] = {}
        self._after_taken: dict[str, int] = {}  # Unlike `_next`, it outlasts a listing.
        self._uids: dict[str, str] = {}  # Of the runs from which it has taken steps.
        self._lookout = Lookout(store, name)

    def wait(self, seconds: float) -> bool:
        """True once `fresh` may find something."""
        newest = self._runs[-1]
        first = min(self._after_taken.get(newest, self._start), STEP_NUMBERS[-1])
        return self._lookout.wait(self._open(newest), first, seconds)

    def ended(self, runs: list[str]) -> bool:
        """A restore closes a run, and gives its name to another."""
        return self._open(runs[-1]).ended() and RunHandle(self._store, self._name, runs[-1]).ended()

    def fresh(self, runs: list[str], is_last_look: bool) -> list[Source]:
        if runs != self._runs or is_last_look:
            # A run that has expired as a whole is no longer listed.
            gone = [self._open(run) for run in self._next if run not in runs and run in self._after_taken]
            self._open.cache_clear()
            for handle in gone:
                if (missed := self._missed_in(handle)) is not None:
                    return [(handle, missed)]
            self._forget_replaced(runs)
            self._runs, self._next = runs, {run: self._after_taken.get(run, self._start) for run in runs}
            return self._take(self._listed())
        for run in list(self._next):
            try:
                number = self._open(run).poll(min(self._next[run], STEP_NUMBERS[-1]), self._skips)
                if run == runs[-1] or self._source_of(number) == run:
                    return self._take([(number, run)])
                del self._next[run]  # It is superseded from here on.
            except errors.Timeout:
                pass
            except errors.Closed:
                del self._next[run]
            except (errors.Corrupt, Missing):  # The listing tells whether the timeline needs what is gone.
                found = self._take(self._listed())
                del self._next[run]
                return found
        return []

    def open(self, run: RunHandle, number: int) -> Step | None:
        """None if the step has been deleted, and may be passed over."""
        try:
            return Step(StepHandle(run, number))
        except Missing:
            if not self._skips and run.first_missed(number) == number:
                run.poll(number, False)  # Raises the error that a run's follower gets.
                raise
            return None

    def _forget_replaced(self, runs: list[str]) -> None:
        """A restored run is a restart, whose steps may differ from those that its name gave before."""
        for run in self._uids.keys() & runs:
            with contextlib.suppress(Missing, errors.Corrupt):  # The listing tells whether that matters.
                if self._open(run).declared["uid"] != self._uids[run]:
                    self._seen = {source for source in self._seen if source[1] != run}
                    del self._uids[run], self._after_taken[run]

    def _listed(self) -> list[tuple[int, str]]:
        """With each run's first step that has been missed, so that the error comes in its turn."""
        sources = self._store.timeline(self._name)
        for run in [] if self._skips else self._runs:
            with contextlib.suppress(Missing, errors.Corrupt):  # The timeline does not need that run or step.
                if (missed := self._missed_in(self._open(run))) is not None:
                    sources[missed] = run
        return sorted(sources.items())

    def _missed_in(self, handle: RunHandle) -> int | None:
        run = handle.declared["run"]
        first = min(self._after_taken.get(run, self._start), STEP_NUMBERS[-1])
        missed = None if self._skips else handle.first_missed(first)
        return missed if missed is not None and self._source_of(missed) in (run, None) else None

    def _source_of(self, number: int) -> str | None:
        with contextlib.suppress(Missing):
            return str(RunHandle(self._store, self._name, source_of=number).declared["run"])
        return None

    def _take(self, sources: Iterable[tuple[int, str]]) -> list[Source]:
        found = []
        for number, run in sources:
            self._after_taken[run] = max(self._after_taken.get(run, self._start), number + 1)
            if run in self._next:
                self._next[run] = self._after_taken[run]
            if number >= self._start and (number, run) not in self._seen:
                self._seen.add((number, run))
                if run != self._runs[-1]:  # Its steps give no sign, but a new lookout soon calls for a look.
                    self._lookout = Lookout(self._store, self._name)
                with contextlib.suppress(Missing):  # Deleted since the listing.
                    found.append((self._open(run), number))
                    self._uids[run] = self._open(run).declared["uid"]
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

    def _source(self, number: int) -> Source:
        number = step_number(number)
        if number not in STEP_NUMBERS:
            raise Missing(f"step {number} is not in the timeline of {self.name!r}")
        return RunHandle(self._store, self.name, source_of=number), number

    def __getitem__(self, number: int) -> Step:
        return Step(StepHandle(*self._source(number)))

    def summary(self, number: int) -> Summary:
        """The `Run.summary()` of the run that gives the timeline this step."""
        return Summary(*self._source(number))

    def follow(self, start: int | None = None, timeout: float | None = None, *,
               until_idle: bool = False, skip_deleted: bool = False) -> Iterator[Step]:
        """Yields each step from `start` on as it enters the timeline, and ends when the newest run is closed.

        After a restart it goes back to the new run's first step. Raises Timeout if no step comes for
        `timeout` seconds. With `until_idle` it also ends when the newest run is idle. A deleted step is
        an error, as in `Run.follow`.
        """
        first = STEP_NUMBERS[0] if start is None else max(step_number(start), STEP_NUMBERS[0])
        watch = _Watch(self._store, self.name, first, skip_deleted)
        while True:
            with time_limit(timeout):
                for idle in looks(timeout, f"a step of {self.name!r}", watch.wait,
                                  self.state if until_idle else None):
                    # In this order, so that a step published just before the close is not missed.
                    runs = self._store.runs(self.name)
                    ended = watch.ended(runs) or idle
                    fresh = watch.fresh(runs, ended)
                    if fresh or ended:
                        break
            if not fresh:
                return
            for run, number in fresh:
                with time_limit(timeout):
                    step = watch.open(run, number)
                if step is not None:
                    yield step

    def __repr__(self) -> str:
        return f"<tidepool timeline of {self.name!r}>"
