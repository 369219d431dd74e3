"""A quota holds through faults and resizes, and never leaves its user with nothing to delete."""

import errno
import subprocess
import time

import numpy as np
import pytest

import tidepool
from faults.conftest import make_drill, make_site  # noqa: F401
from faults.rig.shim import Call
from support.bucket import serve_bucket
from support.build import TIDEPOOL
from support.processes import wait_until
from support.sized_runs import KIB, MIB, Noise, random_words, steps_of, write_step
from support.writing import published
from usage.users import bytes_in, usage_of


def fill_quota(run, first=0, most=400):
    """Sends block 0 of each step, and returns how many were saved."""
    for count in range(most):
        if run.is_refused(first + count, 0, "over the quota", 3):
            return count
        time.sleep(0.05)
    pytest.fail("the quota never applied")


def test_a_quota_can_be_lifted_while_the_oldest_helper_lacks_the_store(make_site, connect):  # noqa: F811
    site = make_site(4)
    site.run("quota", "ann", "--store", "2MB")
    run = Noise(connect(site.token("ann")), 1, 256 * KIB)
    refused = fill_quota(run)
    site.running()[0].shim.set(Call.ANY_FILE | Call.STAT, site.store, error=errno.EIO)
    site.run("quota", "ann", "--store", "none")
    assert not run.is_refused(refused, 0, "over the quota", 10), tidepool.last_error()


@pytest.mark.parametrize("leaving", [1, 3])
def test_a_quota_stays_used_up_when_the_oldest_helpers_drain(make_site, connect, leaving):  # noqa: F811
    site = make_site(8)
    site.run("quota", "ann", "--store", "8MB")
    run = Noise(connect(site.token("ann")), 2, 128 * KIB)
    within = fill_quota(run)
    site.drain(site.running()[:leaving])
    more = fill_quota(run, within)
    assert more <= within / 4, f"{more} blocks were saved after the {within} that reached the quota"


def test_a_quota_that_one_pool_has_filled_holds_in_another(make_pool, connect):
    first = make_pool()
    second = make_pool(3, "--store", first.store)
    first.run("quota", "ann", "--store", "8MB")
    ann = connect(second.token("ann"))
    Noise(ann, 1, KIB, "trial").save(0)
    published(first, "trial", 0)
    time.sleep(2)  # The second pool's survey of the store ends.
    within = fill_quota(Noise(connect(first.token("ann")), 1, 256 * KIB))
    more = fill_quota(Noise(ann, 1, 256 * KIB, "plume"))
    assert more <= within / 4, f"{more} blocks were saved after the {within} that reached the quota"


def test_opening_runs_does_not_pass_a_quota(make_pool, connect):
    pool = make_pool()
    pool.run("quota", "ann", "--store", "1MB")
    ann = connect(pool.token("ann"), open_timeout=8)
    fill_quota(Noise(ann, 1, 256 * KIB))
    try:
        for number in range(3):
            ann.open("plume", f"try{number}", writer=0, writers=1, attributes={"deck": "x" * MIB})
    except tidepool.Error as error:
        assert "quota" in str(error)
    stored = bytes_in(pool.store / "plume")
    assert stored < 2 * MIB, f"{stored} more bytes were stored"


def test_a_run_that_keeps_one_step_stays_within_a_quota_of_three(make_pool, connect):
    pool, blocks = make_pool(), 200
    run = Noise(connect(pool.token("ann")), blocks, 4, keep_last=1)
    run.save(0, range(blocks))
    published(pool, "jet", 0)
    quota = 3 * bytes_in(pool.store / "jet")
    for step in range(1, 50):
        run.save(step, range(blocks))
    wait_until(lambda: steps_of(pool) == [49], 60, "the other steps to expire")
    pool.run("quota", "ann", "--store", quota)
    for block in range(20):  # A quota takes about 2 s to apply.
        assert not run.is_refused(50 + block, 0, "over the quota", 5), tidepool.last_error()
        time.sleep(0.5)


def test_a_slow_writer_gets_in_when_a_fast_ones_unended_step_has_filled_the_quota(make_pool, connect):
    pool, part = make_pool(), random_words(8 * MIB)
    pool.run("quota", "ann", "--store", "6MB")
    token = pool.token("ann")
    fast, slow = (connect(token).open("jet", writer=writer, writers=2) for writer in range(2))
    write_step(fast, 0, start=(0,), shape=(16,))
    unended = fast.step(1)
    for name in "abcd":
        unended.put(name, part)
    fill_quota(Noise(connect(token), 1, 4, "probe"))
    late = slow.step(0)
    late.put("v", random_words(KIB))

    def is_saved():
        return late.end() or print(tidepool.last_error())

    wait_until(is_saved, 8, "the slow writer's step to be saved")


def test_a_field_that_is_seldom_due_does_not_fill_the_store_past_a_quota(make_pool, connect):
    pool, every = make_pool(), 2**32 - 1
    pool.run("quota", "ann", "--store", 4 * KIB)
    sim = connect(pool.token("ann")).open("jet", fields={"f": tidepool.Field((1,), "int32", 1, every=every)})
    for step in 0, every:
        sim.put(step, "f", 0, (0,), np.ones(1, "int32"))
    sim.flush(60)
    published(pool, "jet", 0)
    for _ in range(60):
        assert (stored := bytes_in(pool.store / "jet")) < 12 * KIB, f"two cells take {stored} bytes"
        time.sleep(0.5)
    assert "no field due" in pool.run("status", check=False).stdout
    so_far = len(steps_of(pool))
    pool.run("quota", "ann", "--store", "none")
    published(pool, "jet", so_far + 100)
    closing = subprocess.Popen([TIDEPOOL, "close", pool.dir, "jet"])
    wait_until(lambda: pool.run("rm", "jet", "--all", check=False).returncode == 0, 60, "the deletion")
    closing.wait(60)


def test_unfinished_steps_of_several_runs_do_not_fill_a_quota_for_good(make_pool, connect):
    pool, blocks = make_pool(), 28
    pool.run("quota", "ann", "--store", "8MB")
    runs = [Noise(connect(pool.token("ann")), blocks, 256 * KIB, name) for name in ("jet", "plume")]
    runs[0].save(0, range(22))
    assert any(runs[1].is_refused(0, block, "over the quota", 2) for block in range(blocks - 1))
    runs[0].put(0, range(22, blocks))
    wait_until(lambda: steps_of(pool), 15, "the step that had got furthest")


def test_a_quota_that_was_set_between_bursts_holds_while_the_store_is_down(make_pool, connect, tmp_path):
    pool = make_pool(6)
    run = Noise(connect(pool.token("ann")), 1, 256 * KIB)
    time.sleep(10)  # Helpers stop asking about a user who sends nothing.
    pool.run("quota", "ann", "--store", 4 * MIB)
    time.sleep(3)
    pool.store.rename(tmp_path / "away")
    try:
        assert fill_quota(run, most=60) <= 16 + 2 * 6
    finally:
        (tmp_path / "away").rename(pool.store)


def test_one_user_s_declarations_take_only_a_share_of_etcd(make_pool, connect):
    pool = make_pool()
    plugins = [f"p{number:079}" for number in range(16)]
    wide = {f"{number:080}": tidepool.Field((4,), "int32", 1, plugins=plugins) for number in range(256)}
    ann = connect(pool.token("ann"), open_timeout=8)
    with pytest.raises(tidepool.Error, match="finish or close some"):
        for opened in range(60):
            ann.open("wide", f"r{opened}", fields=wide)
    assert opened >= 40
    connect(pool.token("bo")).open("other", fields=wide)


def test_a_second_accountant_has_the_count_before_the_first_fails(make_pool, connect):
    pool = make_pool(5)
    pool.run("quota", "ann", "--store", "2MB")
    fill_quota(Noise(connect(pool.token("ann")), 1, 256 * KIB))
    assert sum("keeping the account of 'ann'" in log.read_text() for log in pool.dir.glob("logs/h*.log")) >= 2


def test_a_step_that_was_begun_anew_gets_past_the_parts_of_its_first_attempt(make_pool, connect):
    pool = make_pool()
    pool.run("quota", "ann", "--store", 72 * MIB)
    for attempt in range(2):
        step = connect(pool.token("ann")).open("jet", "r", writer=0, writers=1).step(0)
        for name in "abcdefgh":
            step.put(name, random_words(8 * MIB) + attempt)
            time.sleep(0.3)
    wait_until(step.end, 20, "the step to be saved")


def test_a_quota_applies_while_the_user_s_runs_are_still_being_measured(make_pool, connect, monkeypatch):
    with serve_bucket(monkeypatch) as bucket:
        pool = make_pool(3, "--store", bucket.location)
        run = Noise(connect(pool.token("ann")), 2, 256 * KIB)
        pool.run("quota", "ann", "--store", "1GB")
        run.save(0)
        bucket.before_answer = lambda method, key: time.sleep(0 if key.endswith("quota") else 2)
        time.sleep(2)
        pool.run("quota", "ann", "--store", "1MB")
        fill_quota(run, 1, most=150)
        pool.kill()


def test_what_expiry_leaves_is_measured_and_its_attributes_count(make_pool, connect):
    pool = make_pool()
    pool.run("quota", "ann", "--store", "1GB")
    sim = connect(pool.token("ann")).open("jet", writer=0, writers=1, keep_last=1)
    for number in range(6):
        with sim.step(number) as step:
            step.put("u", np.ones(4), attributes={"deck": str(number) * 50 * KIB}, mean_over=2)
    sim.finish(5, 60)
    wait_until(lambda: steps_of(pool) == [5], 60, "the other steps to expire")
    pool.down()
    usage = usage_of(pool.store)["ann"]
    assert usage["stored_bytes"] == sum(bytes_in(run) for run in pool.store.glob("jet*/[!.]*"))
    assert 0 < usage["uncounted_bytes"] < 50 * KIB
