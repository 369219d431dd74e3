"""The uplink that all ranks share is killed or paused. Every promise holds, with no IN_DOUBT."""

import contextlib
import os
import signal
import time
from dataclasses import replace

import pytest

from faults.history.workload import BRISK, WIDE
from support.processes import wait_until
from support.uplinks import await_no_uplink, uplinks


@pytest.fixture
def drill(make_drill):
    drill = make_drill()
    for load in WIDE, BRISK:
        drill.simulation(replace(load, only_shared=True)).spawn()
    drill.start()
    drill.await_progress()
    return drill


def await_uplink(drill):
    [pid] = wait_until(lambda: uplinks(drill.site.dir), what="the ranks to start an uplink")
    return pid


@contextlib.contextmanager
def paused(pid):
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def finish(drill):
    drill.await_progress()
    drill.finish()
    await_no_uplink(drill.site.dir)


def test_killed_at_each_stage_of_a_burst(drill):
    for seconds in 0, 0.002, 0.005, 0.01, 0.02, 0.04:
        uplink = await_uplink(drill)
        drill.await_burst()
        time.sleep(seconds)
        os.kill(uplink, signal.SIGKILL)
        drill.await_progress()
        assert await_uplink(drill) != uplink
    finish(drill)


def test_killed_as_soon_as_it_is_started(drill):
    end = time.monotonic() + 3
    while time.monotonic() < end:
        for uplink in uplinks(drill.site.dir):
            with contextlib.suppress(ProcessLookupError):
                os.kill(uplink, signal.SIGKILL)
    finish(drill)


def test_paused_for_less_and_more_than_ranks_wait(drill):
    """It wakes with blocks and commits that the ranks have since sent by themselves."""
    uplink = await_uplink(drill)
    for seconds in 0.1, 0.25, 0.35, 1.5:
        drill.await_burst()
        with paused(uplink):
            time.sleep(seconds)
    finish(drill)


def test_paused_until_the_ranks_have_tried_it_again(drill):
    uplink = await_uplink(drill)
    drill.await_burst()
    with paused(uplink):
        time.sleep(6.5)
        drill.await_progress()
    finish(drill)
