import pytest

from support.dashboard import running_browser


@pytest.fixture
def browser():
    with running_browser() as browser:
        yield browser
