"""The records of `tidepool generate` and the files of meter.py, read into numbers."""

import gzip
import json
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

# The rest of a machine's bytes are heartbeats and stragglers, which would put every end at the window's.
SHARE_THAT_ENDS = 0.98


@dataclass
class Step:
    """One aligned burst. Times are Unix seconds."""

    due: float = float("inf")
    saved: dict[int, float] = field(default_factory=lambda: defaultdict(float))  # The last, by part.
    visible: list[float] = field(default_factory=list)  # One for each simulation.
    answers_s: list[float] = field(default_factory=list)  # One for each attempt.
    waits_s: list[float] = field(default_factory=list)  # From due to saved, one for each block.
    refusals: Counter[str] = field(default_factory=Counter)  # By outcome and reason.


def read_steps(records: list[Path]) -> list[Step]:
    """The records are compressed with gzip."""
    steps: dict[int, Step] = defaultdict(Step)
    for record in records:
        with gzip.open(record, "rt") as file:
            part = int(file.readline().split("\t")[3])
            for row in (line.rstrip("\n").split("\t") for line in file):
                if row[0] == "visible":
                    steps[int(row[2])].visible.append(int(row[3]) / 1e6)
                elif row[0] == "attempt":
                    step = steps[int(row[2])]
                    due, start, end = (int(time) / 1e6 for time in row[6:9])
                    step.due = min(step.due, due)
                    step.answers_s.append(end - start)
                    if row[9] == "saved":
                        step.saved[part] = max(step.saved[part], end)
                        step.waits_s.append(end - due)
                    else:
                        reason = row[11].rpartition(": ")[2]  # Without the helper's address.
                        step.refusals[f"{row[9]}: {reason}"] += 1
    return [steps[index] for index in sorted(steps)]


class Machine:
    def __init__(self, path: Path) -> None:
        with gzip.open(path, "rt") as file:
            head, *samples = map(json.loads, file)
        self.role: str = head["role"]
        self.part: int | None = head["part"]
        self.counters = {name: np.array([sample[name] for sample in samples]) for name in samples[0]}
        self.counters["moved"] = self.counters["received"] + self.counters["sent"]
        self.counters["core_s"] = np.sum([self.counters[name] for name in ("busy_s", "idle_s", "withheld_s")],
                                         axis=0)

    def gains(self, counter: str, times: np.ndarray) -> np.ndarray:
        """How much the counter rose from each of the times to the next."""
        return np.diff(np.interp(times, self.counters["time"], self.counters[counter]))

    def gain(self, counter: str, start: float, end: float) -> float:
        return float(self.gains(counter, np.array([start, end]))[0])

    def end_of(self, counter: str, start: float, end: float) -> float:
        """When the counter had risen by nearly all that it did between the two times."""
        times = np.linspace(start, end, 1000)
        risen = np.cumsum(self.gains(counter, times))
        return float(times[1 + np.searchsorted(risen, SHARE_THAT_ENDS * risen[-1])])
