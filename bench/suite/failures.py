"""What bearing two failures adds to a burst that links limit."""

import dataclasses
from collections.abc import Callable
from functools import partial

from suite import links
from suite.machines import Cluster
from suite.setting import Figures, Setting


def two_over_one(load: Callable[[links.Senders], links.Outcome], setting: Setting,
                 shape: links.Shape = links.Shape(helpers=10),
                 fault: Callable[[Cluster], None] | None = None) -> Figures:
    """The same burst on a pool that bears one failure, and on one that bears two."""
    one, two = (links.burst(load, setting, dataclasses.replace(shape, failures=failures), fault)
                for failures in (1, 2))
    return {"stall_ratio": two["stall_max_s"] / one["stall_max_s"],
            **{f"{name}_{key}": figures[key]
               for key in ("stall_max_s", "wire_over_compressed", "visible_max_s")
               for name, figures in (("one", one), ("two", two))}}


SCENARIOS: dict[str, Callable[[Setting], Figures]] = {
    "two-stripes": partial(two_over_one, links.generator),
    "two-stripes-ranks": partial(two_over_one, links.real_ranks),
    "two-stripes-smallest": partial(two_over_one, links.generator, shape=links.Shape(helpers=5)),
    # A rank with an uplink of its own has no other records to share parity with. The links are faster,
    # so that a burst ends before the next.
    "two-copies": partial(two_over_one, partial(links.generator, uplink="private"),
                          shape=links.Shape(helpers=10, mbit_s_a_rank=12)),
    # Three copies fit these links only once they have shrunk.
    "two-copies-full": partial(two_over_one, partial(links.generator, uplink="private")),
    "two-paused": partial(two_over_one, links.generator, fault=links.pause_one),
}
