"""One published step."""

from collections.abc import Iterator, Mapping
from typing import Any

from ._native import Missing, StepHandle
from .field import FieldArray


class _Analyses(Mapping[str, dict[str, Any]]):
    """Reads each field's analysis when it is asked for."""

    def __init__(self, fields: Mapping[str, FieldArray]):
        self._fields = fields

    def __getitem__(self, name: str) -> dict[str, Any]:
        return self._fields[name].analysis

    def __iter__(self) -> Iterator[str]:
        return iter(self._fields)

    def __len__(self) -> int:
        return len(self._fields)

    def __repr__(self) -> str:
        return f"<analyses of {', '.join(self)}>"


class Step(Mapping[str, FieldArray]):
    """The fields that are in a step and the static ones, by name. It never changes.

    `cycle` and `time` are the solver's labels, or None.
    """

    def __init__(self, handle: StepHandle):
        described = handle.outline
        self._handle = handle
        self._declared = handle.run.declared["fields"]
        self._fields: dict[str, FieldArray | None] = dict.fromkeys(described["fields"])
        self.name: str = described["name"]
        self.run: str = described["run"]
        self.number: int = described["step"]
        self.cycle: int | None = described["cycle"]
        self.time: float | None = None if described["time"] is None else float(described["time"])
        self.published: float = described["published_unix_ms"] / 1000  # As time.time() counts.

    @property
    def analysis(self) -> Mapping[str, dict[str, Any]]:
        """A dict for each field."""
        return dict(_Analyses(self)) if self._declared else _Analyses(self)

    @property
    def attributes(self) -> dict[str, Any]:
        """The run's, as this step and earlier ones have left them."""
        found: dict[str, Any] = self._handle.attributes[""]
        return found

    def __contains__(self, name: object) -> bool:
        return name in self._fields

    def __getitem__(self, name: str) -> FieldArray:
        if name in self._fields:
            field = self._fields[name] = self._fields[name] or FieldArray(self._handle, name)
            return field
        if not self._declared:
            raise Missing(f"step {self.number} of {self.name!r} has no field {name!r}: "
                          f"it has {', '.join(map(repr, self)) or 'none'}")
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
