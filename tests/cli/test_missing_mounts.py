"""Helpers that lack the store's mount join during an outage, when nothing tells them from the others."""

import contextlib

import numpy as np
import pytest

import tidepool
from support.cluster import Cluster

BLOCKS = 8
STEPS = 40


class Unpublished(Exception):
    pass


@pytest.mark.xfail(strict=False, raises=Unpublished, reason="both holders of a block may be unable to write")
def test_steps_are_published_past_helpers_that_joined_without_the_mount(tmp_path):
    field = tidepool.Field((BLOCKS,), "float32", BLOCKS, lossless=True)
    with contextlib.closing(Cluster(tmp_path / "site")) as cluster:
        cluster.start("s1", "s2", "s3")
        aside = cluster.store.rename(tmp_path / "aside")
        sound = cluster.file
        cluster.file = sound.with_name("unmounted.toml")
        cluster.file.touch(0o600)
        cluster.file.write_text(sound.read_text().replace(str(cluster.store), str(tmp_path / "unmounted")))
        cluster.start("n1", "n2", "n3")
        aside.rename(cluster.store)
        client = tidepool.connect(sound, uplink="private")
        try:
            sim = client.open("jet", fields={"u": field})
            for step in range(STEPS):
                for block in range(BLOCKS):
                    sim.put(step, "u", block, (block,), np.ones(1, "float32"))
                sim.flush(timeout=30)
            try:
                tidepool.results(cluster.store)["jet"].wait(STEPS - 1, timeout=10)
            except TimeoutError as late:
                raise Unpublished from late
        finally:
            with contextlib.suppress(tidepool.Error):
                client.close(timeout=0)
