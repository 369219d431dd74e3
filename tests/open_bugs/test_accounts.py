"""Files get owners or modes that lock the helpers or a user out."""

import os
import pwd
import sys

import pytest

from cli.test_killed_release import OLD, unpacked
from open_bugs.expecting import expect, expect_soon, open_bug
from support.build import BUILD, TIDEPOOL, run_program
from support.processes import wait_until
from usage.test_owners import SHARDS, Centre, centre  # noqa: F401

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


@open_bug("the folder of the ballast is root's")
def test_a_pool_that_root_set_up_drains_with_steps_behind_a_gap(made_by_root):
    made_by_root.machine.run(sys.executable, "-c", LEAVE_A_GAP, made_by_root.token(None))
    for helper in made_by_root.helpers:
        helper.terminate()
    expect_soon(lambda: all(helper.poll() == 0 for helper in made_by_root.helpers), 15, "the drains")


@open_bug("root acts as the store's owner only if the marker is not root's")
def test_a_user_opens_runs_after_root_has_set_up_the_pool_and_her_expiry(made_by_root):
    opening = [sys.executable, "-c", OPEN, made_by_root.token("ann")]
    made_by_root.machine.run(*opening, "first", 60)
    made_by_root.order(None, "expire", "--user", "ann", "--after", "30d", umask=0o022)
    made_by_root.order(None, "expire", "jet", "--keep-last", 100, umask=0o022)
    opened = made_by_root.machine.run(*opening, "next", 10, check=False)
    expect("Permission denied" not in opened.stderr, opened.stderr)
    assert opened.returncode == 0, opened.stderr


@open_bug("the new segment belongs to the caller")
@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_what_root_migrates_stays_with_the_helpers_account(tmp_path):
    account = pwd.getpwnam("nobody").pw_uid
    with unpacked(tmp_path, "killed", "cbc8131") as cluster:
        cluster.restore_etcd(cluster.dir / "backup")
        folders = [cluster.dir / name for name in OLD]
        run_program("chown", "-R", account, *folders)
        cluster.run("migrate", *folders)
        foreign = [file for folder in folders for file in folder.rglob("*") if file.stat().st_uid != account]
        expect(not foreign, foreign)


@open_bug("the shards' markers keep the umask")
def test_an_owner_reads_shards_that_were_made_with_a_strict_umask(centre):  # noqa: F811
    centre.run("service", "mkdir", *SHARDS.removeprefix("shards://").split("|"))
    centre.operate("up", "--helpers", 3, "--store", SHARDS, umask=0o027)
    centre.write("ann", "jet")
    shown = centre.run("ann", "/mnt/tidepool", "show", SHARDS, "jet", check=False)
    expect("Permission denied" not in shown.stderr, shown.stderr)
    assert shown.returncode == 0, shown.stderr


@open_bug("installed folders keep the umask")
def test_a_package_that_was_built_with_a_strict_umask_is_for_all_users(tmp_path):
    run_program("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", tmp_path, cwd=tmp_path, umask=0o027)
    entries = run_program("dpkg-deb", "--contents", *tmp_path.glob("tidepool_*.deb")).stdout.splitlines()
    assert entries
    closed = [entry for entry in entries if entry[7] != "r"]
    expect(not closed, closed)


@open_bug("a failed look-up counts as no such account")
def test_showing_the_readers_while_accounts_cannot_be_looked_up_shuts_nobody_out(centre):  # noqa: F811
    centre.machine.run("install", BUILD / "lib/libfailing_accounts.so", "/mnt/accounts.so")
    centre.run("service", "env", "LD_PRELOAD=/mnt/accounts.so", "ACCOUNTS_FAIL_IF=/mnt/outage",
               "/mnt/tidepool", "up", "/mnt/home/pool", "--helpers", 3, "--store", "/mnt/home/store")
    centre.up("/mnt/home/store")
    centre.write("ann", "jet")
    assert centre.readers("jet") == {"ann"}
    centre.machine.run("touch", "/mnt/outage")
    centre.operate("share", check=False)
    centre.machine.run("rm", "/mnt/outage")
    expect(centre.readers("jet") == {"ann"}, "the owner can no longer read")
