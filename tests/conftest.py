"""Fixtures for all Python tests. `import tidepool` finds the package of the build under test."""

import contextlib
import os
import shutil
import sys

import pytest

from support import s3
from support.build import BUILD, run_program
from support.cluster import SEEDS, Cluster
from support.local_pool import LocalPool

pytest_plugins = ["support.scheduling", "support.machines"]
FAILED = pytest.StashKey()

sys.path.insert(0, str(BUILD / "python"))
os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [sys.path[0], os.environ.get("PYTHONPATH")]))
os.environ["TIDEPOOL_RUN"] = "0"  # A test and the programs that it starts share their runs.


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    """CI has root and installs every package, so a test that is skipped there has failed."""
    report = (yield).get_result()
    may_skip = hasattr(report, "wasxfail") or item.get_closest_marker("outside_data")
    if report.skipped and os.environ.get("CI") and not may_skip:
        report.outcome, report.longrepr = "failed", f"CI skips no test. {report.longrepr[2]}"
    item.stash[FAILED] = item.stash.get(FAILED, False) or report.failed


@pytest.fixture
def tmp_path(tmp_path, request):
    """Only a test that fails keeps its folder. All of them together would take 15 GB."""
    yield tmp_path
    if not request.node.stash[FAILED]:
        shutil.rmtree(tmp_path, ignore_errors=True)
        tmp_path.mkdir(exist_ok=True)  # So that no later test gets its name.


def _pools(tmp_path_factory):
    pools = []

    def make(helpers=3, *args):
        pools.append(LocalPool(tmp_path_factory.mktemp("pool") / "pool"))
        return pools[-1].up(helpers, *args) if helpers else pools[-1]

    yield make
    for pool in pools:
        pool.kill()
        print(pool.log_tails())  # pytest shows this only for a test that failed.
        shutil.rmtree(pool.dir, ignore_errors=True)


@pytest.fixture
def make_pool(tmp_path_factory):
    """make_pool(helpers=3, *options of `up`) starts a LocalPool; make_pool(0) gives one that is not started.

    Its processes and files are gone after the test, whatever state they were left in.
    """
    yield from _pools(tmp_path_factory)


@pytest.fixture(scope="module")
def make_module_pool(tmp_path_factory):
    """The same, for pools that last for a whole test file."""
    yield from _pools(tmp_path_factory)


@pytest.fixture
def pool(make_pool):
    """A running pool of four helpers."""
    return make_pool(4)


@pytest.fixture(scope="module")
def shared_pool(make_module_pool):
    """A running pool of three helpers, for the tests of one file that do it no harm."""
    return make_module_pool(3)


@pytest.fixture
def connect():
    """connect(pool file, **options) gives a connection that is dropped after the test, with all it holds.

    By default it has an uplink of its own, as on another machine.
    """
    import tidepool  # Only now is it on the path.
    clients = []

    def make(file, uplink="private", **options):
        clients.append(tidepool.connect(str(file), uplink=uplink, **options))
        return clients[-1]

    yield make
    for client in clients:
        with contextlib.suppress(tidepool.Error):
            client.close(timeout=0)


@pytest.fixture
def cluster(tmp_path):
    """A pool made with `init`, whose three seeds are running."""
    with contextlib.closing(Cluster(tmp_path / "site")) as made:
        made.start(*SEEDS)
        yield made


@pytest.fixture
def s3_server(tmp_path_factory, monkeypatch):
    """A running S3 server with an empty bucket. This process and its children get its credentials."""
    if not s3.MINIO:
        pytest.skip(s3.NOT_INSTALLED)
    with s3.S3Server(tmp_path_factory.mktemp("s3")) as server:
        for name, value in server.variables.items():
            monkeypatch.setenv(name, value)
        yield server


@pytest.fixture(scope="session")
def prefix(tmp_path_factory):
    """Where `cmake --install` put the build. It has been moved since, as packages are."""
    folder = tmp_path_factory.mktemp("installed")
    run_program("cmake", "--install", BUILD, "--prefix", folder / "staged")
    yield (folder / "staged").rename(folder / "prefix")
    shutil.rmtree(folder)
