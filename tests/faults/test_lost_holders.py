"""A block's holders are lost between their receipts and the answer to its commit."""

import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import tidepool
from faults.rig.shim import Call
from support.writing import noise, published, save

BLOCKS = 24


def test_a_block_with_no_copy_left_is_not_acknowledged(make_drill):
    site = make_drill(helpers=10).site
    with contextlib.closing(tidepool.connect(str(site.file), uplink="private")) as client:
        field = tidepool.Field(shape=(100 * BLOCKS,), dtype="float32", blocks=BLOCKS, lossless=True)
        sim = client.open("jet", fields={"f": field})
        members = site.ledger_members("jet")
        for helper in members:
            helper.shim.set(Call.SYNC, f"{helper.dir}/votes", delay_s=600)
        blocks = [(0, "f", block, (100 * block,), noise((100,), seed=block)) for block in range(BLOCKS)]
        with ThreadPoolExecutor(BLOCKS) as threads:
            savings = []
            for block in blocks:
                savings.append(threads.submit(save, sim, *block))
                time.sleep(0.02)  # So that they go to different helpers.
            others = [helper for helper in site.running() if helper not in members]
            for helper in others:
                helper.signal(signal.SIGKILL)
            for helper in others:
                helper.destroy()
            site.mend_files()
            for saving in savings:
                saving.result()
        assert np.array_equal(published(site, "jet", 0)["f"][:], np.concatenate([one[-1] for one in blocks]))
