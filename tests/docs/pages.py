"""The manual's pages, split into prose and fenced blocks."""

import re
import textwrap
from dataclasses import dataclass

from support.build import ROOT

FENCE = re.compile(r"^(?: *<!-- not run: (?P<reason>[^\n]+) -->\n+)?"
                   r" *```(?P<language>\w*)\n(?P<text>.*?)^ *```$", re.MULTILINE | re.DOTALL)


@dataclass(frozen=True)
class Block:
    place: str
    language: str
    text: str
    reason_not_run: str | None


class Page:
    def __init__(self, path):
        self.path, self.name = path, str(path.relative_to(ROOT))
        self.text = path.read_text()
        self.prose = FENCE.sub("", self.text)
        self.blocks = [self._block(found) for found in FENCE.finditer(self.text)]

    def _block(self, found):
        line = self.text.count("\n", 0, found.start("text"))
        text = textwrap.dedent(found["text"])
        return Block(f"{self.name}:{line}", found["language"], text, found["reason"])

    def anchors(self):
        """Those that GitHub gives the headings."""
        headings = re.findall(r"^#+ (.*)", self.prose, re.MULTILINE)
        return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}

    def links(self):
        return re.findall(r"\]\(([^)\s]+)\)", re.sub(r"`[^`]*`", "", self.prose))

    def broken_links(self) -> list[str]:
        return [link for link in self.links() if "://" not in link and not self._resolves(link)]

    def _resolves(self, link: str) -> bool:
        file, _, anchor = link.partition("#")
        target = (self.path.parent / file).resolve() if file else self.path
        return target.exists() and (not anchor or anchor in Page(target).anchors())


PAGES = [Page(path) for path in [ROOT / "README.md", *sorted(ROOT.glob("docs/*.md"))]]
