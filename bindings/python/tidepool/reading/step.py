"""One published step."""

from collections.abc import Iterator, Mapping
from typing import Any

from ._native import Missing, StepHandle
from .field import FieldArray


class Step(Mapping[str, FieldArray]):
    """The fields that are due in a step and the static ones, by name. It never changes.

    `cycle` and `time` are the solver's labels, or None. `analysis` has a dict for each field.
    """

    def __init__(self, handle: StepHandle):
        described = handle.describe()
        self._declared = handle.run.declared["fields"]
        self._fields = {name: FieldArray(handle, name, field) for name, field in described["fields"].items()}
        self.name: str = described["name"]
        self.run: str = described["run"]
        self.number: int = described["step"]
        self.cycle: int | None = described["cycle"]
        self.time: float | None = None if described["time"] is None else float(described["time"])
        self.published: float = described["published_unix_ms"] / 1000  # As time.time() counts.
        self.analysis: dict[str, dict[str, Any]] = {name: f.analysis for name, f in self._fields.items()}

    def __getitem__(self, name: str) -> FieldArray:
        if name in self._fields:
            return self._fields[name]
        if name in self._declared:
            raise Missing(f"field {name!r} is not in step {self.number}: "
                          f"it is in one step out of every {self._declared[name]['every']}")
        raise Missing(f"{self.name!r} has no field {name!r}: it has {', '.join(map(repr, self._declared))}")

    def __iter__(self) -> Iterator[str]:
        return iter(self._fields)

    def __len__(self) -> int:
        return len(self._fields)

    def __bool__(self) -> bool:
        return True

    def __repr__(self) -> str:
        return f"<tidepool step {self.number} of {self.name!r}, run {self.run!r}: {', '.join(self)}>"
