"""An S3 server that tests a create's condition and writes in two steps, so that two creates can both win."""

import http.server
import threading
import urllib.parse

import numpy as np
import pytest

import tidepool
from support.processes import wait_until


class SlippingBucket(http.server.BaseHTTPRequestHandler):
    """Calls `server.between(key)` after it has found a create's key free, and before it writes."""

    protocol_version = "HTTP/1.1"

    def do_PUT(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        key, server = self.key(), self.server
        with server.lock:
            if "If-None-Match" in self.headers:
                if key in server.objects:
                    return self.answer(412)
                server.between(key)
            server.objects[key] = body
            server.written.append((key, body))
            server.lock.notify_all()
        self.answer(200)

    def do_DELETE(self):
        with self.server.lock:
            self.server.objects.pop(self.key(), None)
        self.answer(204)

    def do_GET(self):
        with self.server.lock:
            objects = dict(self.server.objects)
        query = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(self.path).query))
        if "list-type" not in query:  # It ignores ranges, as a server may.
            found = objects.get(self.key())
            absent = b"<Error><Code>NoSuchKey</Code></Error>"
            return self.answer(404, absent) if found is None else self.answer(200, found)
        prefix = query.get("prefix", "")
        entries = {f"<CommonPrefixes><Prefix>{key[:key.index('/', len(prefix))]}/</Prefix></CommonPrefixes>"
                   if "/" in key[len(prefix):]
                   else f"<Contents><Key>{key}</Key><Size>{len(body)}</Size></Contents>"
                   for key, body in objects.items() if key.startswith(prefix)}
        self.answer(200, f"<ListBucketResult>{''.join(entries)}</ListBucketResult>".encode())

    def key(self):
        return urllib.parse.unquote(urllib.parse.urlsplit(self.path).path).removeprefix("/bucket/")

    def answer(self, status, body=b""):
        head = f'HTTP/1.1 {status} Scripted\r\nETag: "1"\r\nContent-Length: {len(body)}\r\n\r\n'
        self.wfile.write(head.encode() + body)


@pytest.fixture
def bucket(monkeypatch):
    for name in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY":
        monkeypatch.setenv(name, "test")
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), SlippingBucket) as server:
        server.objects, server.written, server.lock = {}, [], threading.Condition()
        server.location = f"s3://bucket?endpoint=http://127.0.0.1:{server.server_port}&timeout=120"
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def slip(bucket, is_chosen):
    """Holds the first create of a key that `is_chosen` until another has won. Returns that key, in a list."""
    held = []

    def between(key):
        if not held and is_chosen(key):
            held.append(key)
            bucket.lock.wait_for(lambda: key in bucket.objects, 60)

    bucket.between = between
    return held


def test_up_refuses_a_server_that_slips_in_only_some_races(bucket, make_pool):
    slip(bucket, lambda key: key.startswith(".probe-") and len(bucket.written) >= 6)
    assert "does not create files exclusively" in make_pool(0).refusal("up", "--store", bucket.location)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="publishing at most once rests on the store's exclusive create")
def test_a_slip_after_the_start_gives_no_second_result(bucket, make_pool):
    held = slip(bucket, lambda key: "/manifests/" in key)
    pool = make_pool(3, "--store", bucket.location)
    with tidepool.connect(pool.file) as client:
        sim = client.open("jet", fields={"u": tidepool.Field((2,), "int8", 1)})
        sim.put(0, "u", 0, (0,), np.int8([1, 2]))
        sim.flush(60)

        def results():
            return [body for key, body in list(bucket.written) if key in held]

        wait_until(lambda: len(results()) == 2, 90, "a second assembler")
    if len(set(results())) > 1:
        pytest.fail("the step's manifest was replaced by another")
