"""A restarted job sends its last steps again while its user is at the quota."""

import itertools

from faults.conftest import make_drill, make_site  # noqa: F401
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
