"""Prints a pattern for `ctest -R`: the simulation's tests that these sweeps do not repeat.

Usage: unswept.py BUILD_FOLDER SWEEP..., where a sweep is the options of `simulate`, as one argument.
A sweep repeats a test that runs `simulate` itself, with the same options and no more seeds.
"""

import json
import re
import subprocess
import sys
from collections.abc import Sequence


def seeds_and_rest(options: str) -> tuple[int, list[str]]:
    """Without the options that change no seed's outcome."""
    seeds = re.search(r"--seeds (\d+)", options)
    return int(seeds[1]) if seeds else 1, re.sub(r"--(seeds|jobs) \d+|--coverage", "", options).split()


def is_repeated(command: Sequence[str], sweeps: Sequence[str]) -> bool:
    seeds, rest = seeds_and_rest(" ".join(command[1:]))
    return command[0].endswith("/simulate") and any(
        rest == swept_rest and seeds <= swept for swept, swept_rest in map(seeds_and_rest, sweeps))


def main(build: str, *sweeps: str) -> None:
    listed = subprocess.check_output(["ctest", "--show-only=json-v1", "-R", r"^simulation\."], cwd=build)
    left = [test["name"] for test in json.loads(listed)["tests"] if not is_repeated(test["command"], sweeps)]
    print(f"^({'|'.join(map(re.escape, left))})$")


if __name__ == "__main__":
    main(*sys.argv[1:])
