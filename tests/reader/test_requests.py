"""What opening costs on S3, where each look is a request."""

import http.server
import re
import shutil
import threading
import urllib.parse

import pytest
import xarray
from numpy.testing import assert_array_equal

import tidepool
from reader import sample
from support.layout import RunPaths


class FolderAsBucket(http.server.BaseHTTPRequestHandler):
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
        self.send_response(status)
        self.send_header("ETag", '"1"')
        if content_range:
            self.send_header("Content-Range", content_range)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


@pytest.fixture(scope="module")
def bucket(store, tmp_path_factory):
    """The store `bucket/store`, in which `jet` has 300 runs."""
    folder = tmp_path_factory.mktemp("s3")
    shutil.copytree(store / "jet/again", folder / "bucket/store/jet/again")
    for run in range(299):
        (folder / f"bucket/store/jet/{run}").symlink_to(store / "jet/first")
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), FolderAsBucket) as server:
        server.folder, server.asked = folder, []
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


@pytest.fixture(autouse=True)
def credentials(monkeypatch):
    for name in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY":
        monkeypatch.setenv(name, "test")
    monkeypatch.setenv("no_proxy", "127.0.0.1")


@pytest.mark.parametrize("marked", [True, False])
@pytest.mark.parametrize("path, options, most", [
    ("/jet/again", {}, 17), ("/jet", {"run": "again"}, 13), ("", {"simulation": "jet", "run": "again"}, 13)])
def test_a_named_run_opens_without_a_look_at_the_others(bucket, path, options, most, marked):
    marker = bucket.folder / "bucket/store/.tidepool-store"
    marker.touch() if marked else marker.unlink(missing_ok=True)
    bucket.asked = []
    location = f"s3://bucket/store{path}?endpoint=http://127.0.0.1:{bucket.server_port}"
    jet = xarray.open_dataset(location, engine="tidepool", **options)
    others = [request for request in bucket.asked if "/manifests/" not in request]
    looks = sum(bool(re.search(r"/again/\w+/declaration$", request)) for request in others) - 1
    assert looks <= 5, others  # That the run is still there, after an absence or a listing.
    assert len(others) - looks <= most + (0 if marked else 3), others
    assert_array_equal(jet["rho"][-1], sample.jet("rho", 200))


def test_a_step_of_a_timeline_is_found_without_a_list_of_steps(bucket, store):
    shutil.copytree(store / "jet", bucket.folder / "bucket/plain/jet")
    results = tidepool.results(f"s3://bucket/plain?endpoint=http://127.0.0.1:{bucket.server_port}")
    timeline = results.timeline("jet")
    bucket.asked = []
    assert {step: timeline[step].run for step in sample.TIMELINE} == sample.TIMELINE
    assert not [request for request in bucket.asked if "list-type" in request and "manifests" in request]


def test_waiting_lists_no_manifests(bucket, store):
    shutil.copytree(store / "jet", bucket.folder / "bucket/live/jet")
    jet = RunPaths(bucket.folder / "bucket/live", "jet", "again")
    jet.closed.unlink()
    last = max(jet.manifests.iterdir())
    last.rename(jet.folder / "later")
    results = tidepool.results(f"s3://bucket/live?endpoint=http://127.0.0.1:{bucket.server_port}")
    steps = results.timeline("jet").follow(start=150, timeout=1)
    assert next(steps).number == 150
    bucket.asked = []
    (jet.folder / "later").rename(last)
    assert next(steps).number == 200
    for wait in steps.__next__, lambda: results["jet"].wait(timeout=0.2):
        with pytest.raises(TimeoutError):
            wait()
    assert not [request for request in bucket.asked if "list-type" in request and "manifests" in request]
