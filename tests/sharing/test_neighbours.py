"""What one rank does, or many, costs the others of their uplink nothing."""

import contextlib
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest

import tidepool
from support.build import TIDEPOOL
from support.processes import is_stopped, wait_until
from support.uplinks import uplinks
from support.writing import noise, paused, published, save

BLOCKS, CELLS = 25, 1_200_000

# Each block but the last is sent from a thread of its own.
EAGER_RANK = f"""
import sys, numpy, tidepool
from concurrent.futures import ThreadPoolExecutor
with tidepool.connect(sys.argv[1], encode=sys.argv[2]) as pool, ThreadPoolExecutor({BLOCKS}) as threads:
    field = tidepool.Field(({BLOCKS * CELLS},), "float32", {BLOCKS}, lossless=True)
    sim = pool.open("eager", fields={{"u": field}})
    noise = numpy.random.default_rng(0).integers(2**30, size={CELLS}, dtype="uint32").view("float32")
    def save(block):
        while not sim.send(0, "u", block, (block * {CELLS},), noise):
            yield
    print("open", flush=True); input()
    sending = [save(block) for block in range({BLOCKS - 1})]
    for _ in range(2):
        list(threads.map(next, sending))
    saving = threads.map(list, sending)
    print("waiting", flush=True)
    list(saving)
"""


@pytest.mark.parametrize("encode", ["auto", "helper"])
def test_a_paused_rank_with_many_large_blocks_in_the_queue_holds_up_no_other(make_pool, encode):
    pool = make_pool(3)
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    with (tidepool.connect(pool.file, encode="helper") as client,
          subprocess.Popen([sys.executable, "-c", EAGER_RANK, pool.file, encode], **pipes) as eager):
        try:
            field = tidepool.Field((BLOCKS * CELLS,), "float32", BLOCKS, lossless=True)
            sim = client.open("eager", fields={"u": field})
            assert eager.stdout.readline() == "open\n"
            with paused(pool):
                print(file=eager.stdin, flush=True)
                assert eager.stdout.readline() == "waiting\n"
                eager.send_signal(signal.SIGSTOP)
            began = time.monotonic()
            save(sim, 0, "u", BLOCKS - 1, ((BLOCKS - 1) * CELLS,), np.ones(CELLS, "float32"))
            assert time.monotonic() - began < 2
            assert len(uplinks(pool.dir)) == 1
            eager.send_signal(signal.SIGCONT)
            assert eager.wait(60) == 0
        finally:
            eager.kill()
    assert published(pool, "eager", 0).analysis["u"]["count"] == BLOCKS * CELLS


LARGE_CELLS = 25 << 20
LARGE_RANK = f"""
import os, signal, sys, numpy, tidepool
sim = tidepool.connect(sys.argv[1], encode="helper").open(
    "large", fields={{"u": tidepool.Field(({4 * LARGE_CELLS},), "float32", 4, lossless=True)}})
block = int(sys.argv[2])
print("open", flush=True); input()
sim.send(0, "u", block, (block * {LARGE_CELLS},), numpy.zeros({LARGE_CELLS}, "float32"))
os.kill(os.getpid(), signal.SIGSTOP)
"""


def test_paused_ranks_that_owe_more_than_the_uplink_may_hold_delay_no_other(make_pool):
    """The uplink takes one block while the pool is stuck, and asks for the others after the ranks stop."""
    pool = make_pool(3)
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    with tidepool.connect(pool.file) as client, contextlib.ExitStack() as stack:
        field = tidepool.Field((4 * LARGE_CELLS,), "float32", 4, lossless=True)
        sim = client.open("large", fields={"u": field})
        ranks = []
        for block in "012":
            command = [sys.executable, "-c", LARGE_RANK, pool.file, block]
            ranks.append(stack.enter_context(subprocess.Popen(command, **pipes)))
            stack.callback(ranks[-1].kill)
            assert ranks[-1].stdout.readline() == "open\n"
        with paused(pool):
            for rank in ranks:
                print(file=rank.stdin, flush=True)
            wait_until(lambda: all(is_stopped(rank.pid) for rank in ranks), what="the ranks to stop")
        for step in range(5):
            time.sleep(0.5)
            save(sim, step, "u", 3, (3 * LARGE_CELLS,), noise(1 << 20))


@pytest.mark.alone
@pytest.mark.parametrize("encode, suspended_s", [("auto", 0), ("helper", 0), ("auto", 8)])
def test_an_uplink_of_128_ranks_with_large_incompressible_blocks_stays_small(make_pool, encode, suspended_s):
    """The pool is stuck. When it recovers, the ranks may be suspended, and owe the uplink their blocks."""
    pool = make_pool(4)
    record = pool.dir / "record.tsv"
    options = f"--simulations 1 --ranks 128 --steps 1 --kind noise --bound lossless --encode {encode}"
    peak_mb = 0
    command = [TIDEPOOL, "generate", pool.dir, "--record", record, *options.split()]
    with subprocess.Popen(command, process_group=0) as generator:
        try:
            wait_until(lambda: record.exists() and "\nstart" in record.read_text(), 120, "the ranks")
            [uplink] = uplinks(pool.dir)
            with paused(pool):
                wait_until(lambda: record.read_text().count("\tbusy\t") >= 3 * 128, 120, "refusals")
                os.killpg(generator.pid, signal.SIGSTOP)
            time.sleep(suspended_s)
            os.killpg(generator.pid, signal.SIGCONT)
            while generator.poll() is None:
                with contextlib.suppress(OSError, IndexError):
                    status = Path(f"/proc/{uplink}/status").read_text()
                    peak_mb = int(re.findall(r"VmHWM:\s*(\d+) kB", status)[0]) * 1024 / 1e6
                time.sleep(0.05)
        finally:
            generator.kill()
    print(f"the uplink took {peak_mb:.0f} MB")
    assert generator.returncode == 0 and 8 < peak_mb < 256
