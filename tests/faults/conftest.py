import contextlib
import shutil

import pytest

from faults.rig.drill import Drill
from faults.rig.machine import MachineWatch
from faults.rig.network import Loopback, Namespaces, namespaces_unavailable
from faults.rig.site import Site


@pytest.fixture(autouse=True)
def report_on_the_machine(tmp_path):
    with contextlib.closing(MachineWatch(tmp_path)) as machine:
        yield
    print(machine)  # pytest shows this only for a test that failed.


@pytest.fixture
def make_drill(tmp_path):
    """make_drill(helpers=5, namespaces=False, **options of Site.boot) gives a pool with no load yet."""
    with contextlib.ExitStack() as stack:
        def make(helpers=5, namespaces=False, **options):
            if namespaces and (reason := namespaces_unavailable()):
                pytest.skip(reason)
            network = stack.enter_context(contextlib.closing(Namespaces() if namespaces else Loopback()))
            site = Site(tmp_path / "site", network)
            drill = Drill(site, network.on(0))
            stack.callback(shutil.rmtree, site.dir)
            stack.callback(lambda: print(drill.describe(), site.log_tails(), sep="\n"))
            stack.callback(site.kill)
            stack.callback(drill.close)
            site.boot(helpers, **options)
            return drill

        yield make


@pytest.fixture
def drill(make_drill):
    """Five helpers under the usual load."""
    return make_drill().start_usual_load()


@pytest.fixture
def make_site(make_drill):
    """make_site(helpers, **options of Site.boot). They join one by one, so `running()` is oldest first."""
    def make(helpers, **options):
        site = make_drill(1, **options).site
        for _ in range(helpers - 1):
            site.grow(1)
        return site

    return make
