"""`./run test --changed` picks the tests that a change touches."""

import runpy
import sys

import pytest

from support.build import ROOT, run_program


@pytest.mark.parametrize("changed, expected", [
    ("src/operator/dashboard/board.cpp", "tests/dashboard tests/docs/test_source_tree.py"),
    ("src/operator/dashboard/board.cpp docs/operating.md", "tests/dashboard tests/docs"),
    ("tests/cli/test_scale.py tests/cli/test_deleted.py", "tests/cli/test_scale.py"),
    ("tests/faults/rig/site.py tests/faults/test_links.py", "tests/faults"),
    ("src/common/base/result.hpp src/common/codec/encode.cpp", "tests"),
    ("src/unheard_of/file.cpp", "tests"),
    ("tests/support/s3.py", "tests"),
    ("", ""),
])
def test_a_change_picks_its_tests_and_an_unknown_one_picks_all(changed, expected):
    picked = run_program(sys.executable, ROOT / "tools/touched.py", input="\n".join(changed.split()))
    assert picked.stdout.split() == expected.split()


def test_a_module_picks_the_tests_that_include_its_headers():
    picked = run_program(sys.executable, ROOT / "tools/touched.py", input="src/helper/stage/arrival.cpp")
    assert "tests/fuzz" in picked.stdout.split()


def test_its_table_names_only_what_is_in_the_tree():
    users = runpy.run_path(str(ROOT / "tools/touched.py"))["USERS"]
    paths = [*users, *(f"tests/{name}" for names in users.values() for name in names.split())]
    assert not [path for path in paths if not (ROOT / path).exists()]
