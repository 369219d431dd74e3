"""What the pool has found out about a step, which stays when it drops the step's values."""

from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np

from ._native import Missing, RunHandle, StepHandle
from .field import FieldArray
from .step import Step

_COUNTS = ("step", "count", "nan_count", "inf_count")


class Summary(Mapping[str, dict[str, Any]]):
    """Each field's analysis, as `step.analysis` gives it. `kept` says whether the step's values were there.

    `cycle` and `time` are the solver's labels, or None.
    """

    def __init__(self, run: RunHandle, number: int):
        self._run = run
        handle = StepHandle(run, number, or_summary=True)
        self._step = Step(handle)
        self.number, self.cycle, self.time = self._step.number, self._step.cycle, self._step.time
        self.kept: bool = handle.outline["kept"]

    def _field(self, name: str, level: int | None) -> FieldArray:
        return self._step[name] if level is None else self._step[name].level(level)

    def analysis(self, field: str, level: int | None = None) -> dict[str, Any]:
        """On the field's coarsest level by default."""
        return self._field(field, level).analysis

    def attachments(self, field: str, level: int | None = None) -> dict[str, bytes]:
        """Its pictures, by their names."""
        try:
            return dict(self._field(field, level).attachments)
        except Missing:  # The step may have been dropped just now.
            return dict(Summary(self._run, self.number)._field(field, level).attachments)

    def __getitem__(self, name: str) -> dict[str, Any]:
        return self.analysis(name)

    def __iter__(self) -> Iterator[str]:
        return iter(self._step)

    def __len__(self) -> int:
        return len(self._step)

    def __repr__(self) -> str:
        return f"<tidepool summary of step {self.number} of {self._step.name!r}: {', '.join(self)}>"


def summaries(run: RunHandle, field: str) -> dict[str, Any]:
    lists = run.summaries(field)
    others = {"kept": np.array(lists.pop("kept"), bool), "plugins": lists.pop("plugins")}
    return {name: np.array(values, np.int64) if name in _COUNTS else np.array(list(map(float, values)))
            for name, values in lists.items()} | others
