"""Runs clang-tidy on sources, except those that it has passed before with the very same input.

Usage: tidy.py BUILD_FOLDER JOBS SOURCE...
"""

import hashlib
import json
import os
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
PASSED = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "tidepool/tidy"
# Debian 12's default, version 14, cannot parse the standard library's ranges.
TIDY, CLANG = "clang-tidy-16", "clang-16"


@cache
def digest_of(file: str) -> str:
    return hashlib.sha256(Path(file).read_bytes()).hexdigest()


@cache
def settings() -> str:
    return subprocess.check_output([TIDY, "--version"], text=True) + digest_of(str(ROOT / ".clang-tidy"))


def input_of(commands: list[list[str]]) -> str | None:
    """A digest of all that decides a source's verdict, which is the same in any checkout."""
    facts = [settings()]
    for words in commands:
        output = words.index("-o")
        options = words[1:output] + words[output + 2:]
        listed = subprocess.run([CLANG, *options, "-w", "-M", "-MT", "read"], capture_output=True, text=True)
        if listed.returncode != 0:
            return None
        files = shlex.split(listed.stdout.replace("\\\n", " "))[1:]
        facts += [*options, *files, *map(digest_of, files)]
    return hashlib.sha256("\0".join(facts).replace(str(ROOT), "").encode()).hexdigest() if commands else None


def passes(source: str, build: str, commands: list[list[str]]) -> bool:
    key = input_of(commands)
    if key and (PASSED / key).exists():
        return True
    done = subprocess.run([TIDY, "-p", build, "--quiet", source], capture_output=True, text=True)
    if done.returncode != 0:
        print(done.stdout + done.stderr, flush=True)
    elif key:
        (PASSED / key).touch()
    return done.returncode == 0


def main(build: str, jobs: str, *sources: str) -> int:
    commands: dict[Path, list[list[str]]] = {Path(source).resolve(): [] for source in sources}
    for entry in json.loads((Path(build) / "compile_commands.json").read_text()):
        commands.get(Path(entry["file"]).resolve(), []).append(shlex.split(entry["command"]))
    PASSED.mkdir(parents=True, exist_ok=True)
    longest_first = sorted(commands, key=lambda file: -file.stat().st_size)
    with ThreadPoolExecutor(int(jobs)) as pool:
        verdicts = list(pool.map(lambda file: passes(str(file), build, commands[file]), longest_first))
    return 0 if all(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
