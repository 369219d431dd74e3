"""Each sync in the store takes one helper 1.5 s. The others are well, and have a copy of everything."""

import contextlib

import pytest

import tidepool
from faults.rig.shim import Call
from support.writing import noise, published, save

BLOCKS = 16
STEPS = 60


@pytest.mark.parametrize("role", ["holder", "assembler"])
def test_it_does_not_set_the_pace_of_publishing(make_drill, role):
    site = make_drill(helpers=5).site
    client = tidepool.connect(str(site.file), uplink="private")
    try:
        field = tidepool.Field(shape=(100 * BLOCKS,), dtype="float32", blocks=BLOCKS, lossless=True)
        sim = client.open("jet", fields={"f": field})
        for step in range(STEPS):
            for block in range(BLOCKS):
                save(sim, step, "f", block, (100 * block,), noise((100,), seed=block))
            if step == 0:
                published(site, "jet", 0)
                site.in_role(role, "jet").shim.set(Call.SYNC, site.store, delay_s=1.5)
        tidepool.results(site.store)["jet"].wait(STEPS - 1, timeout=45 if role == "holder" else 12)
    finally:
        with contextlib.suppress(tidepool.Error):
            client.close(timeout=0)
