"""Runs `tidepool generate` beside a script, and `tidepool verify` after it."""

import contextlib
import json
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import IO, Any

from harness.service import RunFailed, Service

Report = dict[str, Any]


def as_arguments(options: Mapping[str, object]) -> list[str]:
    """{"max_stall": 2, "cold": True} gives --max-stall=2 --cold."""
    flags = {"--" + name.replace("_", "-"): value for name, value in options.items() if value is not False}
    return [flag if value is True else f"{flag}={value}" for flag, value in flags.items()]


class Generator:
    """Make it with running_generator()."""

    def __init__(self, process: subprocess.Popen[bytes], output: IO[bytes], record: Path) -> None:
        self.process = process
        self.output = output
        self.record = record

    def lines(self, kind: str) -> list[list[str]]:
        """The columns of the record's lines of one kind so far, without the first."""
        text = self.record.read_text() if self.record.exists() else ""
        return [line.split("\t")[1:] for line in text.split("\n")[:-1] if line.startswith(kind + "\t")]

    def start_time(self) -> float:
        """Waits until the ranks are ready, and returns the Unix time of the first burst."""
        while not (lines := self.lines("start")):
            if self.process.poll() is not None:
                raise RunFailed("`tidepool generate` did not start")
            time.sleep(0.02)
        return int(lines[0][0]) / 1e6

    def stall_so_far(self, step: int) -> float:
        """The longest wait in the record for a block of this step."""
        waits = (int(line[7]) - int(line[5]) for line in self.lines("attempt") if int(line[1]) == step)
        return max(waits, default=0) / 1e6

    def figures(self) -> Report:
        """Waits for the end."""
        if self.process.wait() != 0:
            raise RunFailed(f"`tidepool generate` exited with {self.process.returncode}")
        self.output.seek(0)
        return json.load(self.output)


@contextlib.contextmanager
def running_generator(
    service: Service, record: Path, options: Mapping[str, object], prefix: Sequence[str] = ()
) -> Iterator[Generator]:
    """Starts a generator. Its progress goes to stderr."""
    record.unlink(missing_ok=True)
    arguments = as_arguments({**options, "record": record, "json": True})
    command = [*prefix, str(service.tidepool), "generate", str(service.folder), *arguments]
    with tempfile.TemporaryFile() as output:
        process = subprocess.Popen(command, stdout=output)
        service.bystanders.add(process.pid)
        try:
            yield Generator(process, output, record)
        finally:
            process.kill()
            process.wait()
            service.bystanders.remove(process.pid)


def verify(service: Service, record: Path, **options: object) -> Report:
    """The output of `verify --json`. Its "ok" is false if a promise was broken."""
    arguments = as_arguments({**options, "record": record, "json": True})
    done = subprocess.run([service.tidepool, "verify", service.folder, *arguments], stdout=subprocess.PIPE)
    if not done.stdout:
        raise RunFailed(f"`tidepool verify` exited with {done.returncode}")
    return json.loads(done.stdout)


def senders_cpu_s(report: Report) -> float:
    """Of the ranks and their uplinks. An earlier commit that is timed for comparison may have none."""
    return float(report["ranks_cpu_s"] + report.get("uplinks_cpu_s", 0))


def summarize(seconds: Sequence[float]) -> Report:
    """Some times, in the form of a report's "stall"."""
    return {
        "count": len(seconds),
        "median_s": statistics.median(seconds),
        "mean_s": statistics.mean(seconds),
        "max_s": max(seconds),
        "over_2_s": sum(value > 2 for value in seconds),
    }
