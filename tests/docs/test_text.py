"""What can be checked without running anything, in the prose and in blocks that are not run too."""

import functools
import re

import pytest

from docs.pages import PAGES
from support.build import run_tidepool

pytestmark = pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
OPTION = re.compile(r"(?<![\w-])--?[a-z][a-z0-9-]*")


@functools.cache
def options_of(command):
    assert re.search(rf"^  {command} ", run_tidepool("--help").stdout, re.MULTILINE), f"no command {command}"
    return set(OPTION.findall(run_tidepool(command, "--help").stdout))


def test_every_fence_is_understood(page):
    assert not re.findall(r"^ *(?:```|~~~|<!-- not run).*", page.prose, re.MULTILINE)


def test_commands_and_options_exist(page):
    lines = [span.replace("\n", " ") for span in re.findall(r"`([^`]+)`", page.prose)]
    for block in page.blocks:
        if block.language in ("sh", "console"):
            lines += block.text.replace("\\\n", " ").splitlines()
    for line in lines:
        for command, arguments in re.findall(r"(?:^|\$ |bin/)tidepool ([a-z][a-z-]*)([^#|;&]*)", line):
            assert set(OPTION.findall(arguments)) <= options_of(command), line


def test_links_resolve(page):
    assert not page.broken_links()
