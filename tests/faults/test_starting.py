"""Helpers start side by side, and so do the tests' pools."""

import contextlib
import random

from faults.rig.network import Loopback


def test_helpers_that_start_at_once_all_serve(make_drill):
    """With new folders, and then again in those that a kill has left."""
    site = make_drill(12).site
    helpers = site.running()
    for _ in range(2):
        for helper in helpers:
            helper.kill()
        for helper in helpers:
            helper.start()
        for helper in helpers:
            helper.await_serving()


def test_two_pools_that_draw_the_same_addresses_do_not_share_them():
    seed = random.SystemRandom().random()
    with (contextlib.closing(Loopback(random.Random(seed))) as first,
          contextlib.closing(Loopback(random.Random(seed))) as second):
        assert first.address(1) != second.address(1)
