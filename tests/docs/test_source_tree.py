"""The table of modules in the architecture page is complete, and dependencies run down it."""

import re
from collections import defaultdict
from collections.abc import Iterator

from support.build import ROOT

SOURCES = ROOT / "src"


def table(heading: str) -> list[list[list[str]]]:
    """For each row and cell, the names that it quotes."""
    text = (ROOT / "docs/architecture.md").read_text().partition(f"| {heading} |")[2].partition("\n\n")[0]
    rows = [row.split("|")[1:-1] for row in text.splitlines()[2:]]
    return [[re.findall(r"`([\w/]+)`", cell) for cell in row] for row in rows]


MAY_INCLUDE = {group: used for (group,), _, used in table("Group")}
MODULES = [name for names, _ in table("Folder in `src/`") for name in names]


def test_the_table_lists_every_module_once():
    assert sorted(MODULES) == sorted(str(folder.relative_to(SOURCES)) for folder in SOURCES.glob("*/*"))


def test_a_module_includes_only_those_after_it():
    upward = [f"{file.relative_to(ROOT)} includes {used}"
              for place, module in enumerate(MODULES)
              for file in (SOURCES / module).rglob("*.[ch]pp")
              for used in re.findall(r'^#include "(\w+/\w+)/', file.read_text(), re.MULTILINE)
              if used in MODULES[:place]]
    assert not upward


def test_the_modules_are_in_the_order_of_their_groups():
    assert MODULES == [name for group in MAY_INCLUDE for name in MODULES if name.startswith(f"{group}/")]


def test_a_group_includes_only_those_that_it_may():
    strays = [f"{file.relative_to(ROOT)} includes {used}"
              for group in SOURCES.iterdir()
              for file in group.rglob("*.[ch]pp")
              for used in re.findall(r'^#include "(\w+)/\w+/', file.read_text(), re.MULTILINE)
              if used not in (group.name, *MAY_INCLUDE[group.name])]
    assert not strays


DEFINITION = re.compile(r"(?:struct|class|union|enum class|enum) (?:\[\[\w+]] )?(\w+)(?: final)? [:{]"
                        r"(?! \w+;)")  # An enum may be declared ahead, with its base.


def types_defined_in(source: str) -> Iterator[str]:
    """The full names of the types that have external linkage. It relies on clang-format's layout."""
    namespaces: list[str] = []
    for line in source.splitlines():
        if opened := re.fullmatch(r"namespace ?([\w:]*) \{", line):
            namespaces.append(opened[1])
        elif line.startswith("}  // namespace"):
            namespaces.pop()
        elif defined := DEFINITION.match(line):
            if all(namespaces):
                yield "::".join([*namespaces, defined[1]])


def test_no_two_files_define_one_type():
    """No compiler says so, and the linker would give both types the inline functions of one."""
    files = defaultdict(set)
    for file in [*SOURCES.rglob("*.[ch]pp"), *(ROOT / "tests").rglob("*.hpp")]:
        for name in types_defined_in(file.read_text()):
            files[name].add(str(file.relative_to(ROOT)))
    assert "tp::Node" in files
    assert not {name: places for name, places in files.items() if len(places) > 1}


def test_no_two_messages_have_one_type():
    types = re.findall(r"kType = (\d+);", "".join(file.read_text() for file in SOURCES.rglob("*.hpp")))
    assert types and not {number for number in types if types.count(number) > 1}


def test_the_protocol_page_lists_the_few_tuning_constants():
    tuning = (SOURCES / "common/protocol/tuning.hpp").read_text()
    defined = re.findall(r"^constexpr \w+ (k\w+) =", tuning, re.MULTILINE)
    listed = re.findall(r"^\| `(k\w+)` \|", (ROOT / "docs/protocol.md").read_text(), re.MULTILINE)
    assert sorted(listed) == sorted(defined)
    assert 0 < len(defined) <= 30
