"""The page of known issues names exactly the tests that are expected to fail."""

import os
import re
import sys

from support.build import ROOT, run_program

PAGE = (ROOT / "docs/known-issues.md").read_text()
TESTS = ROOT / "tests"


def test_the_page_names_the_expected_failures_in_python() -> None:
    collected = run_program(sys.executable, "-m", "pytest", "--collect-only", "-qq", "-m", "",
                            "-p", "docs.expected_failures", "-p", "no:cacheprovider",
                            cwd=ROOT, env={**os.environ, "PYTHONPATH": str(TESTS)}).stdout
    marked = re.findall(r"^expected to fail: (\w+)", collected, re.MULTILINE)
    assert set(re.findall(r"`(test_\w+)`", PAGE)) == set(marked)


def test_the_page_names_the_expected_failures_in_cpp() -> None:
    marked = {f"{suite}.{name}"
              for file in TESTS.rglob("*.cpp")
              for suite, name, body in re.findall(r"^TEST\w*\((\w+),\s*(\w+)\)(.*?)(?=^TEST|\Z)",
                                                  file.read_text(), re.MULTILINE | re.DOTALL)
              if "FATAL_FAILURE(" in body.replace("NO_FATAL_FAILURE(", "")}
    assert set(re.findall(r"`([A-Z]\w+\.[A-Z]\w+)`", PAGE)) == marked
