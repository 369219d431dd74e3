"""What a run and a timeline share."""

import abc
import math
import time
from collections.abc import Callable, Iterable, Iterator
from typing import Any, TypeVar

from numpy.typing import NDArray

from .. import errors
from .probe import Probe, Source, probe, statistics
from .step import Step

SLICE_SECONDS = 0.25  # Waits are short, so that signals such as Ctrl-C get through.
IDLE_LOOK_SECONDS = 1.0, 15.0  # The least and the most between looks at a run's state.
MOST_ATTEMPTS = 20  # Steps may expire faster than they can be read.

T = TypeVar("T")


def looks(timeout: float | None, what: str, wait: Callable[[float], bool],
          state: Callable[[], str] | None = None) -> Iterator[bool]:
    """Yields whenever a reader is to look: at once, when `wait` gives True, and when the time is up.

    It then raises Timeout. It yields True if `state` has just said that the run is idle.
    """
    began = time.monotonic()
    deadline = began + (math.inf if timeout is None else timeout)
    least, most = IDLE_LOOK_SECONDS
    state_due = began + least
    yield False
    while (now := time.monotonic()) < deadline:
        if state and now >= state_due:
            state_due = now + min(max((now - began) / 2, least), most)
            if state() == "idle":
                yield True
        elif wait(min(deadline - now, SLICE_SECONDS)) or time.monotonic() >= deadline:
            yield False
    raise errors.Timeout(f"waited {timeout} s for {what}")


class Series(abc.ABC):
    """Published steps by number. Every call reads the store afresh. Iterating gives the numbers."""

    @abc.abstractmethod
    def steps(self) -> list[int]:
        """The numbers of the published steps, in order."""

    @abc.abstractmethod
    def __getitem__(self, number: int) -> Step:
        """KeyError unless the step with this number is published."""

    @abc.abstractmethod
    def _sources(self, steps: Iterable[int] | None) -> list[Source]:
        """Of these steps, or else of all."""

    def _read(self, steps: Iterable[int] | None, read: Callable[[list[Source]], T]) -> T:
        """Begins again if a step that the caller did not name has been deleted meanwhile."""
        sources = self._sources(steps)
        for _ in range(MOST_ATTEMPTS - 1 if steps is None else 0):
            try:
                return read(sources)
            except KeyError:
                listed, sources = {number for _, number in sources}, self._sources(None)
                if listed <= {number for _, number in sources}:
                    raise
        return read(sources)

    def series(self, field: str, index: Any = Ellipsis, *, steps: Iterable[int] | None = None,
               level: int | None = None) -> Probe:
        """`self[step][field][index]` in each step that has the field, or each of `steps` that does.

        It reads many steps at once. IndexError if the index means other cells in a step of another shape.
        """
        return self._read(steps, lambda sources: probe(sources, field, index, level))

    def statistics(self, field: str, *, steps: Iterable[int] | None = None,
                   level: int | None = None) -> dict[str, NDArray[Any]]:
        """The arrays "step", "time", "count", "min", "max", "mean" and "variance", over the same steps."""
        return self._read(steps, lambda sources: statistics(sources, field, level))

    def latest(self) -> Step:
        """The published step with the highest number. LookupError if there is none."""
        steps = self.steps()
        if not steps:
            raise errors.NotFound(f"{self!r} has no published step")
        return self[steps[-1]]

    def __iter__(self) -> Iterator[int]:
        return iter(self.steps())

    def __reversed__(self) -> Iterator[int]:
        return reversed(self.steps())

    def __contains__(self, number: object) -> bool:
        return number in self.steps()

    def __len__(self) -> int:
        return len(self.steps())

    def __bool__(self) -> bool:
        return True
