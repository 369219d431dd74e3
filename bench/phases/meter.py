"""Records what one machine does, ten times a second, until SIGTERM. table.py reads the result.

Usage: meter.py FILE --role ranks|helpers|store --interface NAME --disk NAME [--part N]

It needs only Python's own library, so that it runs on bare machines. The first line of FILE describes the
machine, and each later one is a sample of counters that only rise. All are JSON.
"""

import argparse
import gzip
import json
import os
import signal
import threading
import time
from pathlib import Path

PERIOD_S = 0.1
TICK_S = 1 / os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
PROGRAMS = {"tidepool", "minio", "etcd"}


class ProgramClock:
    """The CPU seconds of the product's and the store's processes, which come and go."""

    def __init__(self) -> None:
        self.seconds: dict[tuple[str, str], float] = {}  # By process id and start time.

    def read(self) -> float:
        for pid in filter(str.isdigit, os.listdir("/proc")):
            try:
                head, _, tail = Path("/proc", pid, "stat").read_text().rpartition(")")
            except OSError:  # It has just ended.
                continue
            if head.partition("(")[2] in PROGRAMS:
                fields = tail.split()
                self.seconds[pid, fields[19]] = (int(fields[11]) + int(fields[12])) * TICK_S
        return sum(self.seconds.values())


def row_of(file: str, column: int, name: str) -> list[int]:
    """The numbers after `name`, in the row of a table under /proc that has it in that column."""
    for line in Path(file).read_text().splitlines():
        fields = line.replace(":", " ").split()
        if fields[column:column + 1] == [name]:
            return [int(field) for field in fields[column + 1:]]
    raise SystemExit(f"{file} has no {name}")


def sample(interface: str, disk: str, programs: ProgramClock) -> dict[str, float]:
    user, nice, system, idle, iowait, irq, softirq, steal = row_of("/proc/stat", 0, "cpu")[:8]
    link = row_of("/proc/net/dev", 0, interface)
    device = row_of("/proc/diskstats", 2, disk)
    counters = {
        "time": time.time(),
        "busy_s": (user + nice + system + irq + softirq) * TICK_S,
        "idle_s": (idle + iowait) * TICK_S,
        "withheld_s": steal * TICK_S,
        "program_s": programs.read(),
        "received": link[0],
        "sent": link[8],
        "written": device[6] * SECTOR_BYTES,
        "disk_s": device[9] / 1000,
    }
    return {name: round(value, 3) for name, value in counters.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("file", type=Path)
    parser.add_argument("--role", required=True, choices=["ranks", "helpers", "store"])
    parser.add_argument("--interface", required=True, help="as /proc/net/dev names it")
    parser.add_argument("--disk", required=True, help="as /proc/diskstats names it")
    parser.add_argument("--part", type=int, help="the part of `tidepool generate` that runs here")
    options = parser.parse_args()

    stopped = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stopped.set())
    programs = ProgramClock()
    with gzip.open(options.file, "wt") as file:
        print(json.dumps({"role": options.role, "part": options.part}), file=file)
        while not stopped.wait(PERIOD_S - time.time() % PERIOD_S):
            print(json.dumps(sample(options.interface, options.disk, programs)), file=file)


if __name__ == "__main__":
    main()
