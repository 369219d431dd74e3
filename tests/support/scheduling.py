"""A pytest plug-in: which tests run side by side under xdist, in what order, and on which cores."""

import hashlib
import os

import pytest


def pytest_addoption(parser):
    parser.addoption("--own-cores", action="store_true", help="give each xdist worker a share of the cores")


def pytest_configure(config):
    worker = getattr(config, "workerinput", None)
    if worker and config.getoption("own_cores"):
        cores, number = sorted(os.sched_getaffinity(0)), int(worker["workerid"].removeprefix("gw"))
        share = len(cores) // worker["workercount"]
        os.sched_setaffinity(0, cores[number * share:][:share])


def shares_a_fixture(item):
    return any(stack[-1].scope == "module" for stack in item._fixtureinfo.name2fixturedefs.values())


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    """The slow ones start first. The rest are mixed, so that heavy ones do not all run at once.

    Those that share a module's fixture stay with one worker, in their order.
    """
    if not hasattr(config, "workerinput"):
        return
    units = {item: item.nodeid for item in items}
    for item in filter(shares_a_fixture, items):
        units[item] = item.nodeid.partition("::")[0]
        item.add_marker(pytest.mark.xdist_group(units[item]))
    items.sort(key=lambda item: (not item.get_closest_marker("slow"), not shares_a_fixture(item),
                                 hashlib.sha256(units[item].encode()).digest()))
