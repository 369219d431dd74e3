"""One run of a simulation."""

import contextlib
import functools
from collections.abc import Iterable, Iterator
from typing import Any

from .. import errors
from ._abandoning import time_limit
from ._indexing import step_number
from ._native import STEP_NUMBERS, Lookout, Missing, RunHandle, StepHandle
from ._series import Series, looks
from .field import FieldInfo
from .probe import Source
from .step import Step
from .summary import Summary, summaries


class Run(Series):
    """`run[number]` is a published step, and `run.fields` what the run declared.

    A run of whole steps declares only its `writers`: it has no `fields`, `first_step` or `step_stride`.
    """

    def __init__(self, handle: RunHandle):
        self._handle = handle
        declared = handle.declared
        self.name: str = declared["name"]
        self.run: str = declared["run"]
        self.writers: int | None = declared["writers"]
        self.first_step: int | None = declared["first_step"]
        self.step_stride: int | None = declared["step_stride"]
        self.attributes: dict[str, Any] = declared["attributes"]
        self.fields = {name: FieldInfo.from_json(field) for name, field in declared["fields"].items()}

    def steps(self) -> list[int]:
        return self._handle.steps()

    def _sources(self, steps: Iterable[int] | None) -> list[Source]:
        return [(self._handle, step_number(step)) for step in (self.steps() if steps is None else steps)]

    def closed(self) -> bool:
        """Whether the run has been closed, and so takes no more blocks."""
        return self._handle.ended()

    def state(self) -> str:
        """How the run stands.

        "open": a pool is serving it. "idle": its writers fell silent without finishing, or its pool stopped.
        "finished": a writer declared it finished. "closed": it was closed without that.
        """
        return self._handle.state()

    def __getitem__(self, number: int) -> Step:
        return Step(StepHandle(self._handle, step_number(number)))

    def summary(self, number: int) -> Summary:
        """What `analysis` gives for this step, also once the pool has dropped its values."""
        return Summary(self._handle, step_number(number))

    def summaries(self, field: str) -> dict[str, Any]:
        """A field's figures in every step that has it, dropped ones too.

        It has the arrays "step", "time", "kept", "count", "min", "max", "mean", "variance", "nan_count",
        "inf_count" and "features". "plugins" has a list of each plug-in's results.
        """
        return summaries(self._handle, field)

    def wait(self, step: int | None = None, timeout: float | None = None, *,
             skip_deleted: bool = False) -> Step:
        """Waits for the first published step whose number is at least `step`; by default, for a new one.

        Raises Closed if the run ends without one, and Timeout after `timeout` seconds. A deleted step
        before it is an error, as in `follow`.
        """
        with time_limit(timeout):
            if step is None:
                step = STEP_NUMBERS[0]
                with contextlib.suppress(Missing):
                    step = self._handle.last_published() + 1
            return self._wait(Lookout(self._handle.store), step, timeout, False, skip_deleted)

    def follow(self, start: int | None = None, timeout: float | None = None, *,
               until_idle: bool = False, skip_deleted: bool = False) -> Iterator[Step]:
        """Yields each step from `start` on as it is published, and ends when the run is finished or closed.

        With `until_idle` it also ends when the run is idle, as it becomes if its writers die. `state()` then
        tells which it was. Raises Timeout if no step comes for `timeout` seconds.

        Raises NotFound at a step that has expired or been deleted, unless `skip_deleted` is set or the run
        has dropped it by `drop_snapshots`. Without `start`, it begins at the oldest step that is left, unless
        the run has declared an expiry.
        """
        first = STEP_NUMBERS[0] if start is None else start
        lookout = Lookout(self._handle.store)
        while True:
            try:
                with time_limit(timeout):
                    step = self._wait(lookout, first, timeout, until_idle, skip_deleted)
            except errors.Closed:
                return
            yield step
            first = step.number + 1

    def _wait(self, lookout: Lookout, step: int, timeout: float | None, until_idle: bool,
              skip_deleted: bool) -> Step:
        first = min(max(step_number(step), STEP_NUMBERS[0]), STEP_NUMBERS[-1])
        due = looks(timeout, f"step {first} of {self.name!r}",
                    functools.partial(lookout.wait, self._handle, first), self.state if until_idle else None)
        while True:
            # In this order, so that a step published just before the run fell idle is not missed.
            idle = next(due)
            with contextlib.suppress(errors.Timeout):
                while True:
                    number = self._handle.poll(first, skip_deleted)
                    # The step was deleted between being seen and being opened. The next look judges that.
                    with contextlib.suppress(Missing):
                        return self[number]
            if idle:
                raise errors.Closed(f"run {self.run!r} of {self.name!r} is idle")

    def __repr__(self) -> str:
        declared = ", ".join(self.fields) or f"{self.writers} writers"
        return f"<tidepool simulation {self.name!r}, run {self.run!r}: {declared}>"
