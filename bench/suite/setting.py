"""What every scenario is given: the programs, the cores and a scratch folder."""

import contextlib
import dataclasses
import os
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path

from harness.service import RunFailed

ROOT = Path(__file__).resolve().parents[2]
BUILD = ROOT / os.environ.get("TIDEPOOL_BUILD", "build")
RANK_CORES = 16
SERVICE_CORES = 8

Figures = dict[str, float]


class Unavailable(Exception):
    """This machine lacks something that a scenario needs. The message says what."""


def pinned(cores: Sequence[int]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores))]


def output_of(*command: object, **environment: str) -> str:
    done = subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, text=True,
                          env=os.environ | environment)
    if done.returncode != 0:
        raise RunFailed(f"{' '.join(map(str, command))} exited with {done.returncode}")
    return done.stdout


@dataclasses.dataclass(frozen=True)
class Setting:
    tidepool: Path
    scratch: Path
    fields: Path | None
    service_cores: Sequence[int]
    rank_cores: Sequence[int]

    @classmethod
    def for_this_machine(cls, tidepool: Path, scratch: Path, fields: Path | None) -> "Setting":
        """8 cores for the service and 16 for ranks, or a third and two thirds of fewer."""
        cores = sorted(os.sched_getaffinity(0))
        service = max(1, min(SERVICE_CORES, len(cores) // 3))
        return cls(tidepool, scratch, fields, cores[:service], cores[service:][:RANK_CORES] or cores)

    def scaled(self, count: int) -> int:
        """A count of ranks, in proportion to the cores."""
        return max(1, count * len(self.service_cores) // SERVICE_CORES)

    @contextlib.contextmanager
    def folder(self) -> Iterator[Path]:
        with tempfile.TemporaryDirectory(prefix="tidepool-bench-", dir=self.scratch) as name:
            yield Path(name)
        os.sync()  # So that the next scenario does not pay for this one's deletions.
