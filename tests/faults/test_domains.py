"""Pools whose failure domains differ in size: three helpers in the first, and one in each of two others."""

import signal
import time

import numpy as np
import pytest

import tidepool
from faults.rig.shim import Call
from support.writing import noise, published, save

BLOCKS = 12
CELLS = 4096


@pytest.fixture
def lopsided(make_drill):
    drill = make_drill(7, helpers_per_domain=3)
    drill.site.drain(drill.site.running()[4:6])
    return drill


def test_blocks_sent_while_the_small_domains_stall_outlast_the_large_one(lopsided):
    site = lopsided.site
    large, small = site.running()[:3], site.running()[3:]
    values = noise((BLOCKS, CELLS))
    with tidepool.connect(site.file) as pool:
        sim = pool.open("jet", fields={"u": tidepool.Field(values.shape, "float32", BLOCKS, lossless=True)})
        blocks = [(0, "u", block, (block, 0), values[block:block + 1]) for block in range(BLOCKS)]
        save(sim, *blocks[0])
        for helper in small:
            helper.shim.set(Call.WRITE, f"{helper.dir}/records", delay_s=600)
        acknowledged = [block[2] for block in blocks[1:4] if sim.send(*block)]
        assert not acknowledged, "only the large domain can have them"
        site.mend_files()
        for block in blocks[1:-1]:
            save(sim, *block)
        for helper in large:
            helper.signal(signal.SIGSTOP)
        for helper in large:
            helper.destroy()
        save(sim, *blocks[-1])
        assert np.array_equal(published(site, "jet", 0)["u"][...], values)


def test_a_domain_that_died_long_ago_does_not_count(lopsided):
    site = lopsided.site
    *_, paused, dead = site.running()
    dead.kill()
    site.await_state(dead, "silent")
    drill = lopsided.start_usual_load()
    drill.await_burst()
    with paused.paused():
        drill.await_progress()
    drill.finish()


@pytest.mark.parametrize("fault", ["pause", "disk"])
def test_one_faulty_helper_that_is_a_domain_costs_under_two_seconds(lopsided, fault):
    drill = lopsided.start_usual_load()
    victim = drill.site.running()[-1]
    drill.await_burst()
    if fault == "pause":
        victim.signal(signal.SIGSTOP)
    else:
        victim.shim.set(Call.SYNC, f"{victim.dir}/", delay_s=600)
    time.sleep(3)
    drill.await_progress()
    victim.signal(signal.SIGCONT)
    victim.shim.clear()
    drill.finish()
