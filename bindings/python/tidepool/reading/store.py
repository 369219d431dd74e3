"""A store of results."""

import os
import time
from collections.abc import Iterator, Mapping

from ._abandoning import time_limit
from ._native import Missing, RunHandle, StoreHandle
from ._series import polls
from .run import Run
from .timeline import Timeline


class Results(Mapping[str, Run]):
    """The newest run of each simulation, by name. Every call reads the store afresh."""

    def __init__(self, location: str | os.PathLike[str]):
        self._store = StoreHandle(os.path.expanduser(location))
        self.location = self._store.location

    def __getitem__(self, name: str) -> Run:
        if not isinstance(name, str):
            raise Missing(f"the store has no simulation {name!r}")
        return Run(RunHandle(self._store, name, None))

    def run(self, name: str, run: str | int) -> Run:
        """A particular run. KeyError if it is unknown."""
        return Run(RunHandle(self._store, name, str(run)))

    def runs(self, name: str) -> list[Run]:
        """A simulation's runs, oldest first."""
        return [self.run(name, run) for run in self._store.runs(name)]

    def timeline(self, name: str) -> Timeline:
        """One sequence of steps across a simulation's runs."""
        return Timeline(self._store, name)

    def wait(self, name: str, timeout: float | None = None) -> Run:
        """`self[name]`, once the simulation has been declared. Raises Timeout after `timeout` seconds."""
        waits = polls(timeout, f"simulation {name!r}")
        with time_limit(timeout):
            while name not in self:
                time.sleep(next(waits))
            return self[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self._store.simulations())

    def __len__(self) -> int:
        return len(self._store.simulations())

    def __repr__(self) -> str:
        return f"<tidepool results at {self.location!r}>"


def results(location: str | os.PathLike[str]) -> Results:
    """Opens a store's folder, "s3://BUCKET/PREFIX?endpoint=URL", a pool's folder or a pool file."""
    return Results(location)
