"""Both of a block's holders are lost, before or after the answer to its commit."""

import contextlib
import errno
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import tidepool
from faults.rig.shim import Call
from support.processes import wait_until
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


def save_first_of_two_blocks(site, client):
    """Returns the run and the block's holders. The other three helpers refuse records until mended."""
    field = tidepool.Field(shape=(200,), dtype="float32", blocks=2, lossless=True)
    sim = client.open("jet", fields={"f": field})
    members = site.ledger_members("jet")
    for helper in members:
        helper.shim.set(Call.WRITE, f"{helper.dir}/records", error=errno.ENOSPC)
    save(sim, 0, "f", 0, (0,), noise((100,)))
    return sim, [helper for helper in site.running() if helper not in members]


@pytest.mark.parametrize("calls", [Call.ANY_FILE, Call.DIRECT_READ], ids=["file system", "device"])
def test_a_disk_dies_under_its_helper_and_later_the_other_holder_is_lost(make_drill, calls):
    site = make_drill(helpers=5).site
    with contextlib.closing(tidepool.connect(str(site.file), uplink="private")) as client:
        sim, (first, second) = save_first_of_two_blocks(site, client)
        site.mend_files()
        first.shim.set(calls, f"{first.dir}/records", error=errno.EIO)
        wait_until(lambda: any(site.store.glob("jet/**/*.pack")), 20, "the block to be stored")
        assert "the disk fails" in first.log.read_text()
        for helper in first, second:
            helper.destroy()
        save(sim, 0, "f", 1, (100,), noise((100,)))
        assert np.array_equal(published(site, "jet", 0)["f"][:100], noise((100,)))


def test_status_shows_a_block_with_one_copy_until_it_is_repaired(make_drill):
    site = make_drill(helpers=5).site
    with contextlib.closing(tidepool.connect(str(site.file), uplink="private")) as client:
        _, (first, second) = save_first_of_two_blocks(site, client)
        assert site.status()["exposed_bytes"] == 0
        second.shim.set(Call.ANY_FILE, site.store, delay_s=600)
        first.destroy()
        wait_until(lambda: site.status()["exposed_seconds"] >= 1, 20, "the block to be shown")
        assert site.status()["exposed_bytes"] >= 400
        for helper in site.ledger_members("jet"):
            helper.shim.clear()
        wait_until(lambda: site.status()["exposed_bytes"] == 0, 20, "the block to be repaired")
        assert not any(site.store.glob("jet/**/*.pack"))


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="two copies cannot bear two losses at once")
def test_both_holders_are_lost_at_once_after_the_acknowledgement(make_drill):
    site = make_drill(helpers=5).site
    client = tidepool.connect(str(site.file), uplink="private")
    try:
        sim, holders = save_first_of_two_blocks(site, client)
        for helper in holders:
            helper.signal(signal.SIGSTOP)
        for helper in holders:
            helper.destroy()
        site.mend_files()
        save(sim, 0, "f", 1, (100,), noise((100,)))
        tidepool.results(site.store)["jet"].wait(0, timeout=3)
    finally:
        with contextlib.suppress(tidepool.Error):
            client.close(timeout=0)
