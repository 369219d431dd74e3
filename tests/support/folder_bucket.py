"""A folder that is read as an S3 bucket, to count a reader's requests."""

import contextlib
import http.server
import threading
import urllib.parse


class _FolderAsBucket(http.server.BaseHTTPRequestHandler):
    """Answers GET of a key or a listing from `server.folder`, and notes it in `server.asked`."""

    def do_GET(self):
        self.server.asked.append(self.path)
        url = urllib.parse.urlsplit(self.path)
        query = dict(urllib.parse.parse_qsl(url.query))
        file = self.server.folder / urllib.parse.unquote(url.path).lstrip("/")
        if "list-type" in query:
            prefix = query.get("prefix", "")
            entries = "".join(
                f"<CommonPrefixes><Prefix>{prefix}{path.name}/</Prefix></CommonPrefixes>" if path.is_dir()
                else f"<Contents><Key>{prefix}{path.name}</Key><Size>{path.stat().st_size}</Size></Contents>"
                for path in sorted((file / prefix).glob("*")))
            self.answer(200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{entries}"
                             "</ListBucketResult>".encode())
        elif not file.is_file():
            self.answer(404, b"<Error><Code>NoSuchKey</Code></Error>")
        elif "Range" in self.headers:
            first, last = self.headers["Range"].removeprefix("bytes=").split("-")
            whole = file.read_bytes()
            part = whole[int(first):int(last) + 1 if last else None]
            self.answer(206, part, f"bytes {first}-{int(first) + len(part) - 1}/{len(whole)}")
        else:
            self.answer(200, file.read_bytes())

    def answer(self, status, body, content_range=None):
        self.server.found += [(self.path, self.headers["Range"])] * (status < 300)
        self.send_response(status)
        self.send_header("ETag", '"1"')
        if content_range:
            self.send_header("Content-Range", content_range)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


@contextlib.contextmanager
def serve_folder(folder):
    """Its folders are buckets. The server lists what it was `asked`, and each path and range `found`."""
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), _FolderAsBucket) as server:
        server.folder, server.asked, server.found = folder, [], []
        server.endpoint = f"endpoint=http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever).start()
        try:
            yield server
        finally:
            server.shutdown()


CREDENTIALS = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "no_proxy": "127.0.0.1"}
