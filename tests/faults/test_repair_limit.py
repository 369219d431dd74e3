"""With the store down and a backlog, a second helper is lost as soon as docs/promises.md allows it."""

import contextlib
import errno
import os
import time

import numpy as np
import pytest

import tidepool
from faults.rig.shim import Call
from support.build import run_program
from support.writing import noise, published

pytestmark = pytest.mark.alone
BLOCKS, STEPS = 24, 4
VALUES = noise(1 << 20)


def seconds_to_copy(folder, size):
    def copy(source, target):
        run_program("dd", f"if={source}", f"of={target}", "bs=4M", f"count={size}", "conv=fsync",
                    "iflag=count_bytes,nocache", "oflag=nocache")

    with open(folder / "first", "wb") as file:
        file.truncate(size)
    copy(folder / "first", folder / "second")
    began = time.monotonic()
    copy(folder / "second", folder / "first")
    return time.monotonic() - began


@pytest.mark.parametrize("helpers, encode", [(5, "helper"), (8, "rank")], ids=["copies", "stripes"])
def test_repair_ends_within_two_seconds_and_three_copies(make_drill, tmp_path, helpers, encode):
    site = make_drill(helpers).site
    field = tidepool.Field((BLOCKS * VALUES.size,), "float32", BLOCKS, lossless=True)
    with contextlib.closing(tidepool.connect(str(site.file), encode=encode)) as client:
        sim = client.open("jet", fields={"f": field})
        members = site.ledger_members("jet")
        first, second, *_ = (helper for helper in site.running() if helper not in members)
        site.break_store(Call.ANY_FILE, error=errno.EIO)
        for step in range(STEPS):
            for block in range(BLOCKS):
                sim.put(step, "f", block, (block * VALUES.size,), VALUES + (step * BLOCKS + block))
        sim.flush(120)
        limit = 2 + 3 * seconds_to_copy(tmp_path, sum(map(os.path.getsize, first.dir.glob("records/*.seg"))))
        lost = time.monotonic()
        first.destroy()
        time.sleep(max(0, lost + limit - time.monotonic()))
        second.destroy()
        site.mend_files()
        for step in range(STEPS):
            sent = np.concatenate([VALUES + (step * BLOCKS + block) for block in range(BLOCKS)])
            assert np.array_equal(published(site, "jet", step)["f"][:], sent)
