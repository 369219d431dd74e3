"""A rank that has missed the answer to its commit sends again, after the step has been published."""

import numpy as np
import pytest

import tidepool
from faults.rig.shim import Call
from support.writing import noise, published, save

FIELDS = {"u": tidepool.Field((64,), "float32", 1, lossless=True)}


@pytest.mark.parametrize("assembler_dies", [False, True])
def test_a_step_that_has_just_been_deleted_still_knows_its_blocks(make_drill, assembler_dies):
    site = make_drill(4).site
    with tidepool.connect(site.file) as first, tidepool.connect(site.file) as second:
        sim, again = (client.open("jet", fields=FIELDS) for client in (first, second))
        for step in range(2):
            save(sim, step, "u", 0, (0,), noise((64,), seed=step))
            published(site, "jet", step)
        site.run("rm", "jet", "--before", 1)
        if assembler_dies:
            site.in_role("assembler", "jet").kill()
        assert again.send(0, "u", 0, (0,), noise((64,), seed=0)) == tidepool.Outcome.SAVED
        with pytest.raises(tidepool.Conflict):
            again.send(0, "u", 0, (0,), noise((64,), seed=1))


def test_busy_does_not_unsay_what_another_connection_has_saved(make_drill):
    """A process that cannot reach the pool cannot know of that. Its refused values are never saved."""
    site = make_drill(3).site
    fields = {"u": tidepool.Field((128,), "float32", 2, lossless=True)}
    saved, refused = noise((64,), seed=0), noise((64,), seed=1)
    with tidepool.connect(site.file) as first, tidepool.connect(site.file) as second:
        sim, again = (client.open("jet", run="r", fields=fields) for client in (first, second))
        save(sim, 0, "u", 0, (0,), saved)
        with site.paused():
            assert again.send(0, "u", 0, (0,), refused) == tidepool.Outcome.BUSY
        with pytest.raises(tidepool.Conflict):
            save(again, 0, "u", 0, (0,), refused)
        save(again, 0, "u", 0, (0,), saved)
        save(again, 0, "u", 1, (64,), saved)
        assert np.array_equal(published(site, "jet", 0)["u"][:64], saved)


class InDoubt(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=InDoubt, reason="only the store knows the step's blocks")
def test_a_resend_after_a_restart_is_answered_while_the_store_is_slow(make_drill):
    site = make_drill(3).site
    block = ("u", 0, (0,), noise((64,)))
    with tidepool.connect(site.file) as first, tidepool.connect(site.file) as second:
        sim = first.open("jet", fields=FIELDS)
        save(sim, 0, *block)
        published(site, "jet", 0)
        helpers = site.running()
        for helper in helpers:
            helper.kill()
        for helper in helpers:
            helper.start()
        save(sim, 1, *block)
        published(site, "jet", 1)
        again = second.open("jet", fields=FIELDS)
        site.break_store(Call.OPEN, delay_s=3)
        answer = again.send(0, *block)
        site.mend_files()
    if answer == tidepool.Outcome.IN_DOUBT:
        raise InDoubt


def test_its_retry_is_answered_although_the_store_stays_slow(make_drill):
    site = make_drill(3).site
    block = ("u", 0, (0,), noise((64,)))
    with tidepool.connect(site.file) as first, tidepool.connect(site.file) as second:
        sim = first.open("jet", fields=FIELDS)
        for step in 0, 1:
            save(sim, step, *block)
        published(site, "jet", 1)
        helpers = site.running()
        for helper in helpers:
            helper.kill()
        for helper in helpers:
            helper.start()
        save(sim, 2, *block)
        again = second.open("jet", fields=FIELDS)
        site.break_store(Call.OPEN, delay_s=2.5)
        is_saved = any(again.send(0, *block) == tidepool.Outcome.SAVED for _ in range(20))
        site.mend_files()
    assert is_saved
