"""Runs and their ledgers after a loss, a restore, an upgrade or an outage of etcd."""

import errno
import os
import shutil
import socket
import subprocess
import sys
import time

import pytest

import tidepool
from cli.test_killed_release import OLD, unpacked
from faults.rig.members import HELPER_PORT
from faults.rig.shim import Call, Shim
from support.bucket import serve_bucket
from support.build import run_program
from support.etcd import set_space_alarm
from support.layout import RunPaths
from support.processes import kill_and_wait, wait_until
from support.sized_runs import KIB, Noise, steps_of, write_step
from support.small_run import assert_published, open_run, save
from support.writing import published
from writer.ranks import under_srun

TIME_OPEN = """
import os, sys, time, tidepool
began = time.monotonic()
sim = tidepool.connect(sys.argv[1], uplink="private").open("jet", writer=0, writers=1)
print(time.monotonic() - began, flush=True)
os._exit(0)
"""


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
    assert steps_of(site) == sorted(steps_of(site)), steps_of(site)


def test_status_lists_the_unpublished_runs_of_a_stopped_pool_that_was_upgraded(tmp_path):
    with unpacked(tmp_path, "stopped", "cbc8131") as cluster:
        cluster.restore_etcd(cluster.dir / "backup")
        cluster.start(*OLD)
        wait_until(lambda: cluster.status()["simulations"], 8, "the run to be listed")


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
    assert not run.is_refused(2, 0, "", 8), tidepool.last_error()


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

    wait_until(forget_and_send, 12, "a block to be saved")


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
    wait_until(lambda: not any(run["ledger"] for run in site.status("--brief")["simulations"]), 5,
               "the pool to let the runs go")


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
        assert (took := float(job.stdout.readline())) < 2.8, f"it took {took:.1f} s"


def listens(site, helper):
    with socket.socket() as probe:
        return probe.connect_ex((site.network.address(helper.host), HELPER_PORT)) == 0


def test_down_outlasts_many_unpublished_steps_in_a_slow_bucket(make_pool, connect, monkeypatch):
    with serve_bucket(monkeypatch) as bucket:
        pool = make_pool(3, "--store", bucket.location)
        run = Noise(connect(pool.file), 2, 4)
        for step in range(200):
            run.put(step)
        run.sim.flush(timeout=60)
        pool.down()
        pool.up()
        Noise(connect(pool.file), 2, 4).save(0)
        bucket.before_answer = lambda *_: time.sleep(0.05)
        done = pool.run("down", "--timeout", 5, check=False)
        pool.kill()
        assert done.returncode == 0, done.stderr


def test_new_connections_send_after_a_full_etcd_has_let_the_leases_lapse(cluster, connect):
    Noise(connect(cluster.file), 1, KIB).save(0)
    set_space_alarm(cluster.etcd.call, True)
    for lease in cluster.etcd.call("lease/leases", {})["leases"]:  # As a stall of over 5 s does.
        cluster.etcd.call("lease/revoke", lease)
    time.sleep(4)
    run = Noise(connect(cluster.file), 1, KIB)
    assert not run.is_refused(1, 0, "known to be active", 5), tidepool.last_error()


def test_a_run_that_returns_without_what_was_put_aside_keeps_no_helper(pool, tmp_path):
    save(open_run(pool.file, run="r"), 0)
    assert_published(pool.store, [0])
    run = RunPaths(pool.store, "jet", "r")
    run.home.rename(tmp_path / "archive")
    pool.down()
    shutil.rmtree(pool.store / ".removed", ignore_errors=True)
    pool.up(3, "--idle-time", 1)
    wait_until(lambda: not pool.status()["simulations"] and len(run.links()) > 1,
               what="the run to leave the pool")
    shutil.rmtree(pool.store / ".removed", ignore_errors=True)
    (tmp_path / "archive").rename(pool.store / "jet/r")
    sim = open_run(pool.file, run="r")
    assert pool.run("down", "--timeout", 5, check=False).returncode == 0, f"helpers cannot leave {sim}"
    pool.up()
    pool.run("close", "jet", "--run", "r")
    assert_published(pool.store, [0])


@pytest.mark.parametrize("since_its_last_step", ["moved", "parked"])
def test_a_live_run_of_whole_steps_opens_without_the_store(make_site, connect, monkeypatch,
                                                           since_its_last_step):
    """For the launch that has opened it, which the ledger's new members must therefore know."""
    for name, value in under_srun(0, 2).items():
        monkeypatch.setenv(name, str(value))
    site = make_site(6 if since_its_last_step == "moved" else 3)  # So that some of the eight seeds stay.
    write_step(connect(site.file).open("jet", writer=0, writers=1), 0)
    published(site, "jet", 0)
    wait_until(lambda: site.status()["simulations"][0]["published"], what="the ledger to hear of it")
    if since_its_last_step == "parked":
        site.drain(site.running())
        site.grow(6)
        connect(site.file).open("jet", writer=0, writers=1)
    site.drain(site.ledger_members("jet"))
    for helper in site.running():
        helper.shim.set(Call.ANY_FILE | Call.STAT, site.store, error=errno.EIO)
    write_step(connect(site.file, open_timeout=10).open("jet", writer=0, writers=1), 1)


def test_a_run_with_a_lost_block_can_be_closed_after_down_and_up(make_pool, connect, tmp_path):
    pool = make_pool(3)
    run = Noise(connect(pool.file), 2, KIB)
    away = pool.store.rename(tmp_path / "away")
    run.save(0, [0, 1])
    kill_and_wait(pool.helper_pids().values())
    for segment in pool.dir.glob("helpers/*/records/*.seg"):
        segment.unlink()
    away.rename(pool.store)
    pool.up()
    wait_until(lambda: "lost: no copy" in pool.run("status").stdout, 60, "the loss to be proved")
    pool.down()
    pool.up().run("close", "jet")
    assert "lost: no copy" in pool.run("status").stdout
    pool.down()


def test_a_run_that_is_restored_as_it_was_while_open_goes_on(make_pool, tmp_path):
    pool = make_pool(3, "--idle-time", 2)
    run = open_run(pool.file, run="r")
    save(run, 0)
    assert_published(pool.store, [0])
    shutil.copytree(pool.store / "jet/r", tmp_path / "backup", ignore=shutil.ignore_patterns(".*"))
    run.finish(0)
    wait_until(lambda: not pool.status()["simulations"], 60, "the run to leave the pool")
    (pool.store / "jet/r").rename(tmp_path / "finished")
    (tmp_path / "backup").rename(pool.store / "jet/r")
    pool.run("restore", "jet", "--run", "r")
    save(open_run(pool.file, run="r"), 1)
    assert_published(pool.store, [0, 1])
    assert "alive" in pool.refusal("forget", pool.ledger("jet")[0])
    pool.down()
