"""Bytes are damaged between a helper's intake and the store, and what is published is still right."""

import contextlib
import http.client
import http.server
import threading
import time

import numpy as np
import pytest

import tidepool
from support.writing import noise

BLOCK = noise((32, 64, 64))
FIELDS = {"f": tidepool.Field((64, 64, 64), "float32", 2, lossless=True)}


def flip(data, at):
    return data[:at] + bytes([data[at] ^ 1]) + data[at + 1:]


class _Flipper(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def relay(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if body and self.path not in self.server.damaged:
            self.server.damaged[self.path] = "Content-MD5" in self.headers
            body = flip(body, len(body) // 2)
        with contextlib.closing(http.client.HTTPConnection(self.server.behind, timeout=30)) as link:
            link.request(self.command, self.path, body, dict(self.headers))
            answer = link.getresponse()
            content = answer.read()
        self.send_response_only(answer.status)
        for name, value in answer.getheaders():
            if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_DELETE = relay


@pytest.fixture
def flipper(s3_server):
    """A proxy that damages the first upload of every file. `damaged` tells whether each had an MD5."""
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), _Flipper) as proxy:
        proxy.behind, proxy.damaged = s3_server.address, {}
        proxy.location = s3_server.location().replace(s3_server.address, f"127.0.0.1:{proxy.server_port}")
        threading.Thread(target=proxy.serve_forever).start()
        yield proxy
        proxy.shutdown()


def test_a_real_server_refuses_every_kind_of_file_that_is_damaged_on_its_way(flipper, make_pool):
    pool = make_pool(3, "--store", flipper.location)
    with tidepool.connect(str(pool.file)) as client:
        run = client.open("jet", fields=FIELDS)
        for step in range(4):
            for block in range(2):
                run.put(step, "f", block, (32 * block, 0, 0), BLOCK)
            published = tidepool.results(flipper.location)["jet"].wait(step, timeout=60)
            assert np.array_equal(published["f"][...], np.concatenate([BLOCK, BLOCK]))
    assert {has_md5 for path, has_md5 in flipper.damaged.items() if path.endswith(".pack")} == {True, False}


def damage_memory(pid, part):
    """Flips a bit wherever the process has those bytes, and says how often."""
    count = 0
    with open(f"/proc/{pid}/maps") as maps, open(f"/proc/{pid}/mem", "r+b", 0) as memory:
        for span, rights, *_ in map(str.split, maps.readlines()):
            start, end = (int(address, 16) for address in span.split("-"))
            if rights != "rw-p" or end - start > 2**28:
                continue
            memory.seek(start)
            content = memory.read(end - start)
            at = -1
            while (at := content.find(part, at + 1)) >= 0:
                memory.seek(start + at)
                count += memory.write(flip(part, 0)[:1])
    return count


@pytest.mark.parametrize("damaged", ["values", "label"])
def test_a_record_that_is_damaged_in_the_cache_is_packed_from_the_disk(make_pool, damaged):
    pool, cycle = make_pool(3), 0x1122334455667788
    with tidepool.connect(str(pool.file)) as client:
        run = client.open("jet", fields=FIELDS)
        run.put(0, "f", 0, (0, 0, 0), BLOCK, cycle=cycle)
        run.flush(timeout=60)
        time.sleep(0.5)  # So that the slower holder has synced it too.
        staged = max((file.read_bytes().rstrip(b"\0") for file in pool.dir.glob("**/records/*")), key=len)
        part = staged[200_000:200_032] if damaged == "values" else cycle.to_bytes(8, "little")
        try:
            assert sum(damage_memory(pid, part) for pid in pool.helper_pids().values()) > 0
        except PermissionError:
            pytest.skip("this needs the right to trace the helpers")
        run.put(0, "f", 1, (32, 0, 0), BLOCK, cycle=cycle)
    step = tidepool.results(str(pool.store))["jet"].wait(0, timeout=60)
    assert np.array_equal(step["f"][:32], BLOCK) and step.cycle == cycle
