"""Machines that are switched off answer no packet, and close no link."""

import contextlib
import signal
import subprocess
import sys
import time

import pytest

pytestmark = pytest.mark.alone
LIMIT_S = 2
TCP_PAUSE_S = 2  # The longest between two tries to connect.

# Each rank has its own uplink, as if it had its own machine. For each line that is typed, all send a step,
# and the time at which the last was saved is printed.
RANKS = """
import sys, time, numpy, tidepool
from concurrent.futures import ThreadPoolExecutor
shape = (int(sys.argv[3]),) * 2
fields = {"u": tidepool.Field(shape, "float32", 1, lossless=True)}
pools = [tidepool.connect(sys.argv[1], uplink="private") for _ in range(int(sys.argv[2]))]
sims = [pool.open(f"jet{number}", fields=fields) for number, pool in enumerate(pools)]
def save(sim):
    while not sim.send(step, "u", 0, (0, 0), numpy.random.default_rng(step).random(shape, "float32")):
        time.sleep(0.01)
for step, _ in enumerate(sys.stdin):
    with ThreadPoolExecutor(len(sims)) as threads:
        list(threads.map(save, sims))
    print(time.monotonic(), flush=True)
"""


class Ranks:
    def __init__(self, site, count, side=64):
        command = [*site.network.on(0), "timeout", "180", sys.executable, "-c", RANKS, site.file, str(count),
                   str(side)]
        self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def send(self):
        print(file=self._process.stdin, flush=True)
        return time.monotonic()

    def await_saved(self):
        return float(self._process.stdout.readline())

    def close(self):
        self._process.terminate()
        self._process.communicate()


def test_no_block_waits_for_helpers_that_have_drained_and_gone_dark(make_drill):
    site = make_drill(32, namespaces=True).site
    with contextlib.closing(Ranks(site, 24)) as ranks:
        ranks.send()
        ranks.await_saved()
        leavers = site.running()[4:]
        site.drain(leavers)
        site.run("seeds")
        for helper in leavers:
            site.network.cut(helper.host)
        began = ranks.send()
        assert ranks.await_saved() - began < LIMIT_S


def test_senders_go_on_soon_after_every_machine_has_lost_power(make_drill):
    site = make_drill(5, namespaces=True).site
    with contextlib.closing(Ranks(site, 12, side=512)) as ranks:  # Such blocks have links of their own.
        for _ in range(4):
            ranks.send()
            ranks.await_saved()
        helpers = site.running()
        for helper in helpers:
            helper.signal(signal.SIGSTOP)
        ranks.send()
        for helper in helpers:
            site.network.cut(helper.host)
            helper.kill()
        time.sleep(7)
        for helper in helpers:
            site.network.mend(helper.host)
            helper.start()
        for helper in helpers:
            helper.await_serving()
        back = time.monotonic()
        assert ranks.await_saved() - back < TCP_PAUSE_S + LIMIT_S
