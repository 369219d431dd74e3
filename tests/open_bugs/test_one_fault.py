"""One faulty helper, store or etcd holds up work that the pool could do."""

import errno
import time

import tidepool
from faults.rig.shim import Call
from open_bugs.expecting import BugShown, expect, open_bug
from support.bucket import serve_bucket
from support.etcd import set_space_alarm
from support.processes import wait_until
from support.sized_runs import KIB, Noise, write_step
from support.writing import published


def lose_store(site, helper):
    helper.shim.set(Call.ANY_FILE | Call.STAT, site.store, error=errno.EIO)


@open_bug("after a move, only the store has the number of a writer's last step")
def test_a_live_run_of_whole_steps_opens_without_the_store_after_its_ledger_has_moved(make_site, connect):
    site = make_site(6)
    write_step(connect(site.file).open("jet", writer=0, writers=1), 0)
    published(site, "jet", 0)
    wait_until(lambda: site.status()["simulations"][0]["published"], what="the ledger to hear of it")
    site.drain(site.ledger_members("jet"))
    for helper in site.running():
        lose_store(site, helper)
    try:
        sim = connect(site.file, open_timeout=10).open("jet", writer=0, writers=1)
    except tidepool.Unavailable as error:
        raise BugShown(error) from error
    write_step(sim, 1)


@open_bug("looking through the steps' packs does not count as headway")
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
        expect(done.returncode == 0, done.stderr)


@open_bug("a helper that can get no lease counts as silent")
def test_new_connections_send_after_a_full_etcd_has_let_the_leases_lapse(cluster, connect):
    Noise(connect(cluster.file), 1, KIB).save(0)
    set_space_alarm(cluster.etcd.call, True)
    for lease in cluster.etcd.call("lease/leases", {})["leases"]:  # As a stall of over 5 s does.
        cluster.etcd.call("lease/revoke", lease)
    time.sleep(4)
    run = Noise(connect(cluster.file), 1, KIB)
    expect(not run.is_refused(1, 0, "known to be active", 5), tidepool.last_error())
