"""The pages of open bugs and of limits name, once each, the tests that are expected to fail."""

import os
import re
import sys

from support.build import ROOT, run_program

PAGES = (ROOT / "docs/bugs.md").read_text() + (ROOT / "docs/limits.md").read_text()
TESTS = ROOT / "tests"


def named(pattern: str) -> list[str]:
    return sorted(re.findall(f"`({pattern})`", PAGES))


def test_the_pages_name_the_expected_failures_in_python() -> None:
    collected = run_program(sys.executable, "-m", "pytest", "--collect-only", "-qq", "-m", "",
                            "-p", "docs.expected_failures", "-p", "no:cacheprovider",
                            cwd=ROOT, env={**os.environ, "PYTHONPATH": str(TESTS)}).stdout
    marked = set(re.findall(r"^expected to fail: (\w+)", collected, re.MULTILINE))
    assert named(r"test_\w+") == sorted(marked)


def test_the_pages_name_the_expected_failures_in_cpp() -> None:
    marked = {f"{suite}.{name}"
              for file in TESTS.rglob("*.cpp")
              for suite, name, body in re.findall(r"^TEST\w*\((\w+),\s*(\w+)\)(.*?)(?=^TEST|\Z)",
                                                  file.read_text(), re.MULTILINE | re.DOTALL)
              if "FATAL_FAILURE(" in body.replace("NO_FATAL_FAILURE(", "")}
    assert named(r"[A-Z]\w+\.[A-Z]\w+") == sorted(marked)


def test_the_pages_name_the_seeds_that_are_expected_to_fail() -> None:
    seeds = re.findall(r"^(\S+) seed (\d+) ", (TESTS / "simulation/expected_failures.txt").read_text(),
                       re.MULTILINE)
    assert named("simulate [^`]+") == sorted(f"simulate --{plot} --first {seed}" for plot, seed in seeds)
