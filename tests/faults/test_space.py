"""The store or the staging space runs out."""

import contextlib
import subprocess

import numpy as np
import pytest

import tidepool
from support.build import run_program
from support.processes import wait_until
from support.writing import noise

MIB = 2**20
BLOCKS = 4
BLOCK = noise((32, 64, 64))  # Half a MiB, however it is compressed.


def open_noise(client):
    field = tidepool.Field(shape=(32 * BLOCKS, 64, 64), dtype="float32", blocks=BLOCKS, lossless=True)
    return client.open("large", fields={"f": field})


def save_step(run, step):
    for block in range(BLOCKS):
        run.put(step, "f", block=block, start=(32 * block, 0, 0), data=BLOCK)
    run.flush(timeout=60)


@pytest.fixture
def small_store(tmp_path):
    """A folder with room for 20 MiB. Ask for it before the pool, which must be gone first."""
    folder = tmp_path / "small"
    folder.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=20m", "tmpfs", folder], check=False).returncode:
        pytest.skip("mounting a small file system needs root")
    yield folder
    run_program("umount", "--lazy", folder)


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
        wait_until(lambda: any("cannot write to the store" in log.read_text()
                               for log in pool.dir.glob("logs/h*.log")), what="the store to be full")
        while (last := newest()) < steps - 1:
            pool.run("rm", "large", "--before", last)
            wait_until(lambda: newest() > last, timeout=30, what=f"a step after {last}")
    assert np.array_equal(results[steps - 1]["f"][:32], BLOCK)


def disk_use(folder):
    total = 0
    for file in folder.iterdir():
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
