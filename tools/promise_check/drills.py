"""The drills: each is a pool, the runs that are written to it, and the faults that they meet."""

from dataclasses import dataclass, field
from typing import Any

WINDOW = 4  # Steps.
USER = "nobody"  # An account that every machine has.


@dataclass(frozen=True)
class Field:
    blocks: int
    rows: int  # Of one block, whose shape is (rows, side, side).
    side: int
    dtype: str = "float32"
    options: dict[str, Any] = field(default_factory=lambda: {"abs_error": 1e-3})


@dataclass(frozen=True)
class Writer:
    calls: str = "send"  # "send" for one block at a time, "threads" for all at once, or "put".
    encode: str = "auto"
    uplink: str = "shared"
    lag_s: float = 0  # A straggler keeps steps open, so that faults meet blocks that are only on helpers.


@dataclass(frozen=True)
class Run:
    name: str
    period_s: float
    writers: tuple[Writer, ...]
    fields: dict[str, Field] = field(default_factory=dict)  # None in a run of whole steps.
    large_rows: int = 0  # In whole steps: one writer in turn puts an array of several parts.
    keep_if: str | None = None
    is_burst: bool = False  # Its ranks are behind a narrow link, so their stall is not judged.
    derived_from: str | None = None  # The field from which the pool derives `slope`.
    averaged: str | None = None  # The field that has a mean and a maximum over windows.
    has_quota: bool = False  # It is written with USER's token, whose quota falls and rises.

    def window_options(self, name: str) -> dict[str, Any]:
        return {"mean_over": WINDOW, "max_over": WINDOW} if name == self.averaged else {}

    @property
    def products(self) -> dict[str, int]:
        """The simulations that the pool computes from this one, and how many steps go into one of theirs."""
        derived = {f"{self.name}.derived": 1} if self.derived_from else {}
        return derived | ({f"{self.name}.over{WINDOW}": WINDOW} if self.averaged else {})


SMALL = Run("small", 0.4,
            (Writer(), Writer("put", "helper", lag_s=2), Writer("threads", "rank", "private")),
            {"a": Field(6, 4, 8),
             "b": Field(3, 2, 8, "int32", {}),
             "c": Field(3, 3, 8, "float64", {"rel_error": 1e-4})})
STRIPED = Run("striped", 1.5, (Writer("threads"), Writer("threads", lag_s=1.5)), {
    "a": Field(8, 24, 64),
    "b": Field(2, 8, 64, options={"pointwise_error": 1e-3}),
    "c": Field(2, 8, 64, options={"lossless": True}),
    "d": Field(2, 8, 64, options={"abs_error": 1e-3, "codec": "wave"}),
})
WHOLE = Run("whole", 0.6, (Writer(), Writer("put", lag_s=1.5), Writer(uplink="private")))
PARTS = Run("parts", 5, (Writer(), Writer(lag_s=2)), large_rows=250)
KEPT = Run("kept", 0.8, (Writer(), Writer("put")), keep_if="max(loud) > 0")
SIFTED = Run("sifted", 0.8, KEPT.writers, keep_if="max(echo) > 0", derived_from="rho", averaged="tag0")
SLOPED = Run("sloped", 1, STRIPED.writers, {"a": Field(8, 24, 64)}, derived_from="a", averaged="a")
METERED = Run("metered", 0.4, (Writer(), Writer("threads", uplink="private", lag_s=1)),
              {"a": Field(8, 4, 32)}, averaged="a", has_quota=True)
SEQUEL = Run("sequel", 1, (Writer(uplink="private"),), SMALL.fields)  # Written after a restore.
# Writer 0 never shrinks a block, so its field `plain` shows by how much those of `u` did.
BURST = Run("burst", 10, (Writer("threads", "rank"), Writer("threads"), Writer("threads", lag_s=1)),
            {"u": Field(24, 128, 128), "plain": Field(1, 128, 128)}, is_burst=True)


@dataclass(frozen=True)
class Drill:
    runs: tuple[Run, ...]
    shards: tuple[str, ...]  # "folder" or "minio". The first has the catalog.
    failures: int = 1
    overlapping: bool = False  # More faults at once than the pool bears: sends may wait, or end IN_DOUBT.
    helper_link: str | None = None  # Bursts then fill the helpers' links, and senders take part in repair.
    backup: bool = False
    reshards: bool = False  # Shards are added, and others retired and switched off.
    upgrades: bool = False  # Helpers are restarted from the next release, one at a time.

    @property
    def simulations(self) -> list[str]:
        return [name for run in self.runs for name in (run.name, *run.products)]

    @property
    def bounds_stalls(self) -> bool:
        return not self.overlapping and not self.helper_link


DRILLS = {
    "folder": Drill((SMALL, STRIPED, WHOLE, KEPT, BURST), ("folder",), backup=True),
    "minio-shards-two-failures": Drill((SMALL, STRIPED, WHOLE, PARTS), ("minio",) * 3, failures=2),
    "folder-shards-two-failures-overlapping": Drill((SMALL, STRIPED, WHOLE, PARTS, KEPT), ("folder",) * 3,
                                                    failures=2, overlapping=True, backup=True),
    "minio-overlapping": Drill((SMALL, WHOLE, KEPT, BURST), ("minio",), overlapping=True),
    "mixed-shards": Drill((SMALL, WHOLE, PARTS, BURST), ("folder", "minio", "folder", "minio")),
    "narrow-helpers": Drill((SMALL, BURST), ("folder",) * 2, helper_link="40mbit"),
    "operated": Drill((SMALL, SIFTED, SLOPED, METERED), ("folder",) * 2, reshards=True, upgrades=True),
    "operated-overlapping": Drill((WHOLE, SIFTED, SLOPED, METERED), ("folder",) * 3, overlapping=True,
                                  reshards=True, upgrades=True),
    "operated-minio-two-failures": Drill((SMALL, SIFTED, METERED), ("minio", "minio", "folder"), failures=2,
                                         reshards=True, upgrades=True),
}
