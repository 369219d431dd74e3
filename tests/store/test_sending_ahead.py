"""Blocks that wait for the rest of their step go to the store as the first sections of their pack."""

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


def put(run, blocks):
    for block in blocks:
        run.put(0, "f", block, (ROWS * block, 0, 0), VALUES[ROWS * block:ROWS * (block + 1)])
    run.flush(timeout=60)


@pytest.mark.parametrize("fault", ["none", "upload removed", "helper killed"])
@pytest.mark.parametrize("kind", ["folder", "bucket"])
def test_a_step_that_is_sent_ahead_is_published_whole(request, kind, fault):
    site = Site(request, kind)
    with tidepool.connect(str(site.pool.file)) as client:
        run = client.open("jet", fields={"f": tidepool.Field(VALUES.shape, "float32", BLOCKS, lossless=True)})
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
