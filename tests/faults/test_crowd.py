"""Thousands of aligned ranks meet a pool of few helpers. `verify` allows no late answer and no IN_DOUBT,
and a stall of 2 s more than the same load has on the helpers that stay."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.processes import wait_until


@pytest.mark.alone
def test_half_of_the_helpers_leave_under_a_crowd(make_drill):
    site = make_drill(6).site
    record = site.dir / "record.tsv"
    options = "--simulations 2 --ranks 2700 --block 4x4x4 --period 3".split()
    with ThreadPoolExecutor() as threads:
        load = threads.submit(site.run, "generate", "--record", record, "--steps", 5, *options)
        wait_until(lambda: sum(run["published"] >= 2 for run in site.status()["simulations"]) == 2, 120)
        site.drain(site.running()[3:])
        assert not load.done(), "no burst met the smaller pool"
        load.result()
    calm = json.loads(site.run("generate", "--prefix", "calm", "--steps", 2, "--json", *options).stdout)
    site.run("verify", "--record", record, "--max-stall", calm["stall"]["max_s"] + 2)
