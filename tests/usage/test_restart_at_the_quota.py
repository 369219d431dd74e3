"""A restarted job sends its last steps again while its user is at the quota."""

import itertools

from faults.conftest import make_drill, make_site  # noqa: F401
from open_bugs.expecting import expect, open_bug
from support.sized_runs import KIB, Noise
from support.writing import published


def test_a_restart_at_the_quota_is_not_told_that_a_published_block_is_busy(make_site, connect):  # noqa: F811
    site = make_site(3)
    site.run("quota", "ann", "--store", "2MB")
    token = site.token("ann")
    first = Noise(connect(token), 1, 256 * KIB, run="r")
    next(step for step in itertools.count() if first.is_refused(step, 0, "over the quota", 3))
    published(site, "jet", 1)
    assert not Noise(connect(token), 1, 256 * KIB, run="r").is_refused(0, 0, "", 0)


@open_bug("the refusal comes before the ledger is asked")
def test_nor_that_a_saved_block_of_an_unpublished_step_is(make_site, connect):  # noqa: F811
    site = make_site(3)
    site.run("quota", "ann", "--store", "2MB")
    token = site.token("ann")
    first = Noise(connect(token), 2, 256 * KIB, run="r")
    first.save(1)
    filler = Noise(connect(token), 1, 256 * KIB, name="filler")
    next(step for step in itertools.count() if filler.is_refused(step, 0, "over the quota", 3))
    expect(not Noise(connect(token), 2, 256 * KIB, run="r").is_refused(1, 0, "", 0), "it is busy")
