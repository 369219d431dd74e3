"""Several pools on one store: a run is served by one of them at a time."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

import tidepool
from support.small_run import assert_published, field_at, open_run, save


@pytest.fixture
def store(tmp_path):
    return tmp_path / "store"


@pytest.fixture
def first(make_pool, store):
    return make_pool(3, "--store", store)


@pytest.fixture
def second(make_pool, store):
    return make_pool(3, "--store", store)


def assert_refused(pool, holder):
    with pytest.raises(tidepool.Conflict, match="another pool") as refusal:
        open_run(pool.file)
    assert str(holder.dir) in str(refusal.value)


def test_a_second_pool_cannot_replace_a_saved_block(first, second, store):
    run = open_run(first.file)
    save(run, 0, [0])
    with pytest.raises(tidepool.Conflict, match="another pool"):
        rival = open_run(second.file)
        for block in range(4):
            rival.put(0, "rho", block=block, start=(8 * block, 0, 0), data=field_at(9)[:8])
        rival.flush(60)
    assert second.status()["simulations"] == []
    save(run, 0, [1, 2, 3])
    assert_published(store, [0])

    save(open_run(second.file, "other"), 0)
    assert_published(store, [0], "other")


def test_of_two_pools_that_open_a_run_at_once_one_gets_it(first, second):
    with ThreadPoolExecutor() as threads:
        for name in "abcde":
            opens = [threads.submit(open_run, pool.file, name) for pool in (first, second)]
            assert {type(done.exception()) for done in opens} == {type(None), tidepool.Conflict}


def test_a_stopped_pools_run_passes_to_another_and_back(first, second, store):
    save(open_run(first.file), 0, [0])
    first.down()
    save(open_run(second.file), 0, [1])
    first.up()
    assert_refused(first, second)
    assert "another pool" in first.refusal("close", "jet")
    second.down()
    save(open_run(first.file), 0, [2, 3])
    assert_published(store, [0])


def test_a_copy_of_a_pools_folder_is_another_pool(first, make_pool):
    save(open_run(first.file), 0, [0])
    first.down()
    copy = make_pool(0)
    shutil.copytree(first.dir, copy.dir)
    save(open_run(first.up().file), 0, [1])
    assert_refused(copy.up(), first)


def test_a_pool_that_has_lost_etcd_keeps_its_runs(first, store):
    run = open_run(first.file)
    save(run, 0)
    save(run, 1, [0])
    assert_published(store, [0])
    first.kill()
    shutil.rmtree(first.dir / "etcd")
    save(open_run(first.up().file), 1)
    assert_published(store, [0, 1])
