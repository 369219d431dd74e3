"""Steps that are small on the wire, and large in their assembler's memory."""

import contextlib
import resource

import numpy as np
import pytest

import tidepool
from faults.test_many_components import peak_mb
from support.layout import runs_of
from support.processes import wait_until

CAP = 3 << 30  # So that a failure cannot exhaust the machine.


@pytest.fixture
def capped(make_pool):
    pool = make_pool(3)
    for pid in pool.helper_pids().values():
        resource.prlimit(pid, resource.RLIMIT_DATA, (CAP, CAP))
    return pool


def peak(pool):
    return max(map(peak_mb, pool.helper_pids().values()))


def step_of(pool, number):
    return tidepool.results(str(pool.store))["jet"].wait(number, timeout=120)


def skewed(*shape):
    return np.random.default_rng(0).lognormal(0, 3, shape).astype("float32")


def test_pictures_of_large_fields_with_few_cells(capped):
    with tidepool.connect(str(capped.file)) as client:
        sim = client.open("jet", writer=0, writers=1)
        for number in range(3):
            with sim.step(number) as step:
                for field in range(8):
                    step.put(f"f{field}", skewed(4, 4, 4), (0, 0, 0), (512,) * 3, holes=True, pictures=True)
    assert step_of(capped, 2)["f7"].analysis["pictures"]["status"] == "ok"
    assert peak(capped) < 400


def test_a_step_of_many_fields_with_many_components(capped):
    values = skewed(64, 64)
    with tidepool.connect(str(capped.file)) as client:
        for writer in 0, 1:
            with client.open("jet", run="0", writer=writer, writers=2).step(0) as step:
                for field in range(1500):
                    step.put(f"f{field}", values[32 * writer:][:32] * (field + 1), (32 * writer,), (64,),
                             components=64)
    step = step_of(capped, 0)
    for field in range(0, 1500, 111):
        assert np.array_equal(step[f"f{field}"][...], values * (field + 1))
        assert step[f"f{field}"].analysis["max"] == (values * (field + 1)).max()
    assert peak(capped) < 800


def test_a_backlog_of_steps_with_many_fields(capped):
    values = skewed(256, 3)
    with tidepool.connect(str(capped.file)) as client:
        quick, late = (client.open("jet", run="0", writer=writer, writers=2) for writer in (0, 1))
        for number in range(24):
            with quick.step(number) as step:
                for field in range(1000):
                    step.put(f"f{field}", values, components=3)
        quick.flush(120)
        for number in range(24):
            late.step(number).submit()
    assert np.array_equal(step_of(capped, 23)["f999"][...], values)
    assert peak(capped) < 450


@pytest.mark.parametrize("names", [1, 3])
def test_the_limit_on_attributes_is_over_all_writers(capped, names):
    client = tidepool.connect(str(capped.file))
    for writer in range(3):
        with client.open("jet", run="0", writer=writer, writers=3).step(0) as step:
            step.set_attributes({f"log{writer % names}": "x" * 3_000_000})
    if names == 1:
        assert len(step_of(capped, 0).attributes["log0"]) == 3_000_000
    else:
        wait_until(lambda: "attributes together" in capped.run("status", check=False).stdout, what="status")
    with contextlib.suppress(tidepool.Error):
        client.close()


def test_a_step_of_many_long_texts(capped):
    text = np.random.default_rng(0).integers(32, 127, 4_000_000, "uint8").tobytes().decode()
    with tidepool.connect(str(capped.file)) as client:
        with client.open("jet", writer=0, writers=1).step(0) as step:
            for field in range(30):
                step.put(f"t{field}", f"{field}{text}")
    step = step_of(capped, 0)
    assert all(step[f"t{field}"][...] == f"{field}{text}" for field in range(30))
    indexes = [file for run in runs_of(capped.store, "jet") for file in run.step_files("*.index")]
    assert max(file.stat().st_size for file in indexes) < 100 << 20
