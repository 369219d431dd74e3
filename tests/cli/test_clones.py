"""A clone of whole machines has the first pool's names, paths and stamps, and no way to its helpers."""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from cli.test_pool_identity import copy_folder, signal_all
from support.build import TIDEPOOL
from support.cluster import SEEDS
from support.processes import wait_until
from support.small_run import assert_published, open_run, save


def start_with_counts(make_pool, store):
    pool = make_pool(3, "--store", store)
    wait_until(lambda: len(list(pool.dir.glob("helpers/*/count"))) == 3, what="the counts")
    return pool


def clone_machines(pool, clone):
    """Nothing in its folders gives it away. It leaves `pool` paused."""
    signal_all(pool, signal.SIGSTOP)
    for note in copy_folder(pool, clone).dir.glob("helpers/*/place"):
        note.unlink()
    return clone


def helpers_that_have_said(pool, words):
    return sum(words in log.read_text() for log in pool.dir.glob("logs/*.log"))


@pytest.mark.skipif(os.geteuid() != 0, reason="a network of its own takes root")
@pytest.mark.parametrize("helpers", [3, 4], ids=["alone", "with a new helper"])
def test_a_clone_in_a_network_of_its_own_leaves_a_working_pool_its_run(make_pool, tmp_path, helpers):
    store = tmp_path / "store"
    pool = start_with_counts(make_pool, store)
    run = open_run(pool.file, run="r")
    save(run, 0, [0])
    clone = clone_machines(pool, make_pool(0))
    signal_all(pool, signal.SIGCONT)
    shutil.rmtree(clone.dir / "logs")
    save(run, 0, [1])
    script = 'ip link set lo up && exec "$0" up "$1" --helpers "$2"'
    with subprocess.Popen(["unshare", "--net", "sh", "-c", script, TIDEPOOL, clone.dir, str(helpers)]) as up:
        try:
            wait_until(lambda: helpers_that_have_said(clone, "clone of a folder that is in use") == 3, 60,
                       "the clone's helpers to stay outside")
        finally:
            up.kill()
            clone.kill()
    assert not helpers_that_have_said(clone, "now has"), "the clone has moved a ledger"
    save(run, 0, [2, 3])
    assert_published(store, [0])


def test_a_pool_goes_on_after_a_boot_and_one_that_was_only_silent_then_leaves(make_pool, tmp_path):
    store = tmp_path / "store"
    pool = start_with_counts(make_pool, store)
    save(open_run(pool.file, run="r"), 0, [0, 1])
    clone = clone_machines(pool, make_pool(0)).up()
    wait_until(lambda: len(list(store.glob(".pools/moves/[!.]*"))) == 3, 60, "the clone's helpers to go on")
    save(open_run(clone.file, run="r"), 0, [2, 3])
    assert_published(store, [0])
    signal_all(pool, signal.SIGCONT)
    wait_until(lambda: helpers_that_have_said(pool, "has taken its place") == 3, 60, "the first to leave")
    pool.kill()


def test_helpers_that_boot_late_after_a_power_loss_do_not_drain(cluster):
    run = open_run(cluster.file, run="r")
    save(run, 0, [0, 1])
    wait_until(lambda: len(list(cluster.dir.glob("*/count"))) == 3, what="the counts")
    cluster.kill()
    boot = Path("/proc/sys/kernel/random/boot_id").read_bytes().strip()
    for note in cluster.dir.glob("*/count"):
        note.write_bytes(note.read_bytes().replace(boot, b"0" * len(boot)))
    cluster.start(*SEEDS[:2])
    time.sleep(8)  # Twice as long as a helper may lack a store that the others have.
    cluster.start(SEEDS[2])
    wait_until(lambda: len(list(cluster.store.glob(".pools/moves/[!.]*"))) == 3, 90, "the end of their waits")
    save(run, 0, [2, 3])
    assert_published(cluster.store, [0])
    assert "drains" not in (cluster.dir / f"{SEEDS[2]}.log").read_text()
