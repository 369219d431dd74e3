"""A restarted job sends its last steps again while its user is at the quota."""

import itertools

import numpy as np
import pytest

import tidepool
from faults.conftest import make_drill, make_site  # noqa: F401
from open_bugs.expecting import expect, open_bug
from support.sized_runs import KIB, Noise
from support.writing import paused, published, save


def test_a_restart_at_the_quota_is_not_told_that_a_published_block_is_busy(make_site, connect):  # noqa: F811
    site = make_site(3)
    site.run("quota", "ann", "--store", "2MB")
    token = site.token("ann")
    first = Noise(connect(token), 1, 256 * KIB, run="r")
    next(step for step in itertools.count() if first.is_refused(step, 0, "over the quota", 3))
    published(site, "jet", 1)
    assert not Noise(connect(token), 1, 256 * KIB, run="r").is_refused(0, 0, "", 0)


def test_a_saved_block_of_an_unpublished_step_is_not_busy_at_the_quota(make_site, connect):  # noqa: F811
    site = make_site(3)
    site.run("quota", "ann", "--store", "2MB")
    token = site.token("ann")
    first = Noise(connect(token), 2, 256 * KIB, run="r")
    first.save(1)
    filler = Noise(connect(token), 1, 256 * KIB, name="filler")
    next(step for step in itertools.count() if filler.is_refused(step, 0, "over the quota", 3))
    restart = Noise(connect(token), 2, 256 * KIB, run="r")
    other = np.zeros(64 * KIB, "uint32")
    assert not restart.is_refused(1, 0, "", 0)
    assert restart.sim.send(1, "f", 1, (len(other),), other) is tidepool.Outcome.BUSY
    with pytest.raises(tidepool.Conflict):
        restart.sim.send(1, "f", 0, (0,), other)


def test_a_block_of_a_finished_run_is_not_busy_at_the_quota(make_pool, connect):
    pool = make_pool(3)
    fields = {"u": tidepool.Field((1,), "int8", 1)}
    block = 0, "u", 0, (0,), np.ones(1, "int8")
    first = connect(pool.file).open("jet", fields=fields)
    first.put(*block)
    first.finish(0)
    restart = connect(pool.file).open("jet", fields=fields)
    with paused(pool):
        assert restart.send(*block) is tidepool.Outcome.IN_DOUBT
    save(restart, *block)


@open_bug("a silent pool says nothing of it")
def test_a_block_that_a_rival_has_saved_since_is_not_busy_at_the_quota(make_pool, connect):
    pool = make_pool(3)
    fields = {"u": tidepool.Field((2,), "int8", 2)}
    one, rival = (connect(pool.file).open("jet", fields=fields) for _ in (0, 1))
    block = 0, "u", 0, (0,), np.ones(1, "int8")
    rival.put(*block)
    rival.flush()
    with paused(pool):
        expect(one.send(*block) is not tidepool.Outcome.BUSY, "it is busy")
