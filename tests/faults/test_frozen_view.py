"""The one helper that is left of a rank's view has lost etcd, and takes that view for the newest."""

import json
import subprocess
import sys

import pytest

from support.build import TIDEPOOL, run_program
from support.processes import wait_until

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


@pytest.fixture
def site(make_drill):
    """The first seed has lost etcd. It believes in helpers 1 to 4, and the pool is 5 to 8."""
    site = make_drill(4, namespaces=True).site
    frozen, *leavers = site.running()
    site.network.cut(frozen.host, others=[0])
    site.grow(4)
    site.drain(leavers)
    site.await_state(frozen, "silent")
    return site


def command_line(site, command, *args):
    """On a machine that reaches every helper."""
    return [*site.network.on(RANKS_HOST), TIDEPOOL, command, site.file, *args]


def test_status_and_seeds_ask_another_helper(site):
    _, *new = site.running()
    status = json.loads(run_program(*command_line(site, "status", "--json")).stdout)
    active = {helper["id"] for helper in status["helpers"] if helper["state"] == "active"}
    assert active == {helper.id for helper in new}
    assert status["view_doubt"] is None and status["etcd"]["ok"]
    run_program(*command_line(site, "seeds"))
    hosts = {seed.partition(":")[0] for seed in site.settings()["seeds"]}
    assert hosts == {site.network.address(helper.host) for helper in new}


def test_with_no_other_helper_to_ask_status_says_so_and_seeds_writes_nothing(site):
    for helper in site.running()[1:]:
        site.network.cut(helper.host, others=[RANKS_HOST])
    status = json.loads(run_program(*command_line(site, "status", "--json", "--brief")).stdout)
    assert "etcd" in status["view_doubt"]
    before = site.file.read_text()
    done = run_program(*command_line(site, "seeds"), check=False)
    assert done.returncode != 0 and "may be old" in done.stderr and site.file.read_text() == before


def test_autoscale_counts_the_helpers_that_are_there(site, tmp_path):
    _, *new = site.running()
    hook, told = tmp_path / "hook", tmp_path / "told"
    hook.write_text(f'#!/bin/sh\necho $TIDEPOOL_ACTIVE_HELPERS > {told}.new && mv {told}.new {told}\n')
    hook.chmod(0o755)
    with subprocess.Popen(command_line(site, "autoscale", "--min=6", "--max=8", "--hook", hook)) as autoscale:
        try:
            wait_until(told.exists, what="the hook to run")
        finally:
            autoscale.kill()
    assert set(told.read_text().split()) == {helper.id for helper in new}


def test_forget_turns_to_a_helper_that_is_no_seed(make_drill):
    site = make_drill(4, namespaces=True).site
    frozen, dead, *_ = site.running()
    site.network.cut(frozen.host, others=[0])
    dead.kill()
    site.await_state(dead, "silent")
    for host in range(2, 5):
        site.file.write_text(site.file.read_text().replace(f'"{site.network.address(host)}:', '"127.0.0.1:'))
    run_program(*command_line(site, "forget", dead.id))
