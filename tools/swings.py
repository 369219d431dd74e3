#!/usr/bin/python3
"""Many ranks on one machine, while the pool swings between sizes with steps half built and helpers fail.

Each resize begins just before a burst. At the largest size, as many helpers as the pool bears are killed in
one burst, and as many are paused in the next. Every cell is verified.
Prints each step's stall and lag, and exits with 1 if a promise was broken,
or a resize or a fault added over 2 s to the stall of a steady step.
"""

import argparse
import collections
import os
import sys
import tempfile
import threading
from pathlib import Path

from harness.load import Report, running_generator, senders_cpu_s, summarize, verify
from harness.script import Script
from harness.service import Service, running_service

MOST_ADDED_STALL_S = 2
RANKS_SHARE = 0.4  # Of the cores.


class Peaks:
    """The most descriptors and memory that any helper, generator process or uplink was seen to have."""

    def __init__(self, tidepool: Path) -> None:
        self.tidepool = tidepool.resolve()
        self.descriptors = 0
        self.megabytes = {"helper": 0.0, "uplink": 0.0}
        self.stop = threading.Event()
        self.thread = threading.Thread(target=self.watch, daemon=True)

    def watch(self) -> None:
        while not self.stop.wait(5):
            for process in Path("/proc").glob("[0-9]*"):
                try:
                    if (process / "exe").readlink() == self.tidepool:
                        self.look_at(process)
                except (OSError, StopIteration):
                    continue  # It has exited.

    def look_at(self, process: Path) -> None:
        self.descriptors = max(self.descriptors, len(os.listdir(process / "fd")))
        for kind in self.megabytes.keys() & (process / "cmdline").read_text().split("\0")[1:2]:
            lines = (process / "status").read_text().splitlines()
            kilobytes = next(int(line.split()[1]) for line in lines if line.startswith("VmHWM"))
            self.megabytes[kind] = max(self.megabytes[kind], kilobytes / 1024)


def split_cores() -> tuple[list[str], list[str]]:
    """Command prefixes that keep the ranks and the pool on cores of their own, as on real machines.

    Otherwise Linux shares cores by session, and whichever side has fewer sessions starves.
    """
    cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
    ranks = round(len(cores) * RANKS_SHARE)
    return ["taskset", "-c", ",".join(cores[:ranks] or cores)], ["taskset", "-c", ",".join(cores[ranks:])]


def play(script: Script, sizes: list[int], pause_s: float) -> dict[int, str]:
    """Returns what happened in each step."""
    script.aim_by_first_burst()
    events = {}
    step = 1
    for size in sizes[1:]:
        events[step] = f"to {size} helpers in {script.resize(step - 0.02, size):.1f} s"
        step += 1
        if size == max(sizes):
            killed = script.kill(step).began - script.due(step)
            paused = script.pause(step + 1, pause_s).began - script.due(step + 1)
            events[step] = f"{script.victims} killed after {killed:.2f} s"
            events[step + 1] = f"{script.victims} paused after {paused:.2f} s"
            step += 2
    return events


def run(options: argparse.Namespace, service: Service, record: Path) -> tuple[Report, dict[int, str]]:
    workload = {
        "simulations": options.simulations,
        "ranks": options.ranks,
        "largest": options.largest or False,
        "block": options.block,
        "steps": len(options.sizes) + 4,
        "period": options.period,
        "view_delay": options.view_delay,
        # They keep each step half built until the next resize has begun.
        "stragglers": options.stragglers,
        "straggler_delay": options.period * 1.1,
    }
    with running_generator(service, record, workload, split_cores()[0]) as generator:
        script = Script(service, generator, options.period, options.failures)
        events = play(script, options.sizes, options.period / 3)
        steps = generator.figures()["steps"]
        attempts = generator.lines("attempt")
    doubts = collections.Counter(int(line[1]) for line in attempts if line[8] == "in_doubt")
    figures = {"steps": steps, "doubts": doubts, "pool_cpu_s": service.cpu_s()}
    return verify(service, record) | figures, events


def slow_steps(report: Report) -> list[int]:
    """Against the better of the first and last steps."""
    steady = (0, max(row["step"] for row in report["steps"]))
    worst = [max(row["stall_s"] for row in report["steps"] if row["step"] == step) for step in steady]
    limit = min(worst) + MOST_ADDED_STALL_S
    return sorted({row["step"] for row in report["steps"] if row["stall_s"] > limit})


def show(report: Report, events: dict[int, str], peaks: Peaks) -> None:
    for step in sorted({row["step"] for row in report["steps"]}):
        rows = [row for row in report["steps"] if row["step"] == step]
        stall = summarize([row["stall_s"] for row in rows])
        lag = summarize([row["lag_s"] for row in rows])
        figures = "stall median {median_s:.2f} s, max {max_s:.2f} s".format(**stall)
        figures += f"; lag {lag['max_s']:.2f} s; {report['doubts'][step]} in doubt"
        print(f"step {step}: {figures}; {events.get(step, 'steady')}")
    print("answers: {outcomes}; the slowest took {slowest_answer_s:.2f} s".format(**report))
    print(f"files a block: {report['files_per_block']:.4f}")
    print(f"ranks' CPU: {senders_cpu_s(report):.1f} s, of which {report['uplinks_cpu_s']:.1f} in uplinks")
    print(f"the pool's CPU: {report['pool_cpu_s']:.1f} s")
    largest = "; ".join(f"largest {kind}: {size:.0f} MB" for kind, size in peaks.megabytes.items())
    print(f"most descriptors: {peaks.descriptors}; {largest}")
    broken = {promise: found["count"] for promise, found in report["breaches"].items() if found["count"]}
    if slow := slow_steps(report):
        broken[f"steps that stalled over {MOST_ADDED_STALL_S} s longer than a steady one"] = slow
    print(f"broken: {broken}" if broken else "every promise was kept")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    build = Path(os.environ.get("TIDEPOOL_BUILD", Path(__file__).resolve().parents[1] / "build"))
    parser.add_argument("--tidepool", type=Path, default=build / "bin/tidepool")
    parser.add_argument("--sizes", type=int, nargs="+", default=[64, 256, 512, 64], help="two or more")
    parser.add_argument("--failures", type=int, default=1, help="that the pool bears, and gets, at once")
    parser.add_argument("--simulations", type=int, default=40, help="two or more")
    parser.add_argument("--ranks", type=int, default=2000, help="in each simulation, at least")
    parser.add_argument("--largest", type=int, help="ranks of the first one; the k-th has a k-th of them")
    parser.add_argument("--block", default="8x8x16")
    parser.add_argument("--period", type=float, default=30)
    parser.add_argument("--view-delay", type=float, default=30)
    parser.add_argument("--stragglers", type=int, default=1)
    parser.add_argument("--keep", type=Path, help="a new folder, to keep the pool and the record")
    options = parser.parse_args()
    peaks = Peaks(options.tidepool)
    peaks.thread.start()
    with tempfile.TemporaryDirectory(prefix="tidepool-swings-") as temporary:
        work = options.keep or Path(temporary)
        borne = ["--failures", str(options.failures)] if options.failures != 1 else []
        cores = split_cores()[1]
        with running_service(options.tidepool, work / "pool", options.sizes[0], cores, borne) as pool:
            report, events = run(options, pool, work / "record.tsv")
    show(report, events, peaks)
    return 0 if report["ok"] and not slow_steps(report) else 1


if __name__ == "__main__":
    sys.exit(main())
