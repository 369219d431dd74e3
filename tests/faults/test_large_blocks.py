"""One helper fails while it writes the largest block to its disk."""

import json
import signal
import subprocess
import sys

import pytest

from faults.rig.shim import Call
from support.processes import wait_until

pytestmark = pytest.mark.whole_machine  # The disk must have the same load with the fault as without it.

# For each line of its input it saves a block of 128 MiB, beside the tiny blocks of another run. It prints how
# long that took, and the other run's longest wait.
RANK = """
import itertools, json, sys, time, numpy, tidepool
from concurrent.futures import ThreadPoolExecutor
values = numpy.random.default_rng(1).random(1 << 25, "float32")
pool = tidepool.connect(sys.argv[1], encode=sys.argv[2])
large, small = (pool.open(name, fields={"u": tidepool.Field((cells,), "float32", 1, lossless=True)})
                for name, cells in (("large", values.size), ("small", 8)))
def save(run, step, data):
    began = time.monotonic()
    while run.send(step, "u", 0, (0,), data) != tidepool.Outcome.SAVED:
        pass
    return time.monotonic() - began
small_steps = itertools.count()
for step, _ in enumerate(sys.stdin):
    saving, waits = ThreadPoolExecutor().submit(save, large, step, values), [0]
    while not saving.done():
        waits.append(save(small, next(small_steps), values[:8]))
        time.sleep(0.05)
    print(json.dumps([saving.result(), max(waits)]), flush=True)
"""
WRITE_OF_THE_BLOCK = 30  # The other run's writes are far fewer.


def paused(site, victim):
    victim.signal(signal.SIGSTOP)


def cut_off(site, victim):
    site.network.cut(victim.host)
    victim.shim.clear()


def hung_disk(site, victim):
    pass


@pytest.mark.parametrize("encode", ["rank", "helper"])
@pytest.mark.parametrize("fault", [paused, cut_off, hung_disk])
def test_it_adds_under_two_seconds_to_that_block_and_to_another_run(make_drill, fault, encode):
    site = make_drill(3, namespaces=fault is cut_off).site
    command = [*site.network.on(0), "timeout", "120", sys.executable, "-c", RANK, site.file, encode]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as rank:
        def waits():
            return json.loads(rank.stdout.readline())

        print(file=rank.stdin, flush=True)
        calm, _ = waits()
        helpers = site.running()
        for helper in helpers:
            helper.shim.set(Call.WRITE, f"{helper.dir}/", skipped=WRITE_OF_THE_BLOCK, delay_s=600)
        print(file=rank.stdin, flush=True)
        victim = wait_until(lambda: next((helper for helper in helpers if helper.shim.has_struck()), None))
        for helper in set(helpers) - {victim}:
            helper.shim.clear()
        fault(site, victim)
        struck, other_run = waits()
        rank.terminate()
    print(f"{calm:.2f} s without the fault, {struck:.2f} s with it, and {other_run:.2f} s for the other run")
    assert struck - calm < 2 and other_run < 2
