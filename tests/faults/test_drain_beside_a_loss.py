"""A ledger's member drains while a fellow member is dead and the store is down."""

import contextlib
import errno
import signal

import numpy as np
import pytest

import tidepool
from faults.rig.shim import Call
from support.processes import wait_until
from support.writing import noise, published, save

THREE_LEASES_S = 15


@contextlib.contextmanager
def drain_beside_a_loss(site):
    values = noise((200,))
    with tidepool.connect(site.file, uplink="private") as pool:
        sim = pool.open("jet", fields={"f": tidepool.Field(values.shape, "float32", 2, lossless=True)})
        save(sim, 0, "f", 0, (0,), values[:100])
        victim, leaver, _ = site.ledger_members("jet")
        site.break_store(Call.ANY_FILE, error=errno.EIO)
        victim.destroy()
        leaver.signal(signal.SIGTERM)
        try:
            yield victim, leaver
        finally:  # Waiting must cost only time.
            site.mend_files()
            save(sim, 0, "f", 1, (100,), values[100:])
            assert np.array_equal(published(site, "jet", 0)["f"][:], values)
            wait_until(lambda: not leaver.running(), what="the drain to end")
            leaver.await_drained()


@pytest.mark.parametrize("has_given_id", [False, True])
def test_a_member_drains_beside_a_dead_one_while_the_store_is_down(make_drill, has_given_id):
    site = make_drill(5, named=has_given_id).site
    with drain_beside_a_loss(site) as (_, leaver):
        leaver.process.wait(THREE_LEASES_S)
