"""A pool that is set to bear two failures keeps every promise through two at once."""

import contextlib
import errno
import signal

import numpy as np
import pytest

import tidepool
from faults.rig.drill import Drill
from faults.rig.shim import Call
from support.layout import RunPaths
from support.processes import wait_until
from support.writing import noise, published, save


@pytest.fixture
def bearing_two(make_drill):
    def make(*arguments, **options):
        drill = make_drill(*arguments, **options)
        drill.site.run("failures", 2)
        return drill
    return make


def destroy_at_once(helpers):
    for helper in helpers:
        helper.signal(signal.SIGSTOP)
    for helper in helpers:
        helper.destroy()


def holders_in(site):
    return [helper for helper in site.running()
            if any(b"jet" in file.read_bytes() for file in helper.dir.glob("records/*.seg"))]


@pytest.mark.parametrize("spared", range(3))
def test_any_two_holders_are_destroyed_just_after_the_acknowledgement(bearing_two, spared):
    site = bearing_two(5).site
    values = noise((200,))
    with tidepool.connect(site.file, uplink="private") as pool:
        sim = pool.open("jet", fields={"f": tidepool.Field(values.shape, "float32", 2, lossless=True)})
        for helper in site.ledger_members("jet")[3:]:  # So that no hedge leaves a fourth copy.
            helper.shim.set(Call.WRITE, f"{helper.dir}/records", error=errno.ENOSPC)
        save(sim, 0, "f", 0, (0,), values[:100])
        holders = holders_in(site)
        assert len(holders) == 3
        destroy_at_once(holders[:spared] + holders[spared + 1:])
        site.mend_files()
        save(sim, 0, "f", 1, (100,), values[100:])
        assert np.array_equal(published(site, "jet", 0)["f"][:], values)


@pytest.mark.parametrize("start", [Drill.start_usual_load, Drill.start_whole_steps])
def test_a_domain_and_one_more_helper_are_destroyed_in_a_burst(bearing_two, start):
    drill = start(bearing_two(10, helpers_per_domain=2))
    first, second, *_ = drill.site.ledger_members(drill.simulations[-1].load.name)
    domain = [helper for helper in drill.site.running() if (helper.host - 1) // 2 == (first.host - 1) // 2]
    drill.await_burst()
    destroy_at_once([*domain, second])
    drill.await_progress()
    drill.finish()


def test_the_smallest_pool_goes_on_with_two_helpers_paused(bearing_two):
    drill = bearing_two(5).start_usual_load()
    first, second, *_ = drill.site.ledger_members("wide")
    drill.await_burst()
    with first.paused(), second.paused():
        drill.await_progress()
        drill.site.await_state(first, "silent")
        drill.await_progress()
    drill.finish()


@pytest.mark.parametrize("fault", ["paused", "cut off"])
def test_grow_and_shrink_with_two_members_out(bearing_two, fault):
    drill = bearing_two(6, namespaces=fault == "cut off").start_usual_load()
    site = drill.site
    *victims, leaver = site.ledger_members("lagging")[:3]
    drill.await_burst()
    for victim in victims:
        if fault == "paused":
            victim.signal(signal.SIGSTOP)
        else:
            site.network.cut(victim.host)
    added = site.grow(2)
    drill.await_progress()
    drill.await_burst()
    site.drain([leaver, added[0]])
    drill.await_progress()
    drill.finish()


def test_a_drain_and_two_losses_while_the_store_is_down(bearing_two):
    drill = bearing_two(7).start_usual_load()
    site = drill.site
    leaver, *victims = site.ledger_members("lagging")[:3]
    site.break_store(Call.ANY_FILE, error=errno.EIO)
    leaver.shim.await_strike()
    drill.await_burst()
    site.drain([leaver])
    destroy_at_once(victims)
    site.mend_files()
    drill.finish(one_fault=False)


def test_blocks_from_before_the_change_bear_two_losses_once_it_returns(make_drill):
    drill = make_drill(6).start_usual_load()
    site = drill.site
    victims = site.ledger_members("lagging")[:2]
    site.break_store(Call.ANY_FILE, error=errno.EIO)
    victims[0].shim.await_strike()
    drill.await_burst()
    site.run("failures", 2)
    destroy_at_once(victims)
    site.mend_files()
    drill.finish(one_fault=False)


def test_the_change_waits_while_all_holders_of_a_block_may_be_silent(make_drill):
    site = make_drill(7).site
    absent = site.running()[-2:]
    for helper in absent:
        helper.kill()
    for helper in absent:
        site.await_state(helper, "silent")
    assert "bring them back, or forget them" in site.refusal("failures", 2, "--timeout", 2)
    site.run("forget", absent[0].id)
    site.run("failures", 2)


def test_a_run_is_opened_and_finished_with_two_helpers_paused(bearing_two):
    site = bearing_two(5).site
    values = noise((100,))
    first, second, *_ = site.running()
    with first.paused(), second.paused(), contextlib.closing(tidepool.connect(site.file)) as pool:
        sim = pool.open("jet", fields={"f": tidepool.Field(values.shape, "float32", 1, lossless=True)})
        save(sim, 0, "f", 0, (0,), values)
        sim.finish(0)
        assert np.array_equal(published(site, "jet", 0)["f"][:], values)
        wait_until(RunPaths(site.store, "jet").closed.exists, what="the finished run to be closed")
