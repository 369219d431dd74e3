"""Records what a release leaves on each kind of store, once stopped and once killed.

    TIDEPOOL_BUILD=OLD_BUILD PYTHONPATH=tests:OLD_BUILD/python python3 -m upgrade.record RELEASE

Never record a release again: its archives stand for what its users have.
"""

import itertools
import signal
import sys
import tarfile
import tempfile
from pathlib import Path

import pytest

import tidepool
from support.cluster import SEEDS
from support.processes import wait_until
from upgrade import runs, sites


def publish(cluster, writer, name):
    for step in runs.PUBLISHED:
        writer.send(step)
    results = tidepool.results(cluster.store)
    results[name].wait(runs.PUBLISHED[-1], timeout=60)
    results.wait(f"{name}.over2", timeout=60).wait(0, timeout=60)


def leave_unfinished(writer):
    for step, parts in writer.SAVED.items():
        writer.send(step, range(parts))


def stop(cluster):
    cluster.signal(signal.SIGTERM, *SEEDS)
    assert [cluster.processes.pop(name).wait(60) for name in SEEDS] == [0, 0, 0]


def write_before_the_restart(cluster, store):
    with runs.job(cluster.file) as client:
        for name, kind in runs.FINISHED.items():
            writer = kind(client, name, None)
            publish(cluster, writer, name)
            writer.finish(runs.PUBLISHED[-1])
            wait_until(tidepool.results(cluster.store)[f"{name}.over2"].closed, 60)
            cluster.run("rm", name, "--before", 2)
        for name in "parked-declared", "parked-whole":
            writer = runs.UNFINISHED[name](client, name)
            publish(cluster, writer, name)
            leave_unfinished(writer)
        client.open("reused", "r", writer=0, writers=1)
    cluster.run("close", "reused")
    stop(cluster)
    store.remove("reused/r")


def write(cluster, store, ending):
    cluster.start(*SEEDS)
    write_before_the_restart(cluster, store)
    cluster.start(*SEEDS)
    cluster.run("quota", runs.OWNER, "--store", runs.QUOTA)
    with runs.job(cluster.file) as client, runs.job(cluster.token(runs.OWNER)) as owner:
        writers = {name: runs.UNFINISHED[name](owner if name == "owned" else client, name)
                   for name in ("declared", "whole", "reused", "owned")}
        for name, writer in writers.items():
            publish(cluster, writer, name)
        if ending == "stopped":
            for writer in writers.values():
                leave_unfinished(writer)
            stop(cluster)
            return
        with store.outage():  # So that only the helpers have these blocks.
            for writer in writers.values():
                leave_unfinished(writer)
            cluster.kill()


def main(release):
    for kind, ending in itertools.product(sites.STORES, sites.ENDINGS):
        with (tempfile.TemporaryDirectory() as scratch, pytest.MonkeyPatch.context() as monkeypatch,
              sites.new_site(Path(scratch), kind, monkeypatch) as (cluster, store)):
            write(cluster, store, ending)
            sites.pack(cluster, store, Path(scratch, "packed"))
            with tarfile.open(sites.ARCHIVES / f"{release}-{kind}-{ending}.tar.xz", "x:xz") as archive:
                archive.add(Path(scratch, "packed"), ".")


if __name__ == "__main__":
    main(sys.argv[1])
