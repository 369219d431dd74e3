"""Blocks whose statistics are a hundred times their values."""

import re
from pathlib import Path

import numpy as np

import tidepool
from support.writing import noise, published

BLOCKS = 8000


def peak_mb(pid):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) // 1024


def test_a_step_of_4_mb_takes_a_helper_no_more_than_its_cache_and_buffers(make_pool):
    pool = make_pool(3)
    values = noise((2, 64))
    with tidepool.connect(str(pool.file)) as client:
        field = tidepool.Field((2 * BLOCKS,), "float32", BLOCKS, lossless=True, components=64)
        sim = client.open("species", fields={"y": field})
        for block in range(BLOCKS):
            sim.put(0, "y", block, (2 * block,), values)
        sim.flush(120)
        assert np.array_equal(published(pool, "species", 0)["y"][-2:], values)
    assert max(map(peak_mb, pool.helper_pids().values())) < 500
