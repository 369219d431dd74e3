"""Helpers that lack the store's mount join during an outage, when nothing tells them from the others."""

import contextlib
import signal

import numpy as np
import pytest

import tidepool
from support.cluster import Cluster
from support.processes import wait_until

BLOCKS = 8
STEPS = 40
UNMOUNTED = ("n1", "n2", "n3")


@pytest.fixture
def cluster(tmp_path):
    """n1, n2 and n3 lack the mount, and the outage has just ended."""
    with contextlib.closing(Cluster(tmp_path / "site")) as made:
        made.start("s1", "s2", "s3")
        aside = made.store.rename(tmp_path / "aside")
        sound = made.file
        made.file = sound.with_name("unmounted.toml")
        made.file.touch(0o600)
        made.file.write_text(sound.read_text().replace(str(made.store), str(tmp_path / "unmounted")))
        made.start(*UNMOUNTED)
        made.file = sound
        aside.rename(made.store)
        yield made


def test_steps_are_published_past_helpers_that_joined_without_the_mount(cluster):
    field = tidepool.Field((BLOCKS,), "float32", BLOCKS, lossless=True)
    client = tidepool.connect(cluster.file, uplink="private")
    try:
        sim = client.open("jet", fields={"u": field})
        for step in range(STEPS):
            for block in range(BLOCKS):
                sim.put(step, "u", block, (block,), np.ones(1, "float32"))
            sim.flush(timeout=30)
        tidepool.results(cluster.store)["jet"].wait(STEPS - 1, timeout=10)
    finally:
        with contextlib.suppress(tidepool.Error):
            client.close(timeout=0)


def test_such_helpers_wait_outside_the_pool_until_they_have_the_mount(cluster, tmp_path):
    def says(name, words):
        return words in (cluster.dir / f"{name}.log").read_text().partition("restarting")[2]

    wait_until(lambda: all(says(name, "not joining") for name in UNMOUNTED), what="them to stand aside")
    assert len(cluster.status()["helpers"]) == 3
    cluster.signal(signal.SIGTERM, "n1")
    assert cluster.processes["n1"].wait(30) == 0
    (tmp_path / "unmounted").symlink_to(cluster.store)
    wait_until(lambda: len(cluster.helpers()) == 5, what="the other two to join")
