"""What `status` says once every helper that a saved block was given to has gone."""

import contextlib
import errno
import signal

import pytest

import tidepool
from faults.rig.shim import Call
from faults.test_lost_holders import save_first_of_two_blocks
from support.processes import wait_until


@pytest.fixture
def site(make_drill):
    return make_drill(helpers=5).site


@pytest.fixture
def holders(site):
    with contextlib.closing(tidepool.connect(str(site.file), uplink="private")) as client:
        _sim, both = save_first_of_two_blocks(site, client)
        site.mend_files()
        await_bearing(site)
        yield both


def await_bearing(site):
    wait_until(lambda: site.status()["bears"]["helpers"] == 1, 60, "the pool to bear a failure")


def pause(site, helpers):
    for helper in helpers:
        helper.signal(signal.SIGSTOP)
    for helper in helpers:
        site.await_state(helper, "silent")


def assert_out_of_reach(site):
    def is_shown():
        status = site.status()
        assert status["bears"]["helpers"] == 0
        return any("out of reach" in alert for alert in status["alerts"])
    wait_until(is_shown, 60, "the alert")


def test_nothing_is_borne_until_a_holder_is_back(site, holders):
    pause(site, holders)
    assert_out_of_reach(site)
    holders[1].signal(signal.SIGCONT)
    await_bearing(site)


def test_nothing_is_borne_if_the_holders_are_back_with_empty_disks(site, holders):
    pause(site, holders)
    for helper in holders:
        helper.destroy()
        helper.restart()
    for helper in holders:
        site.await_state(helper, "active")
    assert_out_of_reach(site)


@pytest.mark.parametrize("refuge", ["store", "helpers"])
def test_a_block_that_has_moved_on_is_found(site, holders, refuge):
    if refuge == "helpers":
        site.break_store(Call.ANY_FILE, error=errno.EIO)
    for helper in holders:
        pause(site, [helper])
        await_bearing(site)
        if refuge == "store":
            wait_until(lambda: any(site.store.glob("jet/**/*.pack")), 60, "the block to be stored")


def test_a_store_that_does_not_answer_is_not_taken_to_lack_a_block(site, holders):
    pause(site, holders[:1])
    wait_until(lambda: any(site.store.glob("jet/**/*.pack")), 60, "the block to be stored")
    site.break_store(Call.ANY_FILE, error=errno.EIO)
    pause(site, holders[1:])

    def is_left_open():
        status = site.status()
        assert not any("out of reach" in alert for alert in status["alerts"])
        return "the store cannot be read" in status["bears"]["cause"]
    wait_until(is_left_open, 60, "the search to end")
    site.mend_files()
    await_bearing(site)
