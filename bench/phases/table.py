"""Prints, as Markdown, where the time of each aligned burst went.

Usage: table.py --records RECORD.gz... --meters METER.gz...

The records are those of every part of `tidepool generate`, and the meters' files those of every machine.
"""

import argparse
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from readings import Machine, Step, read_steps

SLICE_S = 0.2  # Two samples of a meter.
# A machine waits in a slice of time if its cores, its disk and its link are all used less than this.
WAITING_BELOW = 0.25
# A machine that moved less than this share of the largest amount took no part: it had no helper, say.
ABSENT_BELOW = 0.05


@dataclass
class Phase:
    name: str
    start: float
    counter: str  # Its work, in bytes.
    ends: dict[Machine, float]

    def ended(self, percent: int) -> float:
        return float(np.percentile(list(self.ends.values()), percent))


def phases_of(step: Step, machines: list[Machine]) -> list[Phase]:
    def by_bytes(name: str, start: float, end: float, role: str, counter: str) -> Phase:
        window = step.due, end
        amounts = {each: each.gain(counter, *window) for each in machines if each.role == role}
        least = ABSENT_BELOW * max(amounts.values())
        return Phase(name, start, counter,
                     {each: each.end_of(counter, *window) for each in amounts if amounts[each] > least})

    sending = Phase("Ranks send", step.due, "sent",
                    {each: step.saved[each.part] for each in machines if each.part is not None})
    visible = max(*step.visible, *step.saved.values())
    return [sending,
            by_bytes("Helpers take in", step.due, sending.ended(90), "helpers", "received"),
            by_bytes("Helpers write back", sending.ended(50), visible, "helpers", "sent"),
            by_bytes("Shards take in", sending.ended(50), visible, "store", "received")]


def spread(values: Iterable[float], origin: float) -> list[str]:
    half, most, last = np.percentile(list(values), [50, 90, 100]) - origin
    return [f"{value:.1f}" for value in (half, most, last, last - most)]


def waiting_share(machine: Machine, start: float, end: float, link_rate: float) -> float:
    times = np.linspace(start, end, 2 + int((end - start) / SLICE_S))
    idle = machine.gains("idle_s", times) / machine.gains("core_s", times)
    disk = machine.gains("disk_s", times) / np.diff(times)
    link = machine.gains("moved", times) / np.diff(times) / link_rate
    return float(np.mean(np.max([1 - idle, disk, link], axis=0) < WAITING_BELOW))


def use_of(phase: Phase, link_rate: float) -> list[str]:
    """What its machines did until nine in ten had finished."""
    start, end = phase.start, max(phase.ended(90), phase.start + SLICE_S)

    def mean(counter: str) -> float:
        return float(np.mean([each.gain(counter, start, end) for each in phase.ends]))

    cores = [mean("program_s"), mean("busy_s") - mean("program_s"), mean("withheld_s"), mean("idle_s")]
    waiting = np.mean([waiting_share(each, start, end, link_rate) for each in phase.ends])
    return [*(f"{100 * each / mean('core_s'):.0f}" for each in cores),
            f"{100 * mean('moved') / (end - start) / link_rate:.0f}",
            f"{100 * mean('disk_s') / (end - start):.0f}", f"{100 * waiting:.0f}"]


def last_against_median(phase: Phase, due: float) -> list[str]:
    """The last machine's work, cost and lost CPU time, each beside the median machine's."""
    def figures(machine: Machine) -> list[float]:
        def gain(counter: str) -> float:
            return machine.gain(counter, due, phase.ends[machine])
        return [gain(phase.counter) / 1e9, gain("busy_s") / gain("moved") * 1e9,
                100 * gain("withheld_s") / (gain("busy_s") + gain("withheld_s"))]

    last = figures(max(phase.ends, key=phase.ends.__getitem__))
    medians = np.median([figures(each) for each in phase.ends], axis=0)
    return [f"{own:.{digits}f} ({median:.{digits}f})"
            for own, median, digits in zip(last, medians, (2, 1, 0))]


def print_table(title: str, head: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print(f"\n### {title}\n")
    for row in (head, ["---"] * len(head), *rows):
        print("|", " | ".join(map(str, row)), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--records", type=Path, nargs="+", required=True)
    parser.add_argument("--meters", type=Path, nargs="+", required=True)
    parser.add_argument("--link-gb-s", type=float, required=True, help="a link's rate, both ways together")
    options = parser.parse_args()
    steps = list(enumerate(read_steps(options.records)))
    machines = [Machine(path) for path in options.meters]
    phases = [(index, step, phase) for index, step in steps for phase in phases_of(step, machines)]

    ends = [(index, [phase.name, len(phase.ends), *spread(phase.ends.values(), step.due)])
            for index, step, phase in phases]
    ends += [(index, ["Steps are visible", len(step.visible), *spread(step.visible, step.due)])
             for index, step in steps if step.visible]
    print_table("Seconds after the step was due", ["Step", "Phase", "Of", "Half", "90%", "Last", "Long tail"],
                [(index, *row) for index, row in sorted(ends, key=lambda end: end[0])])
    print_table("Until 90% had finished, in percent",
                ["Step", "Phase", "Cores: program", "Cores: other", "Cores: withheld", "Cores: idle", "Link",
                 "Disk", "Only waiting"],
                [(index, phase.name, *use_of(phase, options.link_gb_s * 1e9)) for index, _, phase in phases])
    print_table("The last machine (and the median one)",
                ["Step", "Phase", "GB", "CPU-s for a GB moved", "CPU withheld, %"],
                [(index, phase.name, *last_against_median(phase, step.due)) for index, step, phase in phases])
    print_table("Requests, in seconds",
                ["Step", "Answer: median", "99%", "Slowest", "Due to saved: median", "99%", "Slowest"],
                [(index, *(f"{each:.2f}" for times in (step.answers_s, step.waits_s)
                           for each in np.percentile(times, [50, 99, 100]))) for index, step in steps])
    print_table("The commonest refusals", ["Step", "Count", "Answer"],
                [(index, count, answer) for index, step in steps
                 for answer, count in step.refusals.most_common(4)])


if __name__ == "__main__":
    main()
