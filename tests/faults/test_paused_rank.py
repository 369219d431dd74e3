"""A rank is stopped and continued at random moments of its sends."""

import os
import random
import select
import signal
import subprocess
import sys
import time

import pytest

from support.processes import is_stopped, wait_until

# Some outlast the time to stage a block, the time to answer, and the time for which a retry keeps its place.
PAUSES_S = [0, 0.01] * 20 + [0.2, 0.6, 1.3, 2.2]

# It writes the first letter of each answer.
RANK = """
import itertools, os, sys, numpy, tidepool
values = numpy.ones(64, "float32")
fields = {"u": tidepool.Field((64 * 500_000,), "float32", 500_000, lossless=True)}
sim = tidepool.connect(sys.argv[1], uplink=sys.argv[2]).open("jet", fields=fields)
for block in itertools.count():
    while not (outcome := sim.send(0, "u", block, (64 * block,), values)):
        os.write(1, outcome.name[:1].encode())
    os.write(1, b"S")
"""


def answers_within(rank, seconds):
    return os.read(rank.stdout.fileno(), 1 << 16) if select.select([rank.stdout], [], [], seconds)[0] else b""


@pytest.mark.parametrize("uplink", ["shared", "private"])
def test_a_paused_rank_has_its_answer_within_two_seconds_of_waking(make_drill, uplink):
    site = make_drill(3).site
    command = [*site.network.on(0), sys.executable, "-c", RANK, site.file, uplink]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as rank:
        try:
            assert answers_within(rank, 60)
            for pause in PAUSES_S:
                time.sleep(random.uniform(0, 0.01))
                rank.send_signal(signal.SIGSTOP)
                wait_until(lambda: is_stopped(rank.pid), what="the rank to stop")
                time.sleep(pause)
                answers_within(rank, 0)
                rank.send_signal(signal.SIGCONT)
                assert answers_within(rank, 2), f"no answer after a pause of {pause} s"
            wait_until(lambda: b"S" in answers_within(rank, 0), 10, "a further block to be saved")
        finally:
            rank.kill()
