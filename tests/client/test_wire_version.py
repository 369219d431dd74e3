"""Ranks and helpers of different releases. The first release speaks wire version 1."""

import contextlib
import re
import socket
import socketserver
import threading

import numpy as np
import pytest

import tidepool
from support.build import WIRE_VERSION
from support.dashboard import running_dashboard
from support.processes import wait_until

FIELDS = {"u": tidepool.Field((1,), "float32", 1, lossless=True)}


@contextlib.contextmanager
def helper_of_version(version, port=0):
    """Gives its port."""
    class Helper(socketserver.StreamRequestHandler):
        def handle(self):
            with contextlib.suppress(ConnectionError):
                self.rfile.read(8)
                self.wfile.write(b"TIDEPL!" + bytes([version]))
                self.rfile.read(33)

    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = True

    with Server(("127.0.0.1", port), Helper) as server:
        threading.Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
        try:
            yield server.server_address[1]
        finally:
            server.shutdown()


@pytest.mark.parametrize("uplink", ["shared", "private"])
def test_a_rank_is_told_at_once_that_the_helpers_are_old(shared_pool, tmp_path, uplink):
    with helper_of_version(1) as port:
        seeds = f'seeds = ["127.0.0.1:{port}"]'
        (tmp_path / "pool.toml").write_text(re.sub(r"seeds = \[[^]]*]", seeds, shared_pool.file.read_text()))
        with tidepool.connect(tmp_path, uplink=uplink) as client:
            with pytest.raises(tidepool.Denied, match=f"1 and this program version {WIRE_VERSION}.* earlier"):
                client.open("jet", fields=FIELDS)


@pytest.mark.parametrize("uplink", ["shared", "private"])
def test_a_running_job_is_told_that_its_pool_has_been_upgraded_twice(pool, uplink):
    client = tidepool.connect(pool.file, uplink=uplink)
    run = client.open("jet", fields=FIELDS)
    run.put(0, "u", 0, (0,), np.ones(1, "float32"))
    run.flush(timeout=60)
    ports = [int(helper["address"].split(":")[1]) for helper in pool.helpers()]
    pool.kill()
    with contextlib.ExitStack() as upgraded:
        for port in ports:
            upgraded.enter_context(helper_of_version(WIRE_VERSION + 2, port))
        run.put(1, "u", 0, (0,), np.ones(1, "float32"))
        try:
            with pytest.raises(tidepool.Denied, match="a later release"):
                run.flush(timeout=20)
        finally:
            with contextlib.suppress(tidepool.Error):
                client.close(timeout=0)


def test_a_helper_gives_an_old_rank_its_version_and_tells_the_operator(pool):
    """The rank makes its error from that version."""
    helper = pool.helpers()[0]
    host, port = helper["address"].split(":")
    assert pool.status()["healthy"]
    with socket.create_connection((host, int(port)), timeout=30) as link, link.makefile("rb") as answer:
        link.sendall(b"TIDEPL?\x01" + bytes(33))
        assert answer.read() == b"TIDEPL!" + bytes([WIRE_VERSION])
    alert, = pool.status()["alerts"]
    assert "an earlier release" in alert and "wire version 1," in alert and alert.endswith(": 127.0.0.1")
    log = (pool.dir / f"logs/{helper['id']}.log").read_text()
    assert "warning: refused a program on 127.0.0.1, which speaks wire version 1 " in log
    with running_dashboard(pool.file) as dashboard:
        wait_until(lambda: dashboard.metric("refused_hosts", wire_version="1") == [1])
