"""The one helper that is left of a rank's view has lost etcd, and takes that view for the newest."""

import subprocess
import sys

import pytest

from support.build import TIDEPOOL, run_program

RANKS_HOST = 100
RANK = """
import sys, time, numpy, tidepool
with tidepool.connect(sys.argv[1]) as pool:
    sim = pool.open("jet", fields={"u": tidepool.Field((1,), "float32", 1, lossless=True)})
    for step in range(2):
        deadline = time.monotonic() + 15
        while not (answer := sim.send(step, "u", 0, (0,), numpy.ones(1, "float32"))):
            if time.monotonic() > deadline:
                break
        print(answer.name, flush=True)
        sys.stdin.readline()
"""


def test_a_running_rank_finds_the_new_helpers_through_the_seeds(make_drill):
    site = make_drill(4, namespaces=True).site
    frozen, *leavers = site.running()
    command = [*site.network.on(RANKS_HOST), sys.executable, "-c", RANK, site.file]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as rank:
        try:
            assert rank.stdout.readline() == "SAVED\n"
            site.network.cut(frozen.host, others=[0])
            site.grow(4)
            site.drain(leavers)
            print(file=rank.stdin, flush=True)
            assert rank.stdout.readline() == "SAVED\n"
        finally:
            rank.kill()


@pytest.mark.xfail(strict=False, raises=LookupError, reason="a helper never says that its view is old")
def test_seeds_does_not_keep_helpers_that_have_drained(make_drill):
    site = make_drill(4, namespaces=True).site
    frozen, *leavers = site.running()
    site.network.cut(frozen.host, others=[0])
    site.grow(4)
    site.drain(leavers)
    run_program(*site.network.on(RANKS_HOST), TIDEPOOL, "seeds", site.file)
    hosts = {seed.partition(":")[0] for seed in site.settings()["seeds"]}
    if kept := hosts & {site.network.address(helper.host) for helper in leavers}:
        raise LookupError(f"{kept} have drained")
