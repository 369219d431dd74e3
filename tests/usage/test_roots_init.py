"""Root sets up a pool whose helpers have an account of their own."""

import sys

import pytest

from support.build import TIDEPOOL
from support.processes import wait_until
from usage.test_owners import Centre

ETCD = "http://127.0.0.1:2379"
SEEDS = [f"127.0.0.1:{port}" for port in (7401, 7402, 7403)]

OPEN = """
import sys, tidepool
tidepool.connect(sys.argv[1], open_timeout=int(sys.argv[3])).open("jet", sys.argv[2], writer=0, writers=1)
"""
LEAVE_A_GAP = """
import numpy, sys, tidepool
with tidepool.connect(sys.argv[1]) as pool:
    sim = pool.open("jet", "r", fields={"f": tidepool.Field((8 << 17,), "uint32", 8)})
    for number in range(1, 96):
        step, block = divmod(number, 8)
        values = numpy.random.default_rng(number).integers(1 << 32, size=1 << 17, dtype="uint32")
        sim.put(step, "f", block, (block << 17,), values)
"""


@pytest.fixture
def made_by_root(make_machine):
    """Root has run `init` on a folder of the account `service`, which runs the `helpers`."""
    made = Centre(make_machine("centre", ""))
    machine = made.machine
    machine.start("etcd", "--data-dir=/mnt/etcd", f"--listen-client-urls={ETCD}",
                  f"--advertise-client-urls={ETCD}")
    wait_until(lambda: "ready to serve client" in (machine.dir / "log").read_text(), what="etcd to start")
    machine.shell(f"""install -d -o service /mnt/home/store
        {TIDEPOOL} init /mnt/home/pool --etcd {ETCD} --store /mnt/home/store --seeds {",".join(SEEDS)}
        chown -R service /mnt/home/pool""", umask=0o022)
    for number, seed in enumerate(SEEDS):
        machine.start("setpriv", "--reuid=service", "--regid=service", "--init-groups", "--pdeathsig=KILL",
                      "env", "-C", "/", "/mnt/tidepool", "helper", "/mnt/home/pool",
                      "--dir", f"/mnt/home/h{number}", "--domain", f"d{number}", "--listen", seed)
    made.helpers = machine.processes[-len(SEEDS):]
    wait_until(lambda: (machine.dir / "log").read_text().count("serving as") == len(SEEDS), 60, "helpers")
    return made


@pytest.mark.parametrize("ballast_is_roots", [False, True])
def test_a_pool_that_root_set_up_drains_with_steps_behind_a_gap(made_by_root, ballast_is_roots):
    if ballast_is_roots:  # As an earlier release left it.
        made_by_root.machine.run("chown", "-R", "root", "/mnt/home/store/.ballast")
    made_by_root.machine.run(sys.executable, "-c", LEAVE_A_GAP, made_by_root.token(None))
    for helper in made_by_root.helpers:
        helper.terminate()
    wait_until(lambda: all(helper.poll() == 0 for helper in made_by_root.helpers), 15, "the drains")


def test_a_user_opens_runs_after_root_has_set_up_the_pool_and_her_expiry(made_by_root):
    opening = [sys.executable, "-c", OPEN, made_by_root.token("ann")]
    made_by_root.machine.run(*opening, "first", 60)
    made_by_root.order(None, "expire", "--user", "ann", "--after", "30d", umask=0o022)
    made_by_root.order(None, "expire", "jet", "--keep-last", 100, umask=0o022)
    opened = made_by_root.machine.run(*opening, "next", 10, check=False)
    assert "Permission denied" not in opened.stderr, opened.stderr
    assert opened.returncode == 0, opened.stderr


SAVE_A_BLOCK = """
import numpy, sys, tidepool
with tidepool.connect(sys.argv[1], open_timeout=20) as pool:
    sim = pool.open("jet", "r", fields={"f": tidepool.Field((16,), "uint32", 2)})
    block = int(sys.argv[2])
    sim.put(0, "f", block, (8 * block,), numpy.arange(8, dtype="uint32"))
    sim.flush(20)
"""


def test_pools_of_two_accounts_that_share_a_group_pass_a_run_on(make_machine):
    machine = Centre(make_machine("centre", "")).machine
    machine.shell("install -d -m 2775 -g climate /mnt/both /mnt/both/store")
    for block, account in enumerate(["ann", "bo"]):
        command = ["setpriv", "--reuid", account, "--regid", account, "--groups", "climate",
                   "env", "-C", "/", "-u", "TMPDIR", "/mnt/tidepool"]
        pool = f"/mnt/both/{account}"
        machine.run(*command, "up", pool, "--helpers", 3, "--store", "/mnt/both/store", umask=0o002)
        try:
            machine.run(sys.executable, "-c", SAVE_A_BLOCK, f"{pool}/pool.toml", block)
        finally:
            machine.run(*command, "down", pool, umask=0o002)
    machine.run(TIDEPOOL, "show", "/mnt/both/store", "jet", "--step", 0)
