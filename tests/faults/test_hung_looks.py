"""The helper that looks in the store for all of a run's writers has a hung mount."""

import shutil

import tidepool
from faults.rig.shim import Call
from support.writing import noise, published, save
from writer.ranks import with_one_seed


def test_a_removed_run_s_namesake_is_a_new_run(make_drill):
    site = make_drill(4).site
    fields = {"f": tidepool.Field((100,), "float32", 1, lossless=True)}
    with tidepool.connect(site.file, uplink="private") as pool:
        save(pool.open("jet", "r", fields=fields), 0, "f", 0, (0,), noise((100,)))
    published(site, "jet", 0)
    ledger = site.ledger("jet")
    [outsider] = [helper for helper in site.helpers() if helper["id"] not in ledger]
    site.members[ledger[0]].shim.set(Call.ANY_FILE | Call.STAT, site.store, delay_s=600)
    shutil.move(site.store / "jet", site.dir / "removed")
    for _ in range(4):  # On a starved machine a look is late, and `open` takes the store for down.
        with tidepool.connect(with_one_seed(site, outsider).file, uplink="private") as pool:
            pool.open("jet", "r", fields=fields)
        if (site.store / "jet" / "r").exists():
            break
    assert (site.store / "jet" / "r").exists()
