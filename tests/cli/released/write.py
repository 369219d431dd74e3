"""Makes the archives beside it: the helpers' folders and the store of a released pool that ended in step 1.

An archive is named COMMIT-STORY. Run this with the names for one commit, PYTHONPATH set to this repository's
tests/ and that commit's build/python, and TIDEPOOL_BUILD to that build.
"""

import base64
import contextlib
import json
import os
import pathlib
import shutil
import signal
import sys
import tarfile
import tempfile

import numpy as np
import pytest

import tidepool
from support.cluster import Cluster
from support.small_run import EDGE, assert_published, field_at, open_run, save

OLD, NEW = ("s1", "s2", "s3"), ("n1", "n2", "n3")


def killed(cluster, run):
    """The backup is etcd as it was left. The oldest archive has none."""
    save(run, 1, [0, 1, 2])
    cluster.back_up().rename(cluster.dir / "backup")
    return *OLD, "backup"


def second(cluster, run):
    """The same, for a run that is not its simulation's first."""
    return killed(cluster, run)


def stopped(cluster, run):
    """OLD have drained, and their folders are kept."""
    save(run, 1, [0, 1, 2])
    cluster.signal(signal.SIGTERM, *OLD)
    assert [helper.wait(60) for helper in cluster.processes.values()] == [0, 0, 0]
    cluster.back_up().rename(cluster.dir / "backup")
    return *OLD, "backup"


def complete(cluster, run):
    """Step 1 has all its blocks, which only the helpers have, since the store is away."""
    away = cluster.store.rename(cluster.dir / "away")
    save(run, 1)
    cluster.kill()
    away.rename(cluster.store)
    return OLD


def resumed(cluster, run):
    """OLD had the ledger with block 0, and parked it. NEW have it with blocks 0 to 2."""
    save(run, 1, [0])
    cluster.back_up().rename(cluster.dir / "backup")
    for name in OLD:  # A copy that is dropped stays on the disk for a while, and a restart brings it back.
        shutil.copytree(cluster.dir / name, cluster.dir / "kept" / name)
    cluster.drain(*OLD)
    cluster.ports = dict(zip(NEW, cluster.ports.values()))
    cluster.start(*NEW)
    save(run, 1, [1, 2])
    for name in OLD:
        (cluster.dir / "kept" / name).rename(cluster.dir / name)
    return *OLD, *NEW, "backup"


def rerun(cluster, run):
    """The backup names a run that has other values in block 2. It is removed, and made again."""
    run.put(1, "rho", block=2, start=(2 * EDGE, 0, 0), data=field_at(7)[:EDGE])
    run.flush(timeout=60)
    cluster.back_up().rename(cluster.dir / "backup")
    cluster.run("close", "jet")
    prefix = cluster.settings()["etcd"]["prefix"]
    entries = base64.b64encode(f"{prefix}pool/runs/jet/".encode()).decode()
    end = base64.b64encode(base64.b64decode(entries)[:-1] + b"0").decode()
    cluster.etcd.call("kv/deleterange", {"key": entries, "range_end": end})  # The pool would, in a minute.
    shutil.rmtree(cluster.store / "jet" / "r")
    run = open_run(cluster.file, run="r")
    save(run, 0)
    assert_published(cluster.store, [0])
    save(run, 1, [0, 1, 2])
    return *OLD, "backup"


def remains(cluster, run):
    """The same, but another run keeps the removed one's copies on the disks."""
    save(open_run(cluster.file, "other"), 0, [0])
    return rerun(cluster, run)


def restarted(cluster, run):
    """The backup names OLD, with blocks 0 and 1, after six handovers."""
    for block in 3 * [0, 1]:
        cluster.kill()
        cluster.start(*OLD)
        save(run, 1, [block])
    cluster.back_up().rename(cluster.dir / "backup")
    return *OLD, "backup"


def emptied(cluster, run):
    """s1 dies with a copy that has block 0. The others stop, etcd is emptied, and NEW get blocks 0 to 2."""
    save(run, 1, [0])
    cluster.signal(signal.SIGKILL, "s1")
    cluster.processes.pop("s1").wait()
    cluster.drain("s2", "s3")
    cluster.restore(None)
    cluster.ports = dict(zip(NEW, cluster.ports.values()))
    cluster.start(*NEW)
    save(open_run(cluster.file, run="r"), 1, [1, 2])
    return "s1", *NEW


def wiped(cluster, run):
    """OLD are killed with other values in block 2. On an empty etcd they take blocks 0 to 2 anew."""
    run.put(1, "rho", block=2, start=(2 * EDGE, 0, 0), data=field_at(7)[:EDGE])
    run.flush(timeout=60)
    cluster.restore(None)
    cluster.start(*OLD)
    save(open_run(cluster.file, run="r"), 1, [0, 1, 2])
    return OLD


def stuck(cluster, run):
    """Another run's wide nodal box is taken to overlap itself, and the pool is stopped."""
    sim = tidepool.connect(cluster.file).open("wide", "r", writer=0, writers=1)
    with sim.step(0) as step:
        step.put("e", np.ones((3, 725, 725)), level=1, nodal=True)
    with pytest.raises(tidepool.InvalidBlock, match="overlap"):
        sim.finish(0)
    stopped(cluster, run)
    return ()


for archive_name in sys.argv[1:]:
    with tempfile.TemporaryDirectory() as scratch:
        with contextlib.closing(Cluster(pathlib.Path(scratch) / "site")) as cluster:
            for _ in range(100):  # A second etcd does not reach these revisions.
                cluster.etcd.call("kv/put", {"key": base64.b64encode(b"other").decode()})
            cluster.start(*OLD)
            if archive_name.endswith("-second"):
                open_run(cluster.file, run="first")
            run = open_run(cluster.file, run="r")
            save(run, 0)
            assert_published(cluster.store, [0])
            folders = globals()[archive_name.split("-")[1]](cluster, run)
            cluster.kill()
            settings = cluster.settings()
            (cluster.dir / "name.json").write_text(json.dumps([settings["key"], settings["etcd"]["prefix"]]))
            with tarfile.open(pathlib.Path(__file__).with_name(f"{archive_name}.tar.xz"), "w:xz") as tar:
                for name in *folders, "store", "name.json":
                    tar.add(cluster.dir / name, name)
os._exit(0)  # The pool is gone, so the run cannot be checked.
