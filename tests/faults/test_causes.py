"""`status`, the metrics and the ranks name the part that is at fault."""

import errno
import json
import os
import shutil
import signal
import subprocess
import sys

import pytest

import tidepool
from faults.rig.shim import Call
from faults.test_space import fill, shared_disk  # noqa: F401
from support.build import TIDEPOOL, run_program
from support.dashboard import running_dashboard
from support.processes import wait_until
from support.sized_runs import KIB, MIB, Noise

SEND_FOR_EVER = """
import itertools, sys, tidepool, numpy as np
values = np.random.default_rng(0).integers(2**32, size=2**16, dtype="uint32")
field = tidepool.Field((32 * len(values),), "uint32", 32)
sim = tidepool.connect(sys.argv[1], uplink="private").open("jet", fields={"f": field})
for step, block in ((step, block) for step in itertools.count() for block in range(32)):
    sim.put(step, "f", block, (block * len(values),), values)
"""


def send_until_refused(run, cause):
    """Gives the step that is busy."""
    return next(step for step in range(1000) if run.is_refused(step, 0, cause, 1))


def await_cause(run, step, look):
    """The first run that `look` shows as blocked, while its block is sent again and again."""
    def blocked():
        assert run.is_refused(step, 0, "", 0)
        return next((each for each in look()["simulations"] if each["state"] == "blocked"), None)
    return wait_until(blocked, what="the run to be blocked")


def alert_with(pool, text):
    return wait_until(lambda: next((alert for alert in pool.status()["alerts"] if text in alert), None),
                      what=f"an alert with {text!r}")


def test_full_local_disks_are_not_blamed_on_the_store(shared_disk, make_pool, connect):  # noqa: F811
    pool = make_pool(0)
    pool.dir.mkdir()
    (pool.dir / "helpers").symlink_to(shared_disk)
    pool.up(3)
    run = Noise(connect(pool.file), 1, 512 * KIB)
    fill(shared_disk / "neighbour")
    step = send_until_refused(run, "the helper's own disk")
    assert "store" not in tidepool.last_error()
    assert await_cause(run, step, pool.status)["blocked_cause"] == "helper_disk"
    assert "own disk" in alert_with(pool, "out of staging space")
    with running_dashboard(pool.file, "--interval", 0.2) as dashboard:
        wait_until(lambda: run.is_refused(step, 0, "", 0)
                   and dashboard.metric("run_blocked_seconds", cause="helper_disk"), what="the metric")
    assert any("staging in memory (tmpfs)" in note for note in pool.status()["notes"])


@pytest.mark.parametrize("error, cause", [(errno.EROFS, "store_fails"), (errno.ENOSPC, "store_full")])
def test_the_stores_answer_reaches_the_rank_and_its_user_alone(make_site, connect, error, cause):
    site = make_site(3, options=["--staging-limit", str(16 * MIB)])
    ann, bob = site.token("ann"), site.token("bob")
    run = Noise(connect(ann), 1, 512 * KIB)
    Noise(connect(bob), 1, 64, name="calm").save(0)
    site.break_store(Call.WRITE, "/jet/*/steps/", error=error)
    step = send_until_refused(run, "the store is full" if cause == "store_full" else os.strerror(error))

    def status_for(token):
        return json.loads(run_program(TIDEPOOL, "status", token, "--json").stdout)

    blocked = await_cause(run, step, lambda: status_for(ann))
    assert blocked["blocked_cause"] == cause and blocked["stall_s"] > 2 and blocked["backlog"] > 0
    assert blocked["lag_s"] > 0 and "ranks have waited" in run_program(TIDEPOOL, "status", ann).stdout
    others = status_for(bob)
    assert [each["name"] for each in others["simulations"]] == ["calm"] and "jet" not in json.dumps(others)
    assert others["simulations"][0]["stall_s"] is not None and "healthy" not in others
    if cause == "store_fails":
        assert os.strerror(error) in alert_with(site, "unable to write to the store")


def test_the_stores_answer_about_one_users_pack_is_kept_from_another(make_site, connect):
    site = make_site(3, options=["--staging-limit", str(16 * MIB)])
    anns = Noise(connect(site.token("ann")), 1, 512 * KIB, name="patent")
    bobs = Noise(connect(site.token("bob")), 1, 512 * KIB)
    site.break_store(Call.WRITE, "/*/steps/", error=errno.EROFS)
    send_until_refused(anns, "/patent/")
    step = send_until_refused(bobs, "the store fails")
    for _ in range(5):
        assert bobs.is_refused(step, 0, "the store fails", 0) and "patent" not in tidepool.last_error()


@pytest.mark.parametrize("cause", ["ranks_link", "helpers_links"])
def test_the_side_whose_link_is_full_is_named(make_drill, cause):
    site = make_drill(3, namespaces=True).site
    machine = len(site.members) + 1
    command = [*site.network.on(machine), sys.executable, "-c", SEND_FOR_EVER, site.file]
    for host in [machine] if cause == "ranks_link" else [helper.host for helper in site.running()]:
        site.network.throttle(host, "8mbit")
    seen = []

    def is_named():
        seen.extend(run["blocked_cause"] for run in site.status()["simulations"])
        return seen.count(cause) >= 10

    with subprocess.Popen(command) as job:
        try:
            wait_until(is_named, 120, f"{cause} to be named")
        finally:
            job.kill()
    assert seen.count("helpers_links" if cause == "ranks_link" else "ranks_link") < 5


def test_a_helper_that_reaches_neither_its_fellows_nor_the_store_stays_out(make_drill):
    site = make_drill(3, namespaces=True).site
    fellows, host = site.running(), len(site.members) + 1
    routes = [["route", "add", "unreachable", site.network.address(fellow.host)] for fellow in fellows]
    for route in routes:
        run_program(*site.network.on(host), "ip", *route)
    [newcomer] = site.grow(1)
    assert newcomer.id in alert_with(site, "no other helper has confirmed")
    site.drain([newcomer])
    newcomer.shim.set(Call.ANY_FILE | Call.STAT, site.store, error=errno.EIO)
    newcomer.start()
    wait_until(lambda: "can reach neither the store nor" in newcomer.log.read_text(), what="it to say why")
    assert newcomer.id not in [helper["id"] for helper in site.status()["helpers"]]
    newcomer.shim.clear()
    for route in routes:
        run_program(*site.network.on(host), "ip", "route", "delete", *route[2:])
    newcomer.await_serving()
    wait_until(lambda: site.status()["healthy"], what="the pool to be healthy")


def test_a_helper_whose_plug_ins_differ_is_named(make_site, tmp_path):
    usual, odd = tmp_path / "usual", tmp_path / "odd"
    usual.mkdir()
    (usual / "vortices.so").write_text("one build")
    (usual / "fronts.so").write_text("another")
    shutil.copytree(usual, odd)
    (odd / "vortices.so").write_text("two build")
    (odd / "fronts.so").unlink()
    site = make_site(3, options=["--plugin-dir", usual])
    helper = site.running()[1]
    helper.command = [str(odd) if word == str(usual) else word for word in helper.command]
    helper.restart()
    assert alert_with(site, "another build of the plug-in 'vortices'").endswith(f": {helper.id}")
    assert alert_with(site, "without the plug-in 'fronts'").endswith(f": {helper.id}")
    shutil.copytree(usual, odd, dirs_exist_ok=True)
    wait_until(lambda: site.status()["healthy"], what="the pool to be healthy")


def test_a_pool_whose_s3_key_has_ended_says_so_and_goes_on_with_a_new_one(s3_server, make_pool, connect,
                                                                          monkeypatch):
    pool = make_pool(3, "--store", s3_server.location())
    run = Noise(connect(pool.file), 1, 64 * KIB)
    run.save(0)
    s3_server.kill()
    s3_server.variables["AWS_SECRET_ACCESS_KEY"] = "the-next-secret-key"
    s3_server.start()
    run.save(1)
    wait_until(lambda: any("unable to write" in alert and "HTTP 403" in alert
                           for alert in pool.status()["alerts"]), what="the store's answer")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "the-next-secret-key")
    for pid in pool.helper_pids().values():
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: pid not in pool.helper_pids().values(), what="the helper to end")
        pool.run("up")
    run.save(2)
    results = tidepool.results(s3_server.location())["jet"]
    results.wait(2, timeout=60)
    assert results.steps() == [0, 1, 2]
