"""What deletions leave behind: no more than is needed, and no less."""

import numpy as np
import pytest

import tidepool
from support.bucket import serve_bucket
from support.layout import RunPaths
from support.processes import wait_until
from support.sized_runs import KIB, MIB, steps_of, write_step
from support.writing import published
from usage.users import bytes_in


def declare_and_delete_runs(pool):
    pool.run("quota", "ann", "--store", 2 * MIB)
    for number in range(5):
        with tidepool.connect(pool.token("ann")) as ann:
            ann.open("jet", f"try{number}", writer=0, writers=1, attributes={"deck": "x" * MIB})
        pool.run("close", "jet", "--run", f"try{number}")
        pool.run("rm", "jet", "--run", f"try{number}", "--all")


def deck(mark):
    return {"deck": str(mark) * 50 * KIB}


def change_an_attribute_in_each_step(pool, client, writers, **options):
    sims = [client.open("jet", "0", writer=writer, writers=writers, **options) for writer in range(writers)]
    for number in range(10):
        for writer, sim in enumerate(sims):
            write_step(sim, number, start=(8 * writer,), shape=(8 * writers,),
                       attributes={"constant": "c" * KIB, **deck(number)})
    published(pool, "jet", 9)


def test_deleted_runs_leave_no_more_than_the_quota(pool):
    declare_and_delete_runs(pool)
    assert bytes_in(pool.store / "jet") < MIB


def test_deleted_runs_leave_no_more_than_the_quota_in_a_bucket(make_pool, monkeypatch):
    with serve_bucket(monkeypatch) as bucket:
        pool = make_pool(3, "--store", bucket.location)
        declare_and_delete_runs(pool)
        pool.kill()
        assert sum(len(contents) for key, contents in bucket.objects.items() if key.startswith("jet/")) < MIB


def test_a_writer_gives_a_value_again_that_another_connection_on_its_seat_has_replaced(pool, connect):
    first, second = (connect(pool.file).open("jet", "0", writer=0, writers=1) for _ in range(2))
    for number, (sim, mark) in enumerate([(first, "a"), (second, "b"), (second, "b")]):
        write_step(sim, number, attributes=deck(mark))
    published(pool, "jet", 2)
    pool.run("rm", "jet", "--before", 2)
    write_step(first, 3, attributes=deck("a"))
    assert published(pool, "jet", 3)["u"].attributes == deck("a")


def test_a_writer_gives_a_value_again_that_another_has_replaced_and_expiry_has_taken(pool, connect):
    client = connect(pool.file)
    sims = [client.open("jet", "0", writer=writer, writers=2, keep_last=1) for writer in range(2)]
    for number, marks in enumerate(["a-", "-b", "-b", "-b", "a-"]):
        for writer, (sim, mark) in enumerate(zip(sims, marks)):
            given = {} if mark == "-" else deck(mark)
            write_step(sim, number, start=(8 * writer,), shape=(16,), attributes=given)
        wait_until(lambda: steps_of(pool) == [number], 60, "the other steps to expire")
        pool.run("upkeep", "jet")
        assert published(pool, "jet", number)["u"].attributes == deck(marks.strip("-"))


def test_steps_that_were_deleted_from_a_full_store_are_saved_when_sent_again(make_pool, monkeypatch):
    def job(value):
        with tidepool.connect(pool.file, wait_timeout=60) as client:
            sim = client.open("jet", "0", writer=0, writers=1)
            for number in range(3):
                with sim.step(number) as step:
                    step.put("u", np.full(8, value))

    with serve_bucket(monkeypatch) as bucket:
        pool = make_pool(3, "--store", bucket.location)
        job(1)
        pool.down()
        for bucket.full in True, False:
            pool.run("rm", "jet", "--before", 3)
            assert not any(key.endswith(".pack") for key in bucket.objects)
        assert not any("/steps/" in key for key in bucket.objects)
        pool.up(3)
        job(1)
        with pytest.raises(tidepool.Conflict):
            job(2)
        pool.kill()


def test_a_late_date_goes_with_its_step(pool, connect):
    change_an_attribute_in_each_step(pool, connect(pool.file), 1)
    dates = [RunPaths(pool.store, "jet", "0").numbered("late", step) for step in range(2)]
    dates[0].parent.mkdir(exist_ok=True)
    for date in dates:
        date.write_text("a date")
    pool.run("rm", "jet", "--before", 1)
    assert [date.exists() for date in dates] == [False, True]
