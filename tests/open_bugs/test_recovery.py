"""Runs and their ledgers after a loss, a restore, an upgrade or an outage of etcd."""

import os
import shutil
import socket
import subprocess
import sys
import time

import tidepool
from cli.test_killed_release import OLD, unpacked
from faults.rig.members import HELPER_PORT
from faults.rig.shim import Call, Shim
from open_bugs.expecting import expect, expect_soon, open_bug
from support.build import run_program
from support.processes import wait_until
from support.sized_runs import KIB, Noise, steps_of, write_step
from support.writing import published

TIME_OPEN = """
import os, sys, time, tidepool
began = time.monotonic()
sim = tidepool.connect(sys.argv[1], uplink="private").open("jet", writer=0, writers=1)
print(time.monotonic() - began, flush=True)
os._exit(0)
"""


@open_bug("nothing but the writer's connection checks that numbers rise")
def test_whole_steps_stay_in_order_after_forget_has_left_a_gap(make_site, connect):
    site = make_site(6)
    sim = connect(site.file).open("jet", writer=0, writers=1)
    write_step(sim, 10)
    published(site, "jet", 10)
    members = site.ledger_members("jet")
    away = site.store.rename(site.dir / "away")
    write_step(sim, 20)
    for member in members:
        member.destroy()
    away.rename(site.store)
    for member in members:
        wait_until(lambda: site.run("forget", member.id, check=False).returncode == 0, 60, "`forget`")
    try:
        write_step(sim, 30)
        write_step(connect(site.file).open("jet", writer=0, writers=1), 40)
    except (tidepool.Conflict, tidepool.Closed):
        assert steps_of(site) == [10]
        return
    wait_until(lambda: len(steps_of(site)) >= 3, what="the saved steps")
    expect(steps_of(site) == sorted(steps_of(site)), steps_of(site))


@open_bug("only `migrate` notes the runs that an earlier release parked")
def test_status_lists_the_unpublished_runs_of_a_stopped_pool_that_was_upgraded(tmp_path):
    with unpacked(tmp_path, "stopped", "cbc8131") as cluster:
        cluster.restore_etcd(cluster.dir / "backup")
        cluster.start(*OLD)
        expect_soon(lambda: cluster.status()["simulations"], 8, "the run to be listed")


@open_bug("a member counts as alive while anything listens at its address")
def test_a_member_that_restarts_while_etcd_is_down_is_replaced(make_site, connect):
    site = make_site(5)
    run = Noise(connect(site.file), 1, KIB)
    run.save(0)
    first, second, third = site.ledger_members("jet")
    site.etcd[0].kill()
    with second.paused(), third.paused():  # So that it is back before they look, on a slow machine too.
        first.kill()
        first.start()
        wait_until(lambda: listens(site, first), what="the new process to listen")
    time.sleep(6)
    run.save(1)
    second.kill()
    expect(not run.is_refused(2, 0, "", 8), tidepool.last_error())


@open_bug("`up` gives new helpers the ids of the lost ones")
def test_a_run_goes_on_in_a_local_pool_whose_helpers_are_restored_from_before_it(
        make_pool, connect, tmp_path):
    pool = make_pool()
    pool.kill()
    for name in "etcd", "helpers":
        run_program("cp", "-a", pool.dir / name, tmp_path)
    Noise(connect(pool.up().file), 1, KIB).save(0)
    published(pool, "jet", 0)
    pool.kill()
    for name in "etcd", "helpers":
        shutil.rmtree(pool.dir / name)
        shutil.move(tmp_path / name, pool.dir)
    run = Noise(connect(pool.up().file), 1, KIB)

    def forget_and_send():
        for helper in pool.status()["helpers"]:
            pool.run("forget", helper["id"], check=False)
        return not run.is_refused(1, 0, "", 0)

    expect_soon(forget_and_send, 12, "a block to be saved")


@open_bug("a holder posts the epoch that it last knew")
def test_runs_that_finished_and_were_archived_while_etcd_was_down_do_not_return(make_site):
    site, names = make_site(8), [f"r{number}" for number in range(24)]
    site.etcd[0].kill()
    for name in names:
        with tidepool.connect(site.file, uplink="private") as client:
            run = Noise(client, 12, KIB, run=name)
            run.save(0, range(12))
            run.sim.finish(0, 60)
    for name in names:
        wait_until(tidepool.results(site.store).run("jet", name).closed, 60, "the run to close")
    time.sleep(8)  # Their ledgers' members forget them.
    for name in names:
        (site.store / "jet" / name).rename(site.dir / name)
    site.etcd[0].start()
    wait_until(lambda: not site.status("--brief")["view_doubt"], 60, "etcd")
    time.sleep(5)
    expect_soon(lambda: not any(run["ledger"] for run in site.status("--brief")["simulations"]), 5,
                "the pool to let the runs go")


@open_bug("the check that follows is refused, and wakes no run")
def test_open_is_quick_if_its_run_is_parked_meanwhile(make_pool, tmp_path):
    pool, shim = make_pool(3, "--idle-time", 1), Shim(tmp_path / "rule")
    shim.set(Call.REQUEST, "<82>", delay_s=60)  # The CHECK that follows OPEN.
    with subprocess.Popen([sys.executable, "-c", TIME_OPEN, pool.file], stdout=subprocess.PIPE,
                          env={**os.environ, **shim.variables}) as job:
        try:
            shim.await_strike()
            run = tidepool.results(pool.store)["jet"]
            wait_until(lambda: run.state() == "idle", what="the run to be parked")
        finally:
            shim.clear()
        expect((took := float(job.stdout.readline())) < 2.8, f"it took {took:.1f} s")


def listens(site, helper):
    with socket.socket() as probe:
        return probe.connect_ex((site.network.address(helper.host), HELPER_PORT)) == 0
