"""One faulty helper does not hold up the opening of a run."""

import sys

from support.build import run_program

RANKS_HOST = 100
RANK = """
import sys, time, tidepool
from concurrent.futures import ThreadPoolExecutor
def open_run(_):
    with tidepool.connect(sys.argv[1], uplink="private") as pool:
        began = time.monotonic()
        pool.open("jet", "r", fields={"u": tidepool.Field((1,), "float32", 1, lossless=True)})
        return time.monotonic() - began
print(*ThreadPoolExecutor(24).map(open_run, range(24)))
"""


def test_a_helper_that_only_ranks_can_reach_and_so_knows_of_no_new_run(make_drill):
    site = make_drill(4, namespaces=True).site
    frozen, *others = site.running()
    site.network.cut(frozen.host, others=[0, *(helper.host for helper in others)])
    times = run_program(*site.network.on(RANKS_HOST), sys.executable, "-c", RANK, site.file).stdout.split()
    assert max(map(float, times)) < 2, times
