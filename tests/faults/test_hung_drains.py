"""A drainer leaves with status 0, although one of its threads never returns."""

import contextlib
import errno
import signal
import time

import pytest

import tidepool
from faults.rig.shim import Call
from support.writing import noise, published, save

BLOCKS = 41


@pytest.fixture
def site(make_drill):
    return make_drill(helpers=6).site


@pytest.fixture
def sim(site):
    """All of step 0 is saved but its last block."""
    with contextlib.closing(tidepool.connect(str(site.file), uplink="private")) as client:
        field = tidepool.Field(shape=(100 * BLOCKS,), dtype="float32", blocks=BLOCKS, lossless=True)
        sim = client.open("jet", fields={"f": field})
        for block in range(BLOCKS - 1):
            save_block(sim, block)
        yield sim


def save_block(sim, block):
    save(sim, 0, "f", block, (100 * block,), noise((100,), seed=block))


def a_holder(site):
    """Not a ledger member, which needs its disk and the store to leave."""
    members = site.ledger_members("jet")
    return max((helper for helper in site.running() if helper not in members),
               key=lambda helper: sum(file.read_bytes().count(b"TIDE") for file in helper.journal_files()))


def test_its_disk_hangs(site, sim):
    drainer = a_holder(site)
    drainer.shim.set(Call.ANY_FILE, f"{drainer.dir}/records", delay_s=600)
    drainer.signal(signal.SIGTERM)
    time.sleep(0.5)  # For it to begin reading its second copies back.
    save_block(sim, BLOCKS - 1)
    published(site, "jet", 0)
    drainer.await_drained()


def test_the_store_hangs(site, sim):
    drainer = a_holder(site)
    site.break_store(Call.WRITE, delay_s=600)
    site.drain([drainer])
    assert drainer.shim.has_struck()
    site.mend_files()
    save_block(sim, BLOCKS - 1)
    assert (published(site, "jet", 0)["f"][:100] == noise((100,))).all()


def test_its_partners_have_passed_their_copies_on(site, sim):
    """No vote names their heirs, who would wait 90 s for more records of the step."""
    old, hung = site.running(), a_holder(site)
    site.grow(3)
    for helper in old:
        helper.shim.set(Call.NAME, ".pack", error=errno.EIO)
    hung.shim.set(Call.ANY_FILE, f"{hung.dir}/records", delay_s=600)
    hung.signal(signal.SIGTERM)
    site.drain([helper for helper in old if helper is not hung])
    hung.await_drained()
    save_block(sim, BLOCKS - 1)
    assert (published(site, "jet", 0)["f"][:100] == noise((100,))).all()
