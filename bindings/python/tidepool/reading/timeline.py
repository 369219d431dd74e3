"""One sequence of steps across the runs of a job that restarted from checkpoints."""

import time
from collections.abc import Iterator

from ._abandoning import time_limit
from ._indexing import step_number
from ._native import STEP_NUMBERS, Missing, RunHandle, StepHandle, StoreHandle
from ._series import Series, idle_check, polls
from .step import Step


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
        seen: set[tuple[int, str]] = set()
        is_idle = idle_check(self.state)
        while True:
            with time_limit(timeout):
                for seconds in polls(timeout, f"a step of {self.name!r}"):
                    # In this order, so that a step published just before the close is not missed.
                    ended = RunHandle(self._store, self.name, None).ended() or (until_idle and is_idle())
                    fresh = [source for source in self.sources().items()
                             if source not in seen and (start is None or source[0] >= start)]
                    if fresh or ended:
                        break
                    time.sleep(seconds)
            if not fresh:
                return
            seen.update(fresh)
            for number, run in fresh:
                try:
                    with time_limit(timeout):
                        step = Step(StepHandle(RunHandle(self._store, self.name, run), number))
                except Missing:  # Deleted since the listing.
                    continue
                yield step

    def __repr__(self) -> str:
        return f"<tidepool timeline of {self.name!r}>"
