"""All members of a ledger drive its handover at once, and each needs a store that is slow."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import tidepool
from faults.rig.shim import Call
from support.layout import RunPaths
from support.writing import noise, save

FIELDS = {"u": tidepool.Field((8,), "float32", 2, lossless=True)}


@pytest.fixture
def site(make_drill):
    return make_drill(3).site


@pytest.fixture
def sims(site):
    with tidepool.connect(site.file) as client:
        sims = [client.open(f"jet-{number}", "r", fields=FIELDS) for number in range(8)]
        for sim in sims:
            save(sim, 0, "u", 0, (0,), noise((4,)))
        yield sims
        site.mend_files()


def test_runs_go_on_soon_after_all_members_restart(site, sims):
    site.break_store(Call.OPEN, "/jet-", delay_s=0.2)
    helpers = site.running()
    for helper in helpers:
        helper.kill()
    for helper in helpers:
        helper.start()
    began = time.monotonic()
    with ThreadPoolExecutor(len(sims)) as threads:
        list(threads.map(lambda sim: save(sim, 0, "u", 1, (4,), noise((4,))), sims))
    assert time.monotonic() - began < 15


@pytest.mark.usefixtures("sims")
def test_a_run_is_closed_though_its_snapshot_takes_seconds(site):
    snapshots = RunPaths(site.store, "jet-0", "r").ledgers
    site.break_store(Call.NAME, f"/{snapshots.relative_to(site.store)}/", delay_s=3)
    began = time.monotonic()
    site.run("close", "jet-0", "--run", "r", timeout=30)
    assert time.monotonic() - began < 10
