import contextlib

import pytest

import tidepool
from faults.conftest import make_drill  # noqa: F401


@pytest.fixture
def connect():
    """connect(pool file, **options) gives a connection that is dropped after the test, with all it holds.

    By default it has an uplink of its own, as on another machine.
    """
    clients = []

    def make(file, uplink="private", **options):
        clients.append(tidepool.connect(str(file), uplink=uplink, **options))
        return clients[-1]

    yield make
    for client in clients:
        with contextlib.suppress(tidepool.Error):
            client.close(timeout=0)


@pytest.fixture
def make_site(make_drill):  # noqa: F811
    """make_site(helpers, **options of Site.boot). They join one by one, so `running()` is oldest first."""
    def make(helpers, **options):
        site = make_drill(1, **options).site
        for _ in range(helpers - 1):
            site.grow(1)
        return site

    return make
