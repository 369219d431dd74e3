"""A helper lives on without its disk, while its run waits for a straggler and nothing is written."""

import contextlib
import errno
import shutil
import time

import numpy as np
import pytest

import tidepool
from faults.rig.shim import Call
from faults.test_parity import RECORD, entries
from support.processes import wait_until
from support.writing import noise, published, save

FIELDS = {"f": tidepool.Field(shape=(200,), dtype="float32", blocks=2, lossless=True)}


def kill_device(helper):
    helper.shim.set(Call.DIRECT_READ | Call.WRITE | Call.SYNC, f"{helper.dir}/", error=errno.EIO)


def delete_folder(helper):
    shutil.rmtree(helper.dir)


def delete_files(helper):
    """As a cleaner of scratch space does. The disk still takes new ones."""
    for file in helper.journal_files():
        file.unlink()


@pytest.mark.parametrize("fault", [kill_device, delete_folder, delete_files])
def test_the_disks_of_a_ledger_die_one_after_another(make_drill, fault):
    site = make_drill(helpers=7).site
    with contextlib.closing(tidepool.connect(str(site.file), uplink="private")) as client:
        sim = client.open("jet", fields=FIELDS)
        members = site.ledger_members("jet")
        for helper in members:  # So they have only votes.
            helper.shim.set(Call.WRITE, f"{helper.dir}/records", error=errno.ENOSPC)
        save(sim, 0, "f", 0, (0,), noise((100,)))
        site.mend_files()
        for helper in members:
            fault(helper)
            wait_until(lambda: helper not in site.ledger_members("jet"), 10, "the ledger to move")
        for helper in members:
            helper.kill()
        for helper in members if fault is delete_files else []:  # It may have got the ledger again.
            helper.restart()
        save(sim, 0, "f", 1, (100,), noise((100,)))
        assert np.array_equal(published(site, "jet", 0)["f"][:100], noise((100,)))


def test_a_disk_that_takes_writes_and_fails_reads_gets_no_more_blocks(make_drill):
    site = make_drill(helpers=3).site
    field = tidepool.Field(shape=(100 * 41,), dtype="float32", blocks=41, lossless=True)
    with contextlib.closing(tidepool.connect(str(site.file), uplink="private")) as client:
        sim = client.open("jet", fields={"f": field})
        for block in range(20):
            save(sim, 0, "f", block, (100 * block,), noise((100,), seed=block))
        victim = max(site.running(), key=lambda helper: len(entries(helper, RECORD)))
        victim.shim.set(Call.READ, f"{victim.dir}/records", error=errno.EIO)
        wait_until(lambda: "the disk fails" in victim.log.read_text(), 10, "the helper to notice")
        before = entries(victim, RECORD)
        for block in range(20, 41):
            save(sim, 0, "f", block, (100 * block,), noise((100,), seed=block))
        assert entries(victim, RECORD) <= before
        published(site, "jet", 0)


def test_a_helper_takes_blocks_soon_after_its_disk_has_recovered(make_drill):
    """In a pool of three it is the only place for a second copy once another helper has died."""
    site = make_drill(helpers=3).site
    field = tidepool.Field(shape=(100 * 22,), dtype="float32", blocks=22, lossless=True)
    with contextlib.closing(tidepool.connect(str(site.file), uplink="private")) as client:
        sim = client.open("jet", fields={"f": field})
        for block in range(20):
            save(sim, 0, "f", block, (100 * block,), noise((100,), seed=block))
        _, other, victim = sorted(site.running(), key=lambda helper: len(entries(helper, RECORD)))
        victim.shim.set(Call.READ, f"{victim.dir}/records", error=errno.EIO)
        wait_until(lambda: "the disk fails" in victim.log.read_text(), 10, "the helper to notice")
        victim.shim.clear()
        time.sleep(1)
        other.kill()
        began = time.monotonic()
        save(sim, 0, "f", 20, (2000,), noise((100,)))
        assert time.monotonic() - began < 2
