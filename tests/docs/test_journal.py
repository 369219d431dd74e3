"""The journal's index is complete, and whatever points into the journal arrives."""

import re

from docs.pages import Page
from support.build import ROOT

JOURNAL = ROOT / "journal"


def test_the_index_lists_every_decision_once() -> None:
    """A plain bug's entry goes in journal/bugs, and is not listed."""
    listed = re.findall(r"^- \[.*?\]\((.*?)\)", (JOURNAL / "README.md").read_text(), re.MULTILINE)
    assert {*listed, "README.md"} == {entry.name for entry in JOURNAL.glob("*.md")}
    assert len(listed) == len(set(listed))


def test_the_links_of_the_journal_and_the_changelog_resolve() -> None:
    pages = map(Page, [ROOT / "CHANGELOG.md", *JOURNAL.rglob("*.md")])
    assert not [f"{page.name}: {link}" for page in pages for link in page.broken_links()]


def test_the_entries_that_comments_name_exist() -> None:
    named = {entry: file
             for folder in ("bench", "bindings", "examples", "include", "src", "tests", "tools")
             for pattern in ("*.[ch]", "*.[ch]pp", "*.[fF]90", "*.py")
             for file in (ROOT / folder).rglob(pattern)
             for entry in re.findall(r"journal/[\w/-]+\.md", file.read_text())}
    assert named
    assert not {entry: file for entry, file in named.items() if not (ROOT / entry).exists()}
