"""Each page's blocks run in order against a real pool, but for those marked <!-- not run: REASON -->."""

import shutil

import pytest

from docs import scenes
from docs.pages import PAGES
from docs.session import Session


@pytest.fixture
def session(tmp_path):
    session = Session(tmp_path)
    yield session
    session.close()
    print(session.pool.log_tails())
    shutil.rmtree(tmp_path)


@pytest.mark.parametrize("page", [page for page in PAGES if page.blocks], ids=lambda page: page.name)
def test_the_examples_work(page, session, request):
    if page.name in scenes.BEFORE:
        scenes.BEFORE[page.name](session, request)
    session.follow(page)
    if page.name in scenes.AFTER:
        scenes.AFTER[page.name](session)


@pytest.mark.parametrize("language, text", [
    ("sh", "tidepool scale pool many\ntrue"),
    ("console", "$ tidepool show pool nothing"),
    ("python", 'tidepool.results("pool")["nothing"]'),
    ("cpp", "#include <cstdlib>\n\nstd::exit(1);\n"),
    ("", "a block with no language"),
])
def test_a_broken_example_fails(session, language, text):
    with pytest.raises(AssertionError, match="exited|Name the block's language"):
        session.run(language, text)
