"""The pool deletes what a run's rule or its owner's asks, and nothing else."""

import contextlib
import datetime
import time

import numpy as np
import pytest

import tidepool
from support.bucket import serve_bucket
from support.layout import RunPaths, RunPattern, matches
from support.processes import wait_until
from support.windows import steps_with_files, wait_for_steps
from support.writing import noise, paused, published
from tidepool import Field

CELLS = np.arange(4, dtype="int32")


def write(pool, name, steps, file=None, static=False, field={}, **rule):
    with tidepool.connect(file or pool.file) as client:
        sim = client.open(name, "0", writer=0, writers=1, **rule)
        for number in steps:
            with sim.step(number) as step:
                step.put("u", CELLS + number, **field)
                if static and number == 0:
                    step.put("mask", CELLS, static=True)
    wait_until(RunPaths(pool.store, name, "0").manifest(number).exists)
    return tidepool.results(pool.store)[name]


def test_a_step_that_waited_for_the_store_has_its_whole_life(make_pool, monkeypatch):
    with serve_bucket(monkeypatch) as bucket:
        pool, manifest = make_pool(3, "--store", bucket.location), RunPattern(name="jet").manifest(0)
        bucket.refuses = lambda key: matches(key, manifest)
        with tidepool.connect(pool.file) as client:
            with client.open("jet", "0", writer=0, writers=1, expire_after=4).step(0) as step:
                step.put("u", CELLS)
        time.sleep(6)
        began = time.monotonic()
        bucket.refuses = lambda key: False
        key = str(RunPaths(bucket, "jet", "0").manifest(0))
        wait_until(lambda: bucket.objects.get(key) == b"", 60, "the step to expire")
        assert time.monotonic() - began >= 4
        pool.down()


def test_the_last_steps_and_the_static_fields_stay(shared_pool):
    for end in 5, 8, 9:
        run = write(shared_pool, "last", range({5: 0, 8: 5, 9: 8}[end], end), static=True, keep_last=2)
        wait_for_steps(run, [0, end - 2, end - 1])
    wait_until(lambda: steps_with_files(shared_pool, "last") == [0, 7, 8])
    assert list(run[8]["mask"][...]) == list(CELLS)
    assert len(list(RunPaths(shared_pool.store, "last", "0").folder.glob("deleted-*"))) == 1


def test_a_step_goes_no_sooner_than_its_age_and_then_its_closed_run(shared_pool):
    began = time.time()
    run = write(shared_pool, "aged", range(3), static=True, expire_after=datetime.timedelta(seconds=2))
    wait_for_steps(run, [0])
    assert time.time() - began >= 2
    shared_pool.run("close", "aged")
    wait_until(lambda: "aged" not in tidepool.results(shared_pool.store))
    assert steps_with_files(shared_pool, "aged") == []


def test_a_run_that_has_lost_its_steps_stays_until_its_age(shared_pool):
    run = write(shared_pool, "bare", range(2), field={"mean_over": 2, "drop_snapshots": True},
                expire_after=3600)
    wait_for_steps(run, [])
    shared_pool.run("close", "bare")
    shared_pool.run("upkeep", "bare")
    assert "bare" in tidepool.results(shared_pool.store)


def test_young_steps_stay_and_a_rule_can_be_changed(shared_pool):
    run = write(shared_pool, "young", range(4), expire_after=3600, keep_last=1)
    shared_pool.run("close", "young")
    shared_pool.run("upkeep", "young")
    assert run.steps() == [0, 1, 2, 3] and "after 1 h" in shared_pool.run("expire", "young").stdout
    shared_pool.run("expire", "young", "--after", "0.001 seconds", "--keep-last", 3)
    wait_for_steps(run, [1, 2, 3])


def test_a_rule_that_is_ended_or_damaged_deletes_nothing(shared_pool):
    write(shared_pool, "saved", range(1), keep_last=1)
    shared_pool.run("expire", "saved", "--never")
    run = write(shared_pool, "saved", range(1, 3), keep_last=1)
    shared_pool.run("upkeep", "saved")
    rule = RunPaths(shared_pool.store, "saved", "0").folder / "expiry"
    rule.write_bytes(b"")
    assert str(rule.relative_to(shared_pool.store)) in shared_pool.refusal("upkeep", "saved")
    assert run.steps() == [0, 1, 2]


def test_no_step_expires_before_its_window_and_the_windows_stay(shared_pool):
    wait_for_steps(write(shared_pool, "held", range(11), field={"mean_over": 4}, keep_last=1), [8, 9, 10])
    shared_pool.run("upkeep", "held")
    store = tidepool.results(shared_pool.store)
    assert (store["held"].steps(), store["held.over4"].steps()) == ([8, 9, 10], [0, 4])


def test_dropped_snapshots_do_not_count_among_the_last_steps(shared_pool):
    fields = {"u": Field((4,), "int32", 1, mean_over=3, drop_snapshots=True),
              "restart": Field((4,), "int32", 1, every=4)}
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open("restarts", fields=fields, keep_last=2)
        for step in range(11):
            for name in ["u"] + ["restart"] * (step % 4 == 0):
                sim.put(step, name, 0, (0,), CELLS)
    wait_for_steps(tidepool.results(shared_pool.store)["restarts"], [4, 8, 9, 10])


def test_snapshots_that_have_no_window_count_among_the_last_steps(shared_pool):
    run = write(shared_pool, "undropped", range(6), static=True, field={"drop_snapshots": True}, keep_last=2)
    wait_for_steps(run, [0, 4, 5])


def test_blocks_that_can_be_salvaged_keep_their_run(shared_pool, tmp_path):
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open("died", "0", fields={"u": Field((8,), "int32", 2)}, expire_after=0.001)
        for step, block in (0, 0), (0, 1), (1, 0):
            sim.put(step, "u", block, (4 * block,), CELLS)
    shared_pool.run("close", "died")
    wait_until(lambda: steps_with_files(shared_pool, "died") == [1])
    shared_pool.run("upkeep", "died")
    shared_pool.run("salvage", "died", tmp_path / "saved")
    assert list(np.load(tmp_path / "saved/step-1/u/block-0.npy")) == list(CELLS)


def test_the_parts_of_a_step_that_was_never_ended_keep_their_run(shared_pool, tmp_path):
    with contextlib.suppress(tidepool.InvalidBlock), tidepool.connect(shared_pool.file) as client:
        sim = client.open("unended", "0", writer=0, writers=1)
        with sim.step(0) as step:
            step.put("u", CELLS)
        step = sim.step(1)
        for field in "ab":
            step.put(field, noise(2 << 20))  # It fills a part.
        sim.flush()
        step.abandon()
    shared_pool.run("close", "unended")
    shared_pool.run("expire", "unended", "--after", "0.001s")
    shared_pool.run("upkeep", "unended")
    assert tidepool.results(shared_pool.store)["unended"].steps() == []
    assert "1 array of attempts" in shared_pool.run("salvage", "unended", tmp_path / "saved").stdout


def test_a_series_leaves_out_a_step_that_goes_while_it_is_read(shared_pool, monkeypatch):
    run = write(shared_pool, "raced", range(4))
    list_steps, cuts = type(run).steps, []

    def list_and_delete(run):
        steps = list_steps(run)
        if cuts:
            shared_pool.run("rm", "raced", "--before", cuts.pop())
        return steps

    monkeypatch.setattr(type(run), "steps", list_and_delete)
    cuts.append(1)
    assert list(run.series("u", 0).values) == [1, 2, 3]
    cuts.append(2)
    assert list(run.statistics("u")["min"]) == [2, 3]
    with pytest.raises(KeyError, match="deleted"):
        run.series("u", 0, steps=[1, 2])


def test_a_user_s_rule_holds_for_old_and_new_runs_and_outlives_the_pool(pool):
    alice, bob = pool.token("alice"), pool.token("bob")
    old, other = write(pool, "old", range(3), alice), write(pool, "other", range(3), bob)
    pool.run("close", "old")
    pool.down()
    pool.run("expire", "--user", "alice", "--keep-last", 1)
    pool.up()
    wait_for_steps(old, [2])
    wait_for_steps(write(pool, "new", range(4), alice), [3])
    pool.run("upkeep", "other")
    assert other.steps() == [0, 1, 2] and list(published(pool, "old", 2)["u"][...]) == list(CELLS + 2)


@pytest.mark.parametrize("arguments", [
    ["--user", "a", "--after", "30"], ["--user", "a", "--after", "1m"], ["--user", "a", "--after", "0d"],
    ["--user", "a", "--after=-1d"], ["--user", "a", "--keep-last", "0"], ["--keep-last", "1"],
    ["--user", "a", "--after", "nan"], ["--user", "a", "--after", "nan d"],
    ["--user", "a ", "--after", "1d"],
    ["--user", "a", "--never", "--keep-last", "1"], ["--user", "", "--keep-last", "1"]])
def test_a_doubtful_rule_is_refused(shared_pool, arguments):
    assert shared_pool.refusal("expire", *arguments)
    assert not (shared_pool.store / ".upkeep/users").exists()


@pytest.mark.parametrize("rule", [{"expire_after": 0}, {"expire_after": np.inf}, {"expire_after": "30d"},
                                  {"expire_after": np.timedelta64(30, "D")}, {"keep_last": 0}])
def test_a_doubtful_wish_is_refused(shared_pool, rule):
    with pytest.raises(tidepool.Invalid, match="expire|keep_last"):
        write(shared_pool, "bad", [0], **rule)


def test_steps_expire_from_a_store_that_takes_no_write(monkeypatch, make_pool):
    with serve_bucket(monkeypatch) as bucket:
        pool = make_pool(3, "--store", bucket.location)
        with tidepool.connect(pool.file) as client:
            sim = client.open("full", fields={"u": Field((4,), "int32", 1)})
            for step in range(4):
                sim.put(step, "u", 0, (0,), CELLS)
        run = tidepool.results(bucket.location)["full"]
        run.wait(3, timeout=60)
        with paused(pool):
            pool.run("expire", "full", "--keep-last", 1)
            bucket.quota = 1
        wait_for_steps(run, [3])
