"""A ledger's member drains while a fellow member is dead and the store is down."""

import errno
import signal
import subprocess

import numpy as np
import pytest

import tidepool
from faults.rig.shim import Call
from support.processes import wait_until
from support.writing import noise, published, save

THREE_LEASES_S = 15


@pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired, reason="it waits to tell the dead member")
def test_a_member_drains_beside_a_dead_one_while_the_store_is_down(make_drill):
    site = make_drill(5).site
    values = noise((200,))
    with tidepool.connect(site.file, uplink="private") as pool:
        sim = pool.open("jet", fields={"f": tidepool.Field(values.shape, "float32", 2, lossless=True)})
        save(sim, 0, "f", 0, (0,), values[:100])
        victim, leaver, _ = site.ledger_members("jet")
        site.break_store(Call.ANY_FILE, error=errno.EIO)
        victim.destroy()
        leaver.signal(signal.SIGTERM)
        try:
            leaver.process.wait(THREE_LEASES_S)
        finally:  # Waiting must cost only time.
            site.mend_files()
            save(sim, 0, "f", 1, (100,), values[100:])
            assert np.array_equal(published(site, "jet", 0)["f"][:], values)
            wait_until(lambda: not leaver.running(), what="the drain to end")
            leaver.await_drained()
