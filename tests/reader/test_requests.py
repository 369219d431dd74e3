"""What opening costs on S3, where each look is a request."""

import re
import shutil

import pytest
import xarray
from numpy.testing import assert_array_equal

import tidepool
from reader import sample
from support.folder_bucket import CREDENTIALS, serve_folder
from support.layout import RunPaths


@pytest.fixture(scope="module")
def bucket(store, tmp_path_factory):
    """The store `bucket/store`, in which `jet` has 300 runs."""
    folder = tmp_path_factory.mktemp("s3")
    shutil.copytree(store / "jet/again", folder / "bucket/store/jet/again")
    for run in range(299):
        (folder / f"bucket/store/jet/{run}").symlink_to(store / "jet/first")
    with serve_folder(folder) as server:
        yield server


@pytest.fixture(autouse=True)
def credentials(monkeypatch):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)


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
