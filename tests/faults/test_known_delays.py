"""The delays among the open bugs, each held to the limit that it breaks."""

import contextlib
import time

import pytest

import tidepool
from faults.rig.members import Helper
from faults.rig.shim import Call
from support.writing import noise, published, save

pytestmark = pytest.mark.alone
LIMIT_S = 2
LEASE_S = 5
FIELDS = {"u": tidepool.Field((64, 64), "float32", 1, lossless=True)}


class Shown(Exception):
    """The issue, and not a broken set-up."""


def hold_to(limit, seconds):
    if seconds > limit:
        raise Shown(f"{seconds:.1f} s, against {limit:.1f} s")


def test_a_resend_to_a_published_step_is_answered_while_the_store_is_slow(make_drill):
    site = make_drill(3).site
    block = (0, "u", 0, (0, 0), noise((64, 64)))
    with tidepool.connect(site.file) as first, tidepool.connect(site.file) as second:
        sim = first.open("jet", fields=FIELDS)
        for step in range(3):
            save(sim, step, *block[1:])
            published(site, "jet", step)
        again = second.open("jet", fields=FIELDS)
        site.break_store(Call.OPEN, delay_s=3)
        answer = again.send(*block)
        site.mend_files()
    assert answer == tidepool.Outcome.SAVED


def test_a_long_backlog_is_published_at_half_the_pace_of_a_short_one(make_drill):
    site = make_drill(3).site
    fields = {"u": tidepool.Field((1,), "float32", 1, lossless=True)}
    one = noise((1,))

    def time_for_100_steps(name, backlog):
        sim = client.open(name, fields=fields)
        for step in range(1, backlog):
            sim.put(step, "u", 0, (0,), one)
        sim.flush(timeout=120)
        save(sim, 0, "u", 0, (0,), one)
        published(site, name, 0)
        began = time.monotonic()
        published(site, name, 100)
        return time.monotonic() - began

    client = tidepool.connect(site.file)
    try:
        short = time_for_100_steps("short", 101)
        hold_to(2 * short + 0.5, time_for_100_steps("long", 20_000))
    finally:
        with contextlib.suppress(tidepool.Error):
            client.close(timeout=0.1)


def stalls_with_a_small_domain_out(site, blocks, pauses_etcd):
    """Of a burst in domains of 8 and 1 helpers, and of one with a further domain of 1 that is paused."""
    rows = noise((blocks, 1 << 18))
    fields = {"u": tidepool.Field(rows.shape, "float32", blocks, lossless=True)}

    def add_domain(host):
        helper = site.members[f"h{host}"] = Helper(site.dir, site.network, host, ["--domain", f"small{host}"])
        helper.start()
        helper.await_serving()
        return helper

    def stall(name, fault):
        for helper in site.running():
            helper.shim.set(Call.WRITE | Call.SYNC, helper.dir / "records", delay_s=0.04)
        with tidepool.connect(site.file) as client:
            sim = client.open(name, fields=fields)
            save(sim, 0, "u", 0, (0, 0), rows[:1])
            with site.etcd[0].paused() if pauses_etcd else contextlib.nullcontext(), fault:
                began = time.monotonic()
                for row in range(1, len(rows)):
                    sim.put(0, "u", row, (row, 0), rows[row:row + 1])
                sim.flush(timeout=120)
                return time.monotonic() - began

    add_domain(9)
    without = stall("without", contextlib.nullcontext())
    helper = add_domain(10)
    site.await_state(helper, "active")
    return without, stall("paused", helper.paused())


def test_a_paused_helper_of_a_small_domain_adds_at_most_its_lease_to_a_burst(make_drill):
    """The ceiling of the next test's issue, with one fault."""
    without, paused = stalls_with_a_small_domain_out(make_drill(8, helpers_per_domain=8).site, 200, False)
    assert paused <= without + LEASE_S


@pytest.mark.xfail(strict=True, raises=Shown,
                   reason="the one helper that is left outside the large domain takes a copy of every block")
def test_a_paused_helper_of_a_small_domain_adds_little_to_a_burst(make_drill):
    """etcd is paused too, since the end of the helper's lease would cut the wait short at random."""
    without, paused = stalls_with_a_small_domain_out(make_drill(8, helpers_per_domain=8).site, 300, True)
    hold_to(without + LIMIT_S, paused)
