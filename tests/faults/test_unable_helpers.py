"""A helper with a lease that cannot do its work loses its turn: as a holder, an assembler or a scheduler."""

import errno
import itertools
import resource
import signal
import time

import numpy as np
import pytest

import tidepool
from faults.rig.shim import Call
from support.processes import wait_until
from support.sized_runs import MIB, Noise, random_words, steps_of, write_step
from support.writing import published
from usage.users import bytes_in

FLUSH, VISIT_RUN = "<51>", "<121>"
FAILS, HANGS = {"error": errno.EIO}, {"delay_s": 600}
either_way = pytest.mark.parametrize("fault", [FAILS, HANGS], ids=["fails", "hangs"])


def break_mount(site, helper, fault=FAILS):
    helper.shim.set(Call.ANY_FILE | Call.STAT, site.store, **fault)


def fail_flushes(_site, helper):
    helper.shim.set(Call.REQUEST, FLUSH, error=errno.EHOSTUNREACH)


@either_way
@pytest.mark.parametrize("has_gaps", [False, True], ids=["complete", "gaps"])
def test_a_holder_whose_disk_breaks_under_a_backlog_holds_nothing_up(make_site, connect, fault, has_gaps):
    site, steps, blocks = make_site(5), 24, 25  # Each helper holds more than its cache does.
    run = Noise(connect(site.file), blocks, MIB)

    def complete_the_steps():
        for step in range(steps):
            run.save(step)
        wait_until(lambda: len(steps_of(site)) == steps, 60, "every step")

    for step in range(steps):
        run.save(step, range(1, blocks))
    victim = max({*site.running()} - {*site.ledger_members("jet")}, key=lambda helper: bytes_in(helper.dir))
    victim.shim.set(Call.READ | Call.WRITE | Call.SYNC, ".seg", **fault)
    if not has_gaps:
        complete_the_steps()
    victim.signal(signal.SIGTERM)
    wait_until(lambda: not victim.running(), 20 if fault is FAILS and not has_gaps else 60, "the drain")
    victim.await_drained()
    if has_gaps:
        complete_the_steps()
    for step in range(steps):
        assert (published(site, "jet", step)["f"][:].reshape(blocks, -1) == random_words(MIB)).all()


def test_a_member_whose_syncs_hang_is_replaced(make_site, connect):
    site = make_site(5)
    run = Noise(connect(site.file), 2, 64)
    run.save(0)
    victim = site.ledger_members("jet")[0]
    victim.shim.set(Call.SYNC, f"{victim.dir}/", **HANGS)
    run.save(0, [1])
    wait_until(lambda: victim not in site.ledger_members("jet"), what="the ledger to move")
    assert "failing disk" in site.run("status").stdout
    site.ledger_members("jet")[0].restart()
    run.save(1, [0, 1])
    published(site, "jet", 1)


def limit_files(helper, size):
    resource.prlimit(helper.process.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))


@pytest.mark.parametrize("refuse_writes", [
    lambda helper: helper.shim.set(Call.WRITE, f"{helper.dir}/", error=errno.EROFS),
    lambda helper: helper.shim.set(Call.WRITE, ".seg", error=errno.EIO),
    lambda helper: limit_files(helper, 512),
], ids=["all", "journals", "large"])
def test_a_disk_that_takes_no_write_is_an_alert_until_it_takes_one(make_site, connect, refuse_writes):
    site, steps = make_site(3), itertools.count()
    run = Noise(connect(site.file), 1, 64)

    def status_after_a_send():
        run.save(next(steps))
        return site.run("status").stdout

    status_after_a_send()
    victim = site.running()[2]
    refuse_writes(victim)
    wait_until(lambda: "failing disk" in status_after_a_send(), what="the alert")
    assert "now bears 0" in site.run("status").stdout
    time.sleep(2)  # The disk is tried twice a second.
    wait_until(lambda: "failing disk" in site.run("status").stdout, 10, "the alert, with no further send")
    site.mend_files()
    limit_files(victim, resource.RLIM_INFINITY)
    wait_until(lambda: "failing disk" not in site.run("status").stdout, what="the alert to end")


@pytest.mark.parametrize("order", [None, ("revoke", "ann"), ("failures", 2)])
def test_a_helper_whose_whole_folder_hangs_drains(make_site, connect, order):
    site = make_site(6 if order else 4)
    run = Noise(connect(site.file), 2, 64)
    run.save(0)
    victim = site.ledger_members("jet")[0]
    victim.shim.set(Call.ANY_FILE, f"{victim.dir}/", **HANGS)
    if order:
        site.run(*order)
    site.drain([victim])
    run.save(0, [1])
    published(site, "jet", 0)


@pytest.mark.parametrize("strike, steps, seconds", [(break_mount, 4, 15), (fail_flushes, 12, 20)])
def test_resends_do_not_keep_an_assembler_that_fails_in_office(make_site, connect, strike, steps, seconds):
    site = make_site(5)
    sim = connect(site.file).open("jet", writer=0, writers=1)
    strike(site, site.ledger_members("jet")[0])

    def is_published_after_a_resend():
        for number in range(steps):
            write_step(sim, number)
        return len(steps_of(site)) == steps

    wait_until(is_published_after_a_resend, seconds, "every step")


@either_way
def test_steps_expire_while_the_oldest_helper_lacks_the_store(make_site, connect, fault):
    site = make_site(4)
    sim = connect(site.file).open("jet", writer=0, writers=1)
    for number in range(3):
        write_step(sim, number)
    sim.finish(2, 60)
    wait_until(tidepool.results(site.store)["jet"].closed, 60, "the run to close")
    break_mount(site, site.running()[0], fault)
    site.run("expire", "jet", "--keep-last", 1)
    wait_until(lambda: steps_of(site) == [2], 15 if fault is FAILS else 30, "two steps to expire")


@pytest.mark.parametrize("hangs", [".over2/", ".upkeep/runs/"], ids=["share", "visit"])
def test_a_hung_mount_holds_up_no_window_for_long(make_site, connect, hangs):
    site, names = make_site(3), [f"jet{number}" for number in range(8)]
    sims = [connect(site.file).open(name, writer=0, writers=1, keep_last=9) for name in names]
    for sim, name in zip(sims, names):
        write_step(sim, 0, mean_over=2)
        published(site, name, 0)
    site.running()[-1].shim.set(Call.READ | Call.WRITE, hangs, **HANGS)
    for sim in sims:
        sim.finish(0, 60)
    wait_until(lambda: all(steps_of(site, f"{name}.over2") for name in names), 55, "every window")


def test_windows_go_on_while_the_oldest_helper_reaches_no_other(make_site, connect):
    site = make_site(4)
    site.running()[0].shim.set(Call.REQUEST, VISIT_RUN, error=errno.EHOSTUNREACH)
    sim = connect(site.file).open("jet", writer=0, writers=1, keep_last=4)
    for number in range(12):
        write_step(sim, number, mean_over=4)
    wait_until(lambda: (len(steps_of(site, "jet.over4")), len(steps_of(site))) == (3, 4), 20, "upkeep")


def test_the_oldest_helper_does_the_upkeep_itself_if_no_other_can(make_site, connect):
    site = make_site(3)
    sim = connect(site.file).open("jet", writer=0, writers=1)
    for number in range(3):
        write_step(sim, number)
    published(site, "jet", 2)
    for helper in site.running()[1:]:
        break_mount(site, helper)
    site.run("expire", "jet", "--keep-last", 1)
    wait_until(lambda: steps_of(site) == [2], 20, "two steps to expire")


def test_a_large_window_is_published_while_one_helper_lacks_the_store(make_site, connect):
    site, boxes, box = make_site(3), 64, np.zeros((128, 128, 128), "float32")
    sim = connect(site.file).open("jet", writer=0, writers=1)
    for number in range(4):
        if number == 3:
            published(site, "jet", 2)
            break_mount(site, site.running()[-1])
        with sim.step(number) as step:
            for index in range(boxes):
                step.put("u", box, start=(128 * index, 0, 0), shape=(128 * boxes, 128, 128), abs_error=1e-3,
                         mean_over=4, variance_over=4)
        sim.flush(timeout=120)
    published(site, "jet", 3)
    wait_until(lambda: steps_of(site, "jet.over4"), 20, "the window")
