"""A report of a failure shows a test's name alone, so the name must not lean on the test before it."""

import re

from support.build import ROOT

JOINERS = "also|and|but|nor|or|so"
LEANING = {"test_*.py": rf"^def (test_(?:{JOINERS})_\w+)",
           "*_test.cpp": rf"^TEST\w*\(\w+,\s*((?:{JOINERS.title()})[A-Z]\w+)"}


def test_no_test_s_name_begins_with_a_conjunction():
    assert not [name for files, pattern in LEANING.items() for file in (ROOT / "tests").rglob(files)
                for name in re.findall(pattern, file.read_text(), re.MULTILINE)]
