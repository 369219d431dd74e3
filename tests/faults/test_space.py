"""The store or the staging space runs out."""

import contextlib
import errno
import itertools
import os
import shutil
import subprocess
import time

import numpy as np
import pytest

import tidepool
from faults.rig.shim import Call, Shim
from support.build import TIDEPOOL, run_program
from support.cluster import Cluster
from support.layout import RunPaths, RunPattern
from support.processes import wait_until
from support.writing import noise

MIB = 2**20
BLOCKS = 4
BLOCK = noise((32, 64, 64))  # Half a MiB, however it is compressed.


def open_noise(client, name="large"):
    field = tidepool.Field(shape=(32 * BLOCKS, 64, 64), dtype="float32", blocks=BLOCKS, lossless=True)
    return client.open(name, fields={"f": field})


def send(run, step, block):
    return run.send(step, "f", block=block, start=(32 * block, 0, 0), data=BLOCK)


def save_step(run, step, blocks=BLOCKS):
    for block in range(blocks):
        run.put(step, "f", block=block, start=(32 * block, 0, 0), data=BLOCK)
    run.flush(timeout=60)


def small_disk(folder, size):
    folder.mkdir()
    mount = ["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", folder]
    if subprocess.run(mount, check=False).returncode:
        pytest.skip("mounting a small file system needs root")
    yield folder
    run_program("umount", "--lazy", folder)


@pytest.fixture
def small_store(tmp_path):
    """A folder with room for 20 MiB. Ask for it before the pool, which must be gone first."""
    yield from small_disk(tmp_path / "small", "20m")


@pytest.fixture
def shared_disk(tmp_path):
    """The same, with room for a few steps beside three helpers' folders."""
    yield from small_disk(tmp_path / "shared", "64m")


def fill(file):
    with contextlib.suppress(OSError), open(file, "wb", 0) as opened:
        while True:
            opened.write(bytes(4096))


def step_ballast(store):
    return disk_use(store / ".ballast", "steps-*")


def await_full_store(pool):
    wait_until(lambda: any("cannot write to the store" in log.read_text()
                           for log in pool.dir.glob("logs/h*.log")), what="the store to be full")


def test_a_full_store_recovers_as_its_steps_are_deleted(small_store, make_pool):
    steps = 40
    pool = make_pool(4, "--store", small_store / "store")
    with tidepool.connect(str(pool.file)) as client:
        run = open_noise(client)
        results = tidepool.results(str(small_store / "store"))["large"]

        def newest():
            return max(results.steps(), default=-1)

        for step in range(steps):
            save_step(run, step)
            if step < 8:
                results.wait(step, timeout=60)
        await_full_store(pool)
        while (last := newest()) < steps - 1:
            pool.run("rm", "large", "--before", last)
            wait_until(lambda: newest() > last, timeout=30, what=f"a step after {last}")
    assert np.array_equal(results[steps - 1]["f"][:32], BLOCK)


def delete_until_all_are_published(pool, store, steps, planes=32):
    """As the manual says, but it keeps the newest step for a look at its values."""
    results = tidepool.results(str(store))["large"]
    while (last := max(results.steps())) < steps - 1:
        pool.run("rm", "large", "--before", last)
        wait_until(lambda: max(results.steps()) > last, timeout=30, what=f"a step after {last}")
        time.sleep(1)  # So that the store fills again.
    assert np.array_equal(results[steps - 1]["f"][:planes], BLOCK[:planes])


@pytest.mark.parametrize("planes", [1, 32], ids=["copies", "parity"])
def test_freed_room_waits_for_a_ledger_that_does_not_answer(small_store, tmp_path, planes):
    steps, names = 50, {"s1", "s2", "s3", "a", "b", "c"}
    (small_store / "other").write_bytes(bytes(19 * MIB * (32 - planes) // 32))
    field = tidepool.Field((planes * BLOCKS, 64, 64), "float32", BLOCKS, lossless=True)
    with contextlib.closing(Cluster(tmp_path / "cluster", store=small_store / "store")) as pool:
        pool.start(*names)
        with leaving_gaps(pool) as client:
            run = client.open("large", fields={"f": field})
            for step in range(steps):
                for block in range(BLOCKS):
                    run.put(step, "f", block=block, start=(planes * block, 0, 0), data=BLOCK[:planes])
                run.flush(timeout=60)
                if step < 8:
                    tidepool.results(str(pool.store))["large"].wait(step, timeout=60)
        members = set(pool.ledger("large"))
        pool.kill()
        pool.run("rm", "large", "--before", 7)
        waiting = max(tidepool.results(str(pool.store))["large"].steps()) + 1
        pool.start(*names - members)
        time.sleep(5)
        fill(small_store / "what later steps have left")
        pool.start(*members)
        tidepool.results(str(pool.store))["large"].wait(waiting, timeout=30)
        delete_until_all_are_published(pool, pool.store, steps, planes)


def test_a_full_store_recovers_after_its_run_is_closed(small_store, make_pool):
    steps = 40
    pool = make_pool(4, "--store", small_store / "store")
    with tidepool.connect(str(pool.file)) as client:
        run = open_noise(client)
        for step in range(steps):
            save_step(run, step)
            if step < 8:
                tidepool.results(str(small_store / "store"))["large"].wait(step, timeout=60)
        await_full_store(pool)
        with subprocess.Popen([TIDEPOOL, "close", pool.dir, "large", "--run", "0"]) as closing:
            try:
                wait_until(lambda: pool.status()["simulations"][0]["closed"], what="the run to be closed")
                delete_until_all_are_published(pool, small_store / "store", steps)
            finally:
                closing.kill()


def test_a_disk_that_the_store_shares_with_the_helpers_recovers(shared_disk, make_pool):
    steps = 70
    pool = make_pool(0)
    pool.dir.mkdir()
    (pool.dir / "helpers").symlink_to(shared_disk)
    pool.up(3, "--store", shared_disk / "store")
    with tidepool.connect(str(pool.file)) as client:
        run = open_noise(client)
        results = tidepool.results(str(shared_disk / "store"))["large"]

        def send_or_make_room(step, block):
            saved = send(run, step, block)
            if not saved and (listed := results.steps()):
                pool.run("rm", "large", "--before", min(min(listed) + 4, max(listed) + 1))
            return saved

        for step in range(steps):
            for block in range(BLOCKS):
                wait_until(lambda: send_or_make_room(step, block), what=f"room for step {step}")
        results.wait(steps - 1, timeout=60)
        assert min(results.steps()) > 0, "the disk never filled"


def test_a_shared_disk_that_staging_has_filled_needs_no_deletion(shared_disk, make_pool, tmp_path):
    """Each record is staged twice and stored once."""
    run_program("mount", "-o", "remount,size=65m", shared_disk)  # The votes' second reserves take 0.75 MiB.
    pool, shim = make_pool(0), Shim(tmp_path / "rule")
    pool.dir.mkdir()
    (pool.dir / "helpers").symlink_to(shared_disk)
    pool.run("up", "--helpers", 3, "--store", shared_disk / "store", env=os.environ | shim.variables)
    shim.set(Call.WRITE, RunPattern(shared_disk / "store", "large", "0").steps, error=errno.EIO)
    client = tidepool.connect(str(pool.file))
    try:
        run = open_noise(client)
        for step, block in itertools.product(range(100), range(BLOCKS)):
            if not any(send(run, step, block) for _ in range(3)):
                break
        assert "staging space is full" in tidepool.last_error()
        # A share of nine steps. Senders avoid a slow helper, and are refused once the others are full.
        assert max(map(disk_use, shared_disk.glob("h*/records"))) >= 9 * BLOCKS * BLOCK.nbytes * 2 / 3
        assert shutil.disk_usage(shared_disk).free > 4 * MIB
        shim.clear()
        tidepool.results(str(shared_disk / "store"))["large"].wait(step - 1, timeout=30)
    finally:
        with contextlib.suppress(tidepool.Error):
            client.close(timeout=0)


@pytest.mark.parametrize("blocks_free", [1.5, 2.5], ids=["for one block", "for two copies of a block"])
def test_a_next_step_leaves_the_helpers_though_their_shared_disk_has_room_only(
        shared_disk, make_pool, tmp_path, blocks_free):
    """Only storing its blocks frees room, so they go one by one, and no further block may take that room."""
    blocks = 24  # Each helper is to store several.
    pool, shim = make_pool(0), Shim(tmp_path / "rule")
    pool.dir.mkdir()
    (pool.dir / "helpers").symlink_to(shared_disk)
    pool.run("up", "--helpers", 3, "--store", shared_disk / "store", env=os.environ | shim.variables)
    shim.set(Call.WRITE, RunPattern(shared_disk / "store", "large", "0").steps, error=errno.ENOSPC)
    field = tidepool.Field((32 * blocks, *BLOCK.shape[1:]), "float32", blocks, lossless=True)
    with leaving_gaps(pool) as client:
        run = client.open("large", fields={"f": field})
        save_step(run, 0, blocks - 1)
        save_step(run, 1, 1)
        other = shared_disk / "other"
        fill(other)
        wait_until(lambda: not send(run, 1, 1) and "store is full" in tidepool.last_error(), what="a refusal")
        os.truncate(other, other.stat().st_size - int(blocks_free * BLOCK.nbytes))
        if blocks_free > 2:
            assert not any(send(run, 0, blocks - 1) for _ in range(3))
        shim.clear()
        wait_until(lambda: send(run, 0, blocks - 1), timeout=60, what="room for the last block")
        step = tidepool.results(str(shared_disk / "store"))["large"].wait(0, timeout=60)
        assert np.array_equal(step["f"][-32:], BLOCK)


@pytest.mark.parametrize("late", [0, 3], ids=["nothing is published", "all that was is deleted"])
def test_a_store_keeps_room_for_a_step_that_waits_for_a_straggler(small_store, make_pool, late):
    """The staging space fills too."""
    pool = make_pool(4, "--store", small_store / "store", "--staging-limit", 32 * MIB)
    client = tidepool.connect(str(pool.file))
    try:
        run = open_noise(client)
        results = tidepool.results(str(small_store / "store"))["large"]
        for step in range(late):
            save_step(run, step)
            results.wait(step, timeout=60)
        pool.run("rm", "large", "--before", late)
        save_step(run, late + 1)
        time.sleep(1.5 if late else 0)
        for step, block in itertools.product(range(late + 2, 100), range(BLOCKS)):
            if not any(send(run, step, block) for _ in range(3)):
                break
        await_full_store(pool)
        for block in range(BLOCKS):
            wait_until(lambda: send(run, late, block), timeout=5, what="room for the straggler")
        results.wait(late, timeout=5)
        assert np.array_equal(results[late]["f"][:32], BLOCK)
        for step in range(late + 1, late + 12):
            pool.run("rm", "large", "--before", step)
            results.wait(step, timeout=30)
    finally:
        with contextlib.suppress(tidepool.Error):
            client.close(timeout=0)


def test_a_store_keeps_room_for_a_late_step_that_is_far_larger_than_the_others(small_store, make_pool):
    pool = make_pool(4, "--store", small_store / "store", "--staging-limit", 64 * MIB)
    mesh = noise((160, 128, 128))  # 10 MiB.
    fields = {"f": tidepool.Field((32 * BLOCKS, 64, 64), "float32", BLOCKS, lossless=True),
              "mesh": tidepool.Field(mesh.shape, "float32", 1, lossless=True, static=True)}
    client = tidepool.connect(str(pool.file))
    try:
        run = client.open("large", fields=fields)
        for step in range(1, 14):
            save_step(run, step)
        await_full_store(pool)
        run.put(0, "mesh", block=0, start=(0, 0, 0), data=mesh)
        save_step(run, 0)
        tidepool.results(str(small_store / "store"))["large"].wait(0, timeout=5)
    finally:
        with contextlib.suppress(tidepool.Error):
            client.close(timeout=0)


@contextlib.contextmanager
def leaving_gaps(pool):
    client = tidepool.connect(str(pool.file))
    try:
        yield client
    finally:
        with contextlib.suppress(tidepool.Error):
            client.close(timeout=0)


def test_a_store_keeps_room_for_a_step_of_which_most_ranks_are_late(small_store, make_pool):
    blocks, late = 20, 16
    pool = make_pool(3, "--store", small_store / "store", "--staging-limit", 32 * MIB)
    field = tidepool.Field((32 * blocks, *BLOCK.shape[1:]), "float32", blocks, lossless=True)
    with leaving_gaps(pool) as client:
        run = client.open("large", fields={"f": field})
        for step in range(40):
            if not all(any(send(run, step, block) for _ in range(3)) for block in range(late, blocks)):
                break
        await_full_store(pool)
        for block in range(late):
            wait_until(lambda: send(run, 0, block), timeout=10, what="room for the late block")
        tidepool.results(str(small_store / "store"))["large"].wait(0, timeout=10)


def test_ballast_is_a_few_steps_though_blocks_differ_in_size(small_store, make_pool):
    pool = make_pool(4, "--store", small_store / "store", "--staging-limit", 4 * MIB)
    fields = {"f": tidepool.Field(BLOCK.shape, "float32", 1, lossless=True),
              "tiny": tidepool.Field((64,), "int8", 64)}
    with leaving_gaps(pool) as client:
        run = client.open("large", fields=fields)
        for step in range(14):
            run.put(step, "f", block=0, start=(0, 0, 0), data=BLOCK)
            for block in range(0 if step else 1, 64):
                run.put(step, "tiny", block=block, start=(block,), data=np.int8([1]))
            run.flush(timeout=20)
        last = RunPaths(small_store / "store", "large", "0").step(13)
        wait_until(lambda: disk_use(last, "*.pack") > BLOCK.nbytes / 2, what="the last step's large block")
        assert 0 < step_ballast(small_store / "store") < 4 * BLOCK.nbytes


def test_freed_room_goes_to_a_run_that_can_publish_and_not_to_one_with_a_gap(small_store, make_pool):
    steps = 24
    pool = make_pool(3, "--store", small_store / "store")
    with leaving_gaps(pool) as client:
        run, late = open_noise(client), open_noise(client, "late")
        save_step(late, 0, BLOCKS - 1)
        for step in range(steps):
            save_step(run, step)
            if step < 6:
                tidepool.results(str(small_store / "store"))["large"].wait(step, timeout=60)
        await_full_store(pool)
        for step in range(1, steps):
            save_step(late, step)
        delete_until_all_are_published(pool, small_store / "store", steps)


def test_a_run_with_a_gap_that_fills_the_store_is_deleted_once_it_is_closed(small_store, make_pool):
    pool = make_pool(4, "--store", small_store / "store")
    with leaving_gaps(pool) as client:
        run = open_noise(client)
        for step in range(30):
            save_step(run, step, BLOCKS - 1 if step == 2 else BLOCKS)
        await_full_store(pool)
        assert "still open" in pool.refusal("rm", "large", "--all")
    with subprocess.Popen([TIDEPOOL, "close", pool.dir, "large", "--run", "0"]) as closing:
        try:
            wait_until(lambda: pool.status()["simulations"][0]["closed"], what="the run to be closed")
            pool.run("rm", "large", "--all")
            assert closing.wait(60) == 0
        finally:
            closing.kill()
    with tidepool.connect(str(pool.file)) as client:
        save_step(open_noise(client, "next"), 0)
    tidepool.results(str(small_store / "store"))["next"].wait(0, timeout=30)
    wait_until(lambda: not RunPaths(small_store / "store", "large", "0").step_files(),
               what="the helpers to remove the packs that they were writing")


@pytest.mark.parametrize("ballast", [True, False], ids=["with ballast", "without"])
def test_a_local_pool_starts_though_its_store_takes_no_write(small_store, make_pool, ballast):
    pool = make_pool(4, "--store", small_store / "store")
    with leaving_gaps(pool) as client:
        run = open_noise(client)
        for step in range(14):
            save_step(run, step, BLOCKS if step else BLOCKS - 1)
        await_full_store(pool)
    pool.kill()
    if not ballast:
        shutil.rmtree(small_store / "store/.ballast")
    fill(small_store / "other")
    assert ("publishing waits" in pool.run("up").stderr) != ballast
    assert ballast or "--run" in pool.refusal("close", "large")
    with subprocess.Popen([TIDEPOOL, "close", pool.dir, "large", "--run", "0"]) as closing:
        try:
            wait_until(lambda: "closed" in pool.run("status", "--brief").stdout, what="the run to be closed")
            pool.run("rm", "large", "--all")
        finally:
            closing.kill()
    wait_until(lambda: shutil.disk_usage(small_store).free > 10 * MIB,
               what="the helpers to remove the packs and ballast that they were writing")


def test_a_local_pool_does_not_start_on_a_store_that_is_not_mounted(make_pool, tmp_path):
    pool = make_pool(3)
    pool.down()
    pool.store.rename(tmp_path / "aside")
    pool.store.mkdir()
    assert "is it mounted" in pool.refusal("up")


def disk_use(folder, pattern="*"):
    total = 0
    for file in folder.glob(pattern):
        with contextlib.suppress(FileNotFoundError):
            total += file.stat().st_size
    return total


def test_the_staging_limit_bounds_the_disk_though_tiny_records_stay_among_large_ones(make_pool):
    limit = 32 * MIB
    pool = make_pool(3, "--staging-limit", limit)
    folders = list(pool.dir.glob("**/records"))
    assert len(folders) == 3
    most = 0
    with tidepool.connect(str(pool.file)) as client:
        large = open_noise(client)
        field = tidepool.Field(shape=(200, 1, 1), dtype="float32", blocks=200, lossless=True)
        tiny = client.open("tiny", fields={"f": field})
        for step in range(100):
            tiny.put(0, "f", block=step, start=(step, 0, 0), data=noise((1, 1, 1)))
            save_step(large, step)
            most = max(most, *map(disk_use, folders))
        tidepool.results(str(pool.store))["large"].wait(99, timeout=60)
    assert 0 < most <= limit
