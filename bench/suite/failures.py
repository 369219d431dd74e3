"""What bearing two failures adds to a burst that links limit."""

from collections.abc import Callable
from functools import partial

from suite import links
from suite.machines import Cluster
from suite.setting import Figures, Setting


def two_over_one(load: Callable[[links.Senders], links.Outcome], setting: Setting, helpers: int = 10,
                 fault: Callable[[Cluster], None] | None = None) -> Figures:
    """The same burst on a pool that bears one failure, and on one that bears two."""
    one, two = (links.burst(load, setting, links.Shape(helpers=helpers, failures=failures), fault)
                for failures in (1, 2))
    return {"stall_ratio": two["stall_max_s"] / one["stall_max_s"],
            **{f"{name}_{key}": figures[key]
               for key in ("stall_max_s", "wire_over_compressed", "visible_max_s")
               for name, figures in (("one", one), ("two", two))}}


SCENARIOS: dict[str, Callable[[Setting], Figures]] = {
    "two-stripes": partial(two_over_one, links.generator),
    "two-stripes-ranks": partial(two_over_one, links.real_ranks),
    "two-stripes-smallest": partial(two_over_one, links.generator, helpers=5),
    # A rank with an uplink of its own has no other records to share parity with.
    "two-copies": partial(two_over_one, partial(links.generator, uplink="private")),
    "two-paused": partial(two_over_one, links.generator, fault=links.pause_one),
}
