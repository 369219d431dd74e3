"""A helper that is given a share of an analysis cannot read the store."""

import shutil
import time

import numpy as np
import pytest

import tidepool
from faults.rig.shim import Call
from support.build import BUILD
from support.writing import published, save

BLOCKS = 5  # Each is a share, so each helper gets one.
BLOCK = np.ones((8, 512, 512), "float32")


def test_a_whole_machines_mount_delays_publishing_by_only_seconds(make_drill):
    site = make_drill(9, helpers_per_domain=3).site
    field = tidepool.Field((8 * 9, 512, 512), "float32", 9, abs_error=0.1, features_above=0)
    with tidepool.connect(site.file) as pool:
        sim = pool.open("jet", fields={"u": field})
        helpers = site.running()
        sound = helpers.index(site.in_role("assembler", "jet")) // 3
        for helper in helpers[3:6] if sound == 0 else helpers[:3]:
            helper.shim.set(Call.READ, ".pack", delay_s=600)
        for step in range(4):
            for block in range(9):
                save(sim, step, "u", block, (8 * block, 0, 0), BLOCK)
            began = time.monotonic()
            assert published(site, "jet", step).analysis["u"]["features"]["status"] == "ok"
            assert time.monotonic() - began < 10


@pytest.mark.parametrize("delay_s", [600, 3], ids=["hung", "slow"])
@pytest.mark.parametrize("analysis", [{"features_above": 0}, {"plugins": ["profile"]}], ids=["own", "plugin"])
def test_its_mount_delays_publishing_by_only_seconds(make_drill, tmp_path, analysis, delay_s):
    shutil.copy(BUILD / "plugins" / "profile.so", tmp_path)
    site = make_drill(BLOCKS, options=["--plugin-dir", tmp_path]).site
    field = tidepool.Field((8 * BLOCKS, 512, 512), "float32", BLOCKS, abs_error=0.1, **analysis)
    with tidepool.connect(site.file) as pool:
        sim = pool.open("jet", fields={"u": field})
        victim = site.in_role("holder", "jet")
        victim.shim.set(Call.READ, ".pack", delay_s=delay_s)
        for block in range(BLOCKS):
            save(sim, 0, "u", block, (8 * block, 0, 0), BLOCK)
        began = time.monotonic()
        results = published(site, "jet", 0).analysis["u"]
        assert time.monotonic() - began < 10
    assert victim.shim.has_struck()
    assert (results["plugins"]["profile"] if "plugins" in analysis else results["features"])["status"] == "ok"
