"""`tidepool rm` in a bucket that is over its quota."""

import tarfile

import pytest
from numpy.testing import assert_array_equal

import tidepool
from reader import sample
from support.bucket import serve_bucket
from support.build import ROOT, run_tidepool


@pytest.fixture
def bucket(monkeypatch):
    with serve_bucket(monkeypatch) as server:
        yield server


def test_steps_are_deleted_and_their_room_is_freed(bucket):
    sample.write_store(bucket.location)
    bucket.full = True
    done = run_tidepool("rm", bucket.location, "jet", "--run", "again", "--before", 200)
    assert "Deleted 2 steps" in done.stdout and "takes no write yet" in done.stderr
    assert {key.split("/")[3] for key in bucket.objects if "again/steps/" in key} == {"000000000002"}
    timeline = tidepool.results(bucket.location).timeline("jet")
    assert timeline.steps() == [0, 50, 200]
    assert_array_equal(timeline[200]["rho"][...], sample.jet("rho", 200))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="such a run has no file whose removal could tell readers of a deletion")
def test_so_are_those_of_a_run_that_an_earlier_release_declared(bucket):
    with tarfile.open(ROOT / "tests/reader/released/store.tar.xz") as archive:
        bucket.objects.update({file.name.partition("store/")[2]: archive.extractfile(file).read()
                               for file in archive if file.isfile() and "store/" in file.name})
    run = tidepool.results(bucket.location).run("jet", "first")
    bucket.full = True
    done = run_tidepool("rm", bucket.location, "jet", "--run", "first", "--before", 20, check=False)
    if done.returncode != 0:
        assert "QuotaExceeded" in done.stderr and run.steps() == [10, 20, 30]
        pytest.fail(done.stderr)
    assert run.steps() == [20, 30]
