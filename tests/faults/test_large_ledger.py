"""A ledger with many unpublished blocks is handed over."""

import signal
import subprocess
import sys

import pytest

pytestmark = pytest.mark.alone

# Step 0 never gets its last block. Once the backlog is in, it prints the longest wait of the sends that it
# makes until its input ends.
RANK = """
import os, select, sys, time, numpy, tidepool
votes, one = int(sys.argv[2]), numpy.ones(1, "float32")
field = tidepool.Field((520_000,), "float32", 520_000, lossless=True)
sim = tidepool.connect(sys.argv[1], uplink="private").open("jet", fields={"u": field})
for block in range(votes):
    sim.put(0, "u", block, (block,), one)
sim.flush(timeout=int(sys.argv[3]))
print(flush=True)
longest = 0
while not select.select([sys.stdin], [], [], 0.02)[0]:
    block, began = block + 1, time.monotonic()
    while not sim.send(0, "u", block, (block,), one):
        pass
    longest = max(longest, time.monotonic() - began)
print(longest, flush=True)
os._exit(0)
"""


def longest_wait_in_a_drain(site, votes, rate=None, saving_s=120):
    command = [*site.network.on(0), "timeout", str(saving_s + 60), sys.executable, "-c", RANK, site.file,
               str(votes), str(saving_s)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as rank:
        assert rank.stdout.readline()
        drainer = site.in_role("assembler", "jet")
        if rate:
            site.network.throttle(drainer.host, rate)
        drainer.signal(signal.SIGTERM)
        site.await_replaced(drainer)
        return float(rank.communicate()[0])


def test_a_drainer_with_a_slow_link_does_not_hold_the_run_up(make_drill):
    assert longest_wait_in_a_drain(make_drill(5, namespaces=True).site, 100_000, "50mbit") < 2


@pytest.mark.slow
def test_the_largest_ledger_is_handed_over_within_two_seconds(make_drill):
    assert longest_wait_in_a_drain(make_drill(5).site, 500_000, saving_s=400) < 2
