"""Damage in the store costs no good copy of a block."""

import json
import os
import shutil

import pytest

from support.layout import RunPaths
from support.processes import wait_until
from support.small_run import assert_published, open_run, save


@pytest.mark.parametrize("kind", ["empty", "text", "foreign"])
def test_a_file_in_a_manifest_s_place_holds_the_step_up_until_it_is_removed(pool, kind):
    save(open_run(pool.file, "other", run="r"), 0)
    assert_published(pool.store, [0], "other")
    sim = open_run(pool.file, run="r")
    stray = RunPaths(pool.store, "jet", "r").manifest(0)
    stray.parent.mkdir()
    foreign = RunPaths(pool.store, "other", "r").manifest(0).read_bytes()
    stray.write_bytes({"empty": b"", "text": b"no manifest", "foreign": foreign}[kind])
    save(sim, 0)
    wait_until(lambda: "the store is damaged" in json.dumps(pool.status()), what="status to show the damage")
    pool.down()
    stray.unlink()
    pool.up()
    pool.run("close", "jet")
    assert_published(pool.store, [0])


def test_a_stray_later_manifest_drops_no_vote_and_a_cut_pack_is_passed_over(pool):
    save(open_run(pool.file, run="r"), 0, [0, 1])
    pool.down()
    for pack in RunPaths(pool.store, "jet", "r").step_files("*.pack"):
        for twin in range(40):  # They are read first.
            os.truncate(shutil.copy(pack, pack.with_name(f"0-{twin}-{pack.name}")), pack.stat().st_size - 1)
    stray = RunPaths(pool.store, "jet", "r").manifest(9)
    stray.parent.mkdir()
    stray.write_text("no manifest")
    pool.up()
    sim = open_run(pool.file, run="r")
    stray.unlink()
    save(sim, 0, [2, 3])
    assert_published(pool.store, [0])
