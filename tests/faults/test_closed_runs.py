"""Runs that are closed while the store or a plug-in keeps them from being put away."""

import contextlib
import shutil
import subprocess
import time

import tidepool
from support.build import BUILD, TIDEPOOL
from support.layout import RunPaths
from support.processes import wait_until
from support.writing import noise, published, save

CELL = noise((1,))


@contextlib.contextmanager
def closing_in_background(pool, names):
    closers = [subprocess.Popen([TIDEPOOL, "close", pool.dir, name]) for name in names]
    try:
        wait_until(lambda: sum(run["closed"] for run in pool.status()["simulations"]) == len(names),
                   what="the runs to be closed to ranks")
        yield
    finally:
        for closer in closers:
            closer.kill()
            closer.wait()


def test_a_ledger_that_the_store_does_not_take_outlives_all_its_members(make_drill):
    site = make_drill(6).site
    client = tidepool.connect(site.file)
    sim = client.open("jet", run="r", fields={"u": tidepool.Field((1,), "float32", 1, lossless=True)})
    run = RunPaths(site.store, "jet", "r")
    obstacle = run.manifests
    obstacle.touch()
    save(sim, 0, "u", 0, (0,), CELL)
    with contextlib.suppress(tidepool.Error):
        client.close(timeout=0)
    run.ledgers.touch()  # So that no snapshot can be written.
    with closing_in_background(site, ["jet"]):
        drainer, *others = site.ledger_members("jet")
        site.drain([drainer])
        for member in others:
            member.destroy()
            site.await_replaced(member)
    run.ledgers.unlink()
    obstacle.unlink()
    site.run("close", "jet")
    assert published(site, "jet", 0)["u"][...] == CELL


def test_closed_runs_whose_plugin_hangs_keep_no_other_from_closing(make_pool, tmp_path):
    shutil.copy(BUILD / "test_plugins" / "faulty.so", tmp_path)
    pool = make_pool(3, "--plugin-dir", tmp_path)
    names = [f"hung{number}" for number in range(9)]
    hanging = tidepool.Field((1,), "float32", 1, lossless=True, plugins=["faulty"])
    with tidepool.connect(pool.file) as client:
        for name in names:
            sim = client.open(name, fields={"hang in report": hanging})
            for step in range(10):
                save(sim, step, "hang in report", 0, (0,), CELL)
        other = client.open("other", fields={"u": tidepool.Field((1,), "float32", 1, lossless=True)})
        save(other, 0, "u", 0, (0,), CELL)
        client.close(timeout=0)
    with closing_in_background(pool, names):
        wait_until(lambda: sum(run["closed"] and bool(run["ledger"]) for run in pool.status()["simulations"])
                   == len(names), what="their members to be closing them")
        time.sleep(3)  # Each of their last members has begun to publish by then.
        pool.run("close", "other", timeout=20)
