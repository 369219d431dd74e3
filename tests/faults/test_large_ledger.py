"""A ledger with many unpublished blocks is handed over while one of its members has a slow link."""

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
field = tidepool.Field((200_000,), "float32", 200_000, lossless=True)
sim = tidepool.connect(sys.argv[1], uplink="private").open("jet", fields={"u": field})
for block in range(votes):
    sim.put(0, "u", block, (block,), one)
sim.flush(timeout=120)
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


def test_a_drainer_with_a_slow_link_does_not_hold_the_run_up(make_drill):
    site = make_drill(5, namespaces=True).site
    command = [*site.network.on(0), "timeout", "180", sys.executable, "-c", RANK, site.file, "100000"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as rank:
        assert rank.stdout.readline()
        drainer = site.in_role("assembler", "jet")
        site.network.throttle(drainer.host, "50mbit")
        drainer.signal(signal.SIGTERM)
        site.await_replaced(drainer)
        longest = float(rank.communicate()[0])
    assert longest < 2
