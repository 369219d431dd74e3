"""A step at a stated limit is published, and one past it is refused, by helpers that may take 1 GiB."""

import resource
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import tidepool
from support.sized_runs import MIB, write_step
from support.writing import published


def declared(describe):
    """`describe` gives the number of fields, and the one block that each has."""
    def write(client, name, size):
        count, values = describe(size)
        options = {"components": values.shape[1]} if values.ndim > 1 else {}
        field = tidepool.Field(values.shape[:1], values.dtype, 1, lossless=True, **options)
        sim = client.open(name, fields={f"f{n}": field for n in range(count)})
        for n in range(count):
            sim.put(0, f"f{n}", 0, (0,), values)
        sim.flush(timeout=60)
    return write


def whole_step(fill):
    def write(client, name, size):
        sim = client.open(name, writer=0, writers=1)
        with sim.step(0) as step:
            fill(step, size)
        sim.flush(timeout=60)
    return write


@whole_step
def fields_of_a_whole_step(step, size):
    for n in range(size):
        step.put(f"f{n}", np.ones(2, "float32"))


@whole_step
def levels(step, size):
    for level in range(size):
        step.put("f", np.ones(2, "float32"), (0,), (2,), level)


LIMITS = {
    "declared fields": (256, declared(lambda size: (size, np.ones(2, "float32")))),
    "components": (64, declared(lambda size: (1, np.ones((2, size), "float32")))),
    "cells of a block": (1 << 25, declared(lambda size: (1, np.ones(size, "uint8")))),
    "bytes of a block": (128 * MIB // 8, declared(lambda size: (1, np.ones(size, "float64")))),
    "fields of a whole step": (4096, fields_of_a_whole_step),
    "levels": (64, levels),
    "text": (4 * MIB, whole_step(lambda step, size: step.put("f", "x" * size))),
    "name": (80, whole_step(lambda step, size: step.put("f" * size, 1.0))),
}


@pytest.fixture(scope="module")
def capped(make_module_pool):
    pool = make_module_pool(3)
    for pid in pool.helper_pids().values():
        resource.prlimit(pid, resource.RLIMIT_DATA, (1024 * MIB, resource.RLIM_INFINITY))
    return pool


def write_until(done, sim):
    """Gives the last step, which it began after that."""
    step = 0
    while not done.wait(0.1):
        write_step(sim, step)
        step += 1
    write_step(sim, step)
    return step


@pytest.mark.parametrize("limit", LIMITS)
def test_it_holds_beside_another_user_s_run(capped, connect, limit):
    (most, write), name = LIMITS[limit], limit.replace(" ", "-")
    helpers, token, done = capped.helper_pids(), capped.token("ann"), threading.Event()
    other = connect(capped.token("bo")).open(f"beside-{name}", writer=0, writers=1)
    with ThreadPoolExecutor() as threads:
        last = threads.submit(write_until, done, other)
        try:
            with pytest.raises(tidepool.Invalid, match="limit|must"):
                write(connect(token), f"past-{name}", most + 1)
            write(connect(token, encode="helper"), name, most)
            published(capped, name, 0)
        finally:
            done.set()
    published(capped, f"beside-{name}", last.result())
    assert capped.helper_pids() == helpers
