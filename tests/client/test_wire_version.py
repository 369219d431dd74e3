"""Ranks and helpers of the first release speak wire version 1."""

import re
import socket
import socketserver
import threading

import pytest

import tidepool

FIELDS = {"u": tidepool.Field((1,), "float32", 1, lossless=True)}


class OldHelper(socketserver.StreamRequestHandler):
    def handle(self):
        self.rfile.read(8)
        self.wfile.write(b"TIDEPL!\x01")
        self.rfile.read(33)


@pytest.mark.parametrize("uplink", ["shared", "private"])
def test_a_rank_is_told_at_once_that_the_helpers_are_old(shared_pool, tmp_path, uplink):
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), OldHelper) as server:
        threading.Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
        seeds = f'seeds = ["127.0.0.1:{server.server_address[1]}"]'
        (tmp_path / "pool.toml").write_text(re.sub(r"seeds = \[[^]]*]", seeds, shared_pool.file.read_text()))
        with tidepool.connect(tmp_path, uplink=uplink) as client:
            with pytest.raises(tidepool.Denied, match="wire version 1 and this program version 3"):
                client.open("jet", fields=FIELDS)
        server.shutdown()


def test_a_helper_gives_an_old_rank_its_version_and_hangs_up(shared_pool):
    """From which that rank makes the same error."""
    host, port = shared_pool.helpers()[0]["address"].split(":")
    with socket.create_connection((host, int(port)), timeout=30) as link, link.makefile("rb") as answer:
        link.sendall(b"TIDEPL?\x01" + bytes(33))
        assert answer.read() == b"TIDEPL!\x03"
