"""etcd is emptied or restored under helpers that keep running."""

import base64
import contextlib
import http.client
import re
import signal
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from support.cluster import Cluster
from support.etcd import Etcd
from support.processes import wait_until
from support.small_run import assert_published, open_run, save

OLD, NEW = ("s1", "s2", "s3"), ("n1", "n2", "n3")


@pytest.fixture
def cluster(tmp_path):
    with contextlib.closing(Cluster(tmp_path / "site")) as made:
        made.start(*OLD)
        yield made


def restarts(cluster, name):
    return (cluster.dir / f"{name}.log").read_text().count("etcd has been emptied or restored")


def all_restart_once(cluster):
    wait_until(lambda: all(restarts(cluster, name) for name in cluster.processes), 20, "all to notice")
    save(open_run(cluster.file, "other"), 0)
    assert {restarts(cluster, name) for name in cluster.processes} == {1}


@pytest.mark.parametrize("backup", ["none", "before the run", "before a handover"])
def test_a_run_goes_on_with_every_block(cluster, backup):
    backups = {"none": None, "before the run": cluster.back_up()}
    run = open_run(cluster.file, run="r")
    save(run, 0)
    backups["before a handover"] = cluster.back_up()
    cluster.start(*NEW)
    cluster.drain("s2", "s3")
    save(run, 1, [0, 1])
    cluster.restore_etcd(backups[backup])
    all_restart_once(cluster)
    save(run, 1, [2, 3])
    assert_published(cluster.store, [0, 1])
    cluster.drain(*cluster.processes)


def test_helpers_that_look_only_after_others_have_written_more_than_was_lost(cluster):
    backup = cluster.back_up()
    run = open_run(cluster.file, run="r")
    save(run, 0, [0, 1])
    cluster.signal(signal.SIGSTOP, *OLD)
    cluster.restore_etcd(backup)
    cluster.start(*NEW)
    cluster.drain(*NEW)
    cluster.signal(signal.SIGCONT, *OLD)
    all_restart_once(cluster)
    save(run, 0, [2, 3])
    assert_published(cluster.store, [0])


def test_a_helper_that_had_seen_nothing_since_the_backup_restarts_too(cluster):
    cluster.start("n1")
    cluster.signal(signal.SIGSTOP, "n1")
    backup = cluster.back_up()
    cluster.start("n2")
    cluster.restore_etcd(backup)
    wait_until(lambda: restarts(cluster, "n2"), 20, "the others to notice")
    cluster.signal(signal.SIGCONT, "n1")
    all_restart_once(cluster)


def test_one_that_reads_old_changes_on_waking_restarts_nobody_again(cluster):
    cluster.signal(signal.SIGSTOP, "s3")
    backup = cluster.back_up()
    cluster.start("n1")
    cluster.restore_etcd(backup)
    others = "s1", "s2", "n1"
    wait_until(lambda: all(restarts(cluster, name) for name in others), 20, "the others to notice")
    save(open_run(cluster.file, "early"), 0)
    cluster.signal(signal.SIGCONT, "s3")
    wait_until(lambda: restarts(cluster, "s3"), 20, "it to notice")
    cluster.etcd.kill()  # So that all look again.
    cluster.etcd.start()
    cluster.drain("n1")
    all_restart_once(cluster)


def test_one_that_notices_late_restarts_nobody_that_began_afterwards(cluster):
    backup = cluster.back_up()
    save(open_run(cluster.file, run="r"), 0)
    cluster.signal(signal.SIGSTOP, *OLD)
    cluster.restore_etcd(backup)
    cluster.start(*NEW)
    cluster.signal(signal.SIGCONT, *OLD)
    wait_until(lambda: all(restarts(cluster, name) for name in OLD), 20, "the old ones to notice")
    cluster.etcd.kill()
    cluster.etcd.start()
    cluster.drain(*NEW)
    assert not any(restarts(cluster, name) for name in NEW)


@pytest.mark.parametrize("old_etcd", ["lost", "running"])
def test_helpers_may_move_to_an_empty_etcd_one_by_one(cluster, tmp_path, old_etcd):
    save(open_run(cluster.file, run="r"), 0, [0, 1])
    old, cluster.etcd = cluster.etcd, Etcd(tmp_path)
    try:
        if old_etcd == "lost":
            old.kill()
        cluster.file.write_text(cluster.file.read_text().replace(old.url, cluster.etcd.url))
        for name in OLD:
            cluster.signal(signal.SIGKILL, name)
            cluster.processes[name].wait()
            cluster.start(name)
            if name == "s1":
                wait_until(lambda: "jet/r waits" in (cluster.dir / "s1.log").read_text(), what="a try")
    finally:
        old.kill()
    assert old_etcd == "running" or "another pool" not in (cluster.dir / "s1.log").read_text()
    save(open_run(cluster.file, run="r"), 0, [2, 3])
    assert_published(cluster.store, [0])


def test_a_drain_goes_on(cluster):
    save(open_run(cluster.file, run="r"), 0, [0, 1])
    cluster.etcd.kill()
    cluster.signal(signal.SIGTERM, "s3")
    cluster.restore_etcd(None)
    assert cluster.processes["s3"].wait(30) == 0
    save(open_run(cluster.file, run="r"), 0, [2, 3])
    assert_published(cluster.store, [0])


def test_a_mere_restart_of_etcd_restarts_nobody(cluster):
    cluster.start("n1")
    cluster.drain("n1")
    cluster.etcd.kill()
    cluster.etcd.start()
    save(open_run(cluster.file, run="r"), 0)
    cluster.drain(*OLD)
    assert not any(restarts(cluster, name) for name in OLD)


def compact(cluster, revision):
    """Takes etcd's revision past this one, and compacts it there."""
    while (now := int(cluster.etcd.call("kv/put", {"key": "eA=="})["header"]["revision"])) <= revision:
        pass
    cluster.etcd.call("kv/compaction", {"revision": now, "physical": True})


@pytest.mark.parametrize("since_the_backup", ["a run", "a restart and a run"])
def test_a_restore_whose_revision_was_bumped_and_compacted(cluster, since_the_backup):
    backup = cluster.back_up()
    if since_the_backup != "a run":
        cluster.kill()
        cluster.start(*OLD)
    run = open_run(cluster.file, run="r")
    save(run, 0, [0, 1])
    cluster.signal(signal.SIGSTOP, *OLD)
    cluster.restore_etcd(backup)
    compact(cluster, 100)
    cluster.signal(signal.SIGCONT, *OLD)
    all_restart_once(cluster)
    cluster.drain(*OLD)
    cluster.start(*OLD)
    save(run, 0, [2, 3])
    assert_published(cluster.store, [0])


def test_a_compaction_of_what_all_have_seen_restarts_nobody(cluster):
    cluster.start("n1")
    cluster.drain("n1")
    save(open_run(cluster.file, run="r"), 0)
    seen = cluster.etcd.call("maintenance/status", {})["header"]["revision"]
    assert_published(cluster.store, [0])
    cluster.status()
    cluster.etcd.call("kv/compaction", {"revision": seen, "physical": True})
    cluster.etcd.kill()
    cluster.etcd.start()
    cluster.drain(*OLD)
    assert not any(restarts(cluster, name) for name in OLD)


@pytest.mark.parametrize("drain", ["before", "meanwhile"])
def test_a_compaction_past_all_that_helpers_have_seen_restarts_nobody(cluster, drain):
    run = open_run(cluster.file, run="r")
    save(run, 0, [0, 1])
    cluster.start("n1")
    if drain == "before":
        cluster.drain("n1")
        cluster.status()
    cluster.signal(signal.SIGSTOP, *OLD)
    cluster.etcd.kill()
    cluster.etcd.start()
    if drain == "meanwhile":
        cluster.drain("n1")
    compact(cluster, 100)
    cluster.signal(signal.SIGCONT, *OLD)
    save(run, 0, [2, 3])
    assert_published(cluster.store, [0])
    cluster.drain(*OLD)
    assert not any(restarts(cluster, name) for name in OLD)


@contextlib.contextmanager
def behind_a_gateway(cluster, route, passes=lambda line: True):
    """Helpers that start meanwhile use a proxy.

    route(path, request) gives the etcd for a request. A line of its answer gets through if passes(line).
    """
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            request = self.rfile.read(int(self.headers["Content-Length"]))
            address = route(self.path, request).url.removeprefix("http://")
            with contextlib.closing(http.client.HTTPConnection(address)) as far:
                far.request("POST", self.path, request)
                answer = far.getresponse()
                self.send_response(answer.status)
                self.end_headers()
                for line in filter(passes, answer):
                    self.wfile.write(line)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        url = f"http://127.0.0.1:{server.server_port}"
        cluster.file.write_text(cluster.file.read_text().replace(cluster.etcd.url, url))
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.shutdown()


def test_a_helper_whose_copy_of_etcd_never_shows_that_it_has_joined_restarts(tmp_path):
    silent = threading.Event()

    def route(path, request):
        keys = map(base64.b64decode, re.findall(rb'"key": ?"([^"]*)"', request))
        if path == "/v3/kv/txn" and any(b"pool/helpers/" in key for key in keys):
            silent.set()
        return cluster.etcd

    with contextlib.closing(Cluster(tmp_path / "site")) as cluster:
        with behind_a_gateway(cluster, route, lambda line: b'"events"' not in line or not silent.is_set()):
            cluster.spawn("s1")
            wait_until(lambda: restarts(cluster, "s1"), 30, "a restart")


def test_a_helper_notices_that_etcd_was_emptied_just_before_its_watch_began(cluster, tmp_path):
    empty, emptied = Etcd(tmp_path), threading.Event()

    def route(path, request):
        if path == "/v3/watch":
            emptied.set()
        return empty if emptied.is_set() else cluster.etcd

    try:
        with behind_a_gateway(cluster, route):
            cluster.spawn("n1")
            wait_until(lambda: restarts(cluster, "n1"), 30, "a restart")
    finally:
        empty.kill()
