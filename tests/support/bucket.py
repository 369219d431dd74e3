"""An S3 bucket in memory, with faults that a real server does not have on cue."""

import contextlib
import http.server
import threading
import urllib.parse
import zlib

ABSENT = b"<Error><Code>NoSuchKey</Code></Error>"


def _etag_of(body):
    return f'"{zlib.crc32(body):08x}"'


class _Bucket(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_PUT(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        key, server = self.key(), self.server
        objects = server.volume(self.command, key)
        if source := self.headers["x-amz-copy-source"]:
            body = objects.get(urllib.parse.unquote(source).removeprefix("/bucket/"))
            if body is None:
                return self.answer(404, ABSENT)
        if server.refuses(key) or server.full and (body or not server.takes_empty_files):
            return self.answer(400, b"<Error><Code>QuotaExceeded</Code></Error>")
        with server.lock:
            if server.quota and sum(map(len, objects.values())) + len(body) > server.quota:
                return self.answer(403, b"<Error><Code>QuotaExceeded</Code></Error>")
            if "If-None-Match" in self.headers:
                if key in objects:
                    return self.answer(412)
                server.between(key)
            objects[key] = body
            server.written.append((key, body))
            server.lock.notify_all()
        self.answer(200, etag=_etag_of(body))

    def do_DELETE(self):
        with self.server.lock:
            self.server.volume(self.command, self.key()).pop(self.key(), None)
        self.answer(204)

    def do_GET(self):
        if refusal := self.server.refusal_of_read(self.key()):
            return self.answer(refusal[0], f"<Error><Code>{refusal[1]}</Code></Error>".encode())
        with self.server.lock:
            objects = dict(self.server.volume(self.command, self.key()))
        query = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(self.path).query))
        if "list-type" not in query:  # It ignores ranges, as a server may.
            found = objects.get(self.key())
            return self.answer(404, ABSENT) if found is None else self.answer(200, found, _etag_of(found))
        prefix = query.get("prefix", "")
        entries = {f"<CommonPrefixes><Prefix>{key[:key.index('/', len(prefix))]}/</Prefix></CommonPrefixes>"
                   if "/" in key[len(prefix):]
                   else f"<Contents><Key>{key}</Key><Size>{len(body)}</Size>"
                        f"<ETag>{_etag_of(body)}</ETag></Contents>"
                   for key, body in objects.items() if key.startswith(prefix)}
        self.answer(200, f"<ListBucketResult>{''.join(entries)}</ListBucketResult>".encode())

    def key(self):
        path = urllib.parse.unquote(urllib.parse.urlsplit(self.path).path)
        return path.removeprefix("/bucket").removeprefix("/")

    def answer(self, status, body=b"", etag='"1"'):
        head = f"HTTP/1.1 {status} Scripted\r\nETag: {etag}\r\nContent-Length: {len(body)}\r\n"
        head += "".join(f"{name}: {value}\r\n" for name, value in self.server.headers.items()) + "\r\n"
        self.server.before_answer(self.command, self.key())
        self.wfile.write(head.encode() + body)


@contextlib.contextmanager
def serve_bucket(monkeypatch):
    """Yields a server with a `location`, its `objects`, and a list of those `written`.

    It refuses writes while `full`, but for empty ones if it `takes_empty_files`, beyond a `quota` of bytes,
    and whenever `refuses(key)`. With its `lock` held, it calls `between(key)` after it has found a create's
    key free, and before it writes. Without the lock, it calls `before_answer(method, key)`.
    A read fails with the status and code that `refusal_of_read(key)` gives, if any. Each request goes to
    the dictionary that `volume(method, key)` gives, which is `objects` unless a test says otherwise.
    Every answer has its `headers`.
    """
    for name in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY":
        monkeypatch.setenv(name, "test")
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), _Bucket) as server:
        server.objects, server.written, server.lock = {}, [], threading.Condition()
        server.full, server.between, server.headers = False, lambda key: None, {}
        server.refuses, server.quota = lambda key: False, None
        server.takes_empty_files, server.before_answer = False, lambda method, key: None
        server.refusal_of_read, server.volume = lambda key: None, lambda method, key: server.objects
        server.location = f"s3://bucket?endpoint=http://127.0.0.1:{server.server_port}&timeout=120"
        threading.Thread(target=server.serve_forever).start()
        try:
            yield server
        finally:
            server.shutdown()
