"""Plants bugs in copies of the protocol's sources, one at a time, and requires the simulation to catch each.

Usage: planted_bugs.py BUILD_FOLDER [NAME...]. Only the changed file is compiled, with those that the build
joins to it, and linked ahead of the libraries that hold the sound one.
"""

import json
import os
import re
import shlex
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
SOURCES = HERE.parents[1] / "src"
MOST_SEEDS = 20_000
FIRST_SEEDS = 1000  # Most bugs show in these. The few others may then have the machine.


@dataclass
class Bug:
    name: str
    file: str
    sound: str
    broken: str
    plot: str | None = None

    def planted(self) -> str:
        text = (SOURCES / self.file).read_text()
        found = text.count(self.sound)
        if found != 1:
            sys.exit(
                f"{self.name}: src/{self.file} has this text {found} times, not once: {self.sound!r}\n"
                f"Update {HERE / 'planted_bugs.toml'} to match the code."
            )
        return text.replace(self.sound, self.broken)


class Builder:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        entries = json.loads((folder / "compile_commands.json").read_text())
        joined = (entry for entry in entries if entry["file"].endswith(".cxx"))
        self.compile = {Path(entry["file"]): shlex.split(entry["command"]) for entry in joined}
        commands = subprocess.check_output(["ninja", "-t", "commands", "simulate"], cwd=folder, text=True)
        self.link = [word for word in shlex.split(commands.splitlines()[-1]) if word not in (":", "&&")]

    def build(self, bug: Bug, scratch: Path) -> Path:
        source, compiled, program = (scratch / (bug.name + suffix) for suffix in (".cpp", ".o", ""))
        source.write_text(bug.planted())
        unit = next(unit for unit in self.compile if f'"{SOURCES / bug.file}"' in unit.read_text())
        joined = source.with_suffix(".cxx")
        joined.write_text(unit.read_text().replace(str(SOURCES / bug.file), str(source)))
        flags = self.compile[unit]
        self.run([*flags[: flags.index("-o")], "-O1", "-w", "-o", str(compiled), "-c", str(joined)])
        link = [self.link[0], str(compiled), *self.link[1:]]
        link[link.index("-o") + 1] = str(program)
        self.run(link)
        return program

    def run(self, command: list[str]) -> None:
        subprocess.run(command, cwd=self.folder, check=True)


def first_failure(program: Path, bug: Bug, first: int, seeds: int, jobs: int = 1) -> re.Match[str] | None:
    options = ["--first", str(first), "--seeds", str(seeds), "--jobs", str(jobs), "--most-failures", "1"]
    options += bug.plot.split() if bug.plot else []
    output = subprocess.run([str(program), *options], capture_output=True, text=True, errors="replace").stdout
    return re.search(r"^seed (\d+) FAILED (\w+)", output, re.MULTILINE)


def is_caught(bug: Bug, builder: Builder, scratch: Path, jobs: int) -> bool:
    try:
        program = builder.build(bug, scratch)
    except subprocess.CalledProcessError:  # The others must still get their verdicts.
        print(f"{bug.name:48}DOES NOT BUILD", flush=True)
        return False
    failure = (first_failure(program, bug, 1, FIRST_SEEDS)
               or first_failure(program, bug, FIRST_SEEDS + 1, MOST_SEEDS - FIRST_SEEDS, jobs))
    if failure is None:
        verdict = f"SURVIVED {MOST_SEEDS} seeds"
    elif first_failure(builder.folder / "bin/simulate", bug, int(failure[1]), 1):
        verdict = f"NOT TESTED: seed {failure[1]} fails without it too"
    else:
        verdict = f"caught by seed {failure[1]}: {failure[2]}"
    print(f"{bug.name:48}{verdict}", flush=True)
    return verdict.startswith("caught")


def main(folder: str, *names: str) -> int:
    listed = tomllib.loads((HERE / "planted_bugs.toml").read_text())
    bugs = [Bug(name, **listed[name]) for name in names or listed]
    for bug in bugs:
        bug.planted()
    builder = Builder(Path(folder).resolve())
    jobs = int(os.environ.get("TIDEPOOL_JOBS", len(os.sched_getaffinity(0))))
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(jobs) as pool:
        caught = list(pool.map(lambda bug: is_caught(bug, builder, Path(scratch), jobs), bugs))
    print(f"{sum(caught)} of {len(bugs)} planted bugs were caught")
    return 0 if all(caught) else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
