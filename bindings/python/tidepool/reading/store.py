"""A store of results."""

import functools
import math
import os
import sys
import time
from collections.abc import Iterator, Mapping

from .. import errors
from ._abandoning import time_limit
from ._native import Lookout, Missing, RunHandle, StoreHandle
from ._series import looks
from .run import Run
from .timeline import Timeline

FIRST_WAIT_SECONDS = 5.0  # For so long the library may pass over a run that has ended.
REMARK_SECONDS = 60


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

    def wait(self, name: str, timeout: float | None = None, *, run: str | int | None = None,
             any_job: bool = False) -> Run:
        """Waits for the run of the job that this process is part of, as under `tidepool run`.

        Outside any job, or with `any_job`, that is `self[name]`, once there is one. With `run` it is that
        run. Raises Timeout after `timeout` seconds.
        """
        due = looks(timeout, f"simulation {name!r}",
                    functools.partial(Lookout(self._store, name).wait, None, 0))
        next(due)
        remark_at = time.monotonic() + REMARK_SECONDS
        seconds = FIRST_WAIT_SECONDS if timeout is None else min(max(timeout, 0), FIRST_WAIT_SECONDS)
        with time_limit(timeout):
            while True:
                try:
                    return Run(RunHandle(self._store, name, None if run is None else str(run),
                                         of_job=run is None and not any_job, seconds=seconds))
                except (Missing, errors.Timeout) as error:
                    cause, seconds = error, 0
                if time.monotonic() >= remark_at:
                    remark_at = math.inf
                    print(f"tidepool: still waiting: {cause}", file=sys.stderr)
                try:
                    next(due)
                except errors.Timeout as error:
                    raise errors.Timeout(f"{error}: {cause}") from None

    def __iter__(self) -> Iterator[str]:
        return iter(self._store.simulations())

    def __len__(self) -> int:
        return len(self._store.simulations())

    def __repr__(self) -> str:
        return f"<tidepool results at {self.location!r}>"


def results(location: str | os.PathLike[str]) -> Results:
    """Opens a store's folder, "s3://BUCKET/PREFIX?endpoint=URL", a pool's folder or a pool file."""
    return Results(location)
