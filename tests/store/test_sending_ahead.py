"""Blocks that wait for the rest of their step go to the store as the first sections of their pack."""

import json
import os
import signal
from pathlib import Path

import numpy as np
import pytest

import tidepool
from support.processes import wait_until
from support.writing import noise

BLOCKS, ROWS = 13, 32
VALUES = noise((BLOCKS * ROWS, 128, 128))  # Twelve blocks give some helper of three over 5 MiB.
FIRST_OF_SEVERAL_SECTIONS = b"TIDE\3\0\3\0"  # A pack's index, of version 3.


class Site:
    def __init__(self, request, kind):
        self.server = request.getfixturevalue("s3_server") if kind == "bucket" else None
        options = ["--store", self.server.location()] if self.server else []
        self.pool = request.getfixturevalue("make_pool")(3, *options)
        self.location = self.server.location() if self.server else str(self.pool.store)

    def uploads(self):
        """The files that have a whole first section. Others come and go during the search."""
        root = self.server.dir if self.server else self.pool.store
        found = (Path(folder, name) for folder, _, names in os.walk(root) for name in names
                 if name.startswith(".tmp-pack-ahead-") or (name == "part.1" and "/multipart/" in folder))
        return [file for file in found if size_of(file) >= 5 << 20]


def size_of(file):
    try:
        return file.stat().st_size
    except FileNotFoundError:
        return 0


def open_run(client, blocks=BLOCKS):
    """The field repeats VALUES if it has more blocks."""
    field = tidepool.Field((blocks * ROWS, *VALUES.shape[1:]), "float32", blocks, lossless=True)
    return client.open("jet", fields={"f": field})


def put(run, blocks):
    for block in blocks:
        run.put(0, "f", block, (ROWS * block, 0, 0), VALUES[ROWS * (block % BLOCKS):][:ROWS])
    run.flush(timeout=60)


@pytest.mark.parametrize("fault", ["none", "upload removed", "helper killed"])
@pytest.mark.parametrize("kind", ["folder", "bucket"])
def test_a_step_that_is_sent_ahead_is_published_whole(request, kind, fault):
    site = Site(request, kind)
    with tidepool.connect(str(site.pool.file)) as client:
        run = open_run(client)
        put(run, range(BLOCKS - 1))
        uploads = wait_until(site.uploads, what="the start of a pack")
        if fault == "upload removed":
            uploads[0].unlink(missing_ok=True)
        if fault == "helper killed":
            os.kill(min(site.pool.helper_pids().values()), signal.SIGKILL)
        put(run, [BLOCKS - 1])
    step = tidepool.results(site.location)["jet"].wait(0, timeout=60)
    assert np.array_equal(step["f"][...], VALUES)
    site.pool.run("fsck")
    if (kind, fault) != ("bucket", "helper killed"):  # That upload is left to the server.
        wait_until(lambda: not site.uploads(), timeout=60, what="the end of every upload")


def test_uploads_that_an_outage_has_left_are_aborted_once_the_bucket_is_back(request):
    site = Site(request, "bucket")
    with tidepool.connect(str(site.pool.file)) as client:
        run = open_run(client, 4 * BLOCKS)
        put(run, range(BLOCKS))
        wait_until(site.uploads, what="the start of a pack")
        site.server.kill()
        put(run, range(BLOCKS, 4 * BLOCKS - 1))  # Enough for a further section on each helper.
        wait_until(lambda: "cannot abort" in site.pool.log_tails(lines=1000), 60, "a failed abort")
        site.server.start()
        put(run, [4 * BLOCKS - 1])
    step = tidepool.results(site.location)["jet"].wait(0, timeout=60)
    assert np.array_equal(step["f"][...], np.tile(VALUES, (4, 1, 1)))
    wait_until(lambda: not site.uploads(), timeout=60, what="the end of every upload")


def test_salvage_gives_the_blocks_before_the_cut_in_a_pack_of_several_sections(request, tmp_path):
    site = Site(request, "folder")
    with tidepool.connect(str(site.pool.file)) as client:
        put(open_run(client), range(BLOCKS - 1))
        wait_until(site.uploads, what="the start of a pack")
    site.pool.run("close", "jet")
    site.pool.down()
    packs = list(site.pool.store.rglob("*.pack"))
    pack = next(pack for pack in packs if pack.read_bytes().startswith(FIRST_OF_SEVERAL_SECTIONS))
    os.truncate(pack, 3 << 20)  # Its first block is whole, and its last index is gone.
    for other in set(packs) - {pack}:
        other.unlink()
    assert "could not be read" in site.pool.refusal("salvage", "jet", tmp_path / "out")
    [step] = json.loads((tmp_path / "out/index.json").read_text())["steps"]
    assert [Path(file).name for file in step["damaged_packs"]] == [pack.name]
    assert step["blocks"]
    for block in step["blocks"]:
        assert np.array_equal(np.load(tmp_path / "out" / block["file"]), VALUES[block["start"][0]:][:ROWS])


@pytest.mark.parametrize("blocks", [1, BLOCKS - 1], ids=["one section", "several sections"])
def test_fsck_finds_a_pack_of_an_unpublished_step_that_lacks_its_last_byte(request, blocks):
    site = Site(request, "folder")
    with tidepool.connect(str(site.pool.file)) as client:
        put(open_run(client), range(blocks))
        wait_until(lambda: blocks == 1 or site.uploads(), what="the start of a pack")
    site.pool.run("close", "jet")
    site.pool.down()
    site.pool.run("fsck")
    for pack in site.pool.store.rglob("*.pack"):
        os.truncate(pack, pack.stat().st_size - 1)
    found = site.pool.run("fsck", check=False)
    assert found.returncode == 1 and "lacks saved blocks of step 0" in found.stdout
