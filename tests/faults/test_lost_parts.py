"""Helpers go while a whole step is open, and its earlier parts have left the writer."""

import contextlib
import errno
import signal

import numpy as np
import pytest

import tidepool
from faults.rig.shim import Call
from support.processes import wait_until
from support.writing import noise, published

VALUES = noise((3, 1 << 21))


def staged_bytes(helper):
    return sum(np.count_nonzero(np.fromfile(file, "uint8")) for file in helper.dir.glob("records/*.seg"))


@contextlib.contextmanager
def open_step(site):
    """Gives the run, its step and the two helpers that have the step's parts."""
    with contextlib.closing(tidepool.connect(str(site.file))) as client:
        sim = client.open("jet", writer=0, writers=1)
        members = site.ledger_members("jet")
        holders = [helper for helper in site.running() if helper not in members]
        for helper in members:
            helper.shim.set(Call.WRITE, f"{helper.dir}/records", error=errno.ENOSPC)
        step = sim.step(0)
        step.put("f", VALUES, lossless=True)
        sim.flush(60)
        wait_until(lambda: all(staged_bytes(helper) > VALUES.nbytes // 2 for helper in holders))
        site.mend_files()
        yield sim, step, holders


def assert_saved(site, step):
    wait_until(lambda: step.end() == tidepool.Outcome.SAVED, 30, "the step to be saved")
    site.mend_files()
    assert np.array_equal(published(site, "jet", 0)["f"][...], VALUES)


def test_a_step_whose_parts_are_lost_is_refused_and_can_be_written_again(make_drill):
    site = make_drill(5).site
    with open_step(site) as (sim, step, holders):
        for helper in holders:
            helper.signal(signal.SIGSTOP)
        assert not any(site.store.glob("jet/**/*.pack"))
        for helper in holders:
            helper.destroy()
        for helper in holders:
            helper.restart()
        with pytest.raises(tidepool.Corrupt, match="Write it again"):
            wait_until(lambda: step.end() == tidepool.Outcome.SAVED, 30, "an answer")
        step = sim.step(0)
        step.put("f", VALUES, lossless=True)
        assert_saved(site, step)


@pytest.mark.parametrize("store_is_down", [False, True])
def test_a_step_waits_for_holders_that_come_back_with_their_disks(make_drill, store_is_down):
    site = make_drill(5).site
    with open_step(site) as (_, step, holders):
        site.break_store(Call.ANY_FILE, error=errno.EIO)
        for helper in holders:
            helper.signal(signal.SIGSTOP)
        for helper in holders:
            helper.kill()
        site.await_state(holders[0], "silent")
        assert step.end() == tidepool.Outcome.BUSY
        if not store_is_down:
            for helper in site.members.values():
                helper.shim.clear()
        for helper in holders:
            helper.restart()
        assert_saved(site, step)
