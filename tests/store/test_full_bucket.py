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


@pytest.fixture
def released(bucket):
    """The bucket, with a store that the last release wrote."""
    with tarfile.open(ROOT / "tests/reader/released/store.tar.xz") as archive:
        bucket.objects.update({file.name.partition("store/")[2]: archive.extractfile(file).read()
                               for file in archive if file.isfile() and "store/" in file.name})
    return bucket


def steps_of(bucket, run):
    return tidepool.results(bucket.location).run("jet", run).steps()


def test_so_are_those_of_a_run_that_an_earlier_release_declared(released):
    owner, others = released.objects["jet/.owner"], steps_of(released, "again")
    released.full = True
    run_tidepool("rm", released.location, "jet", "--run", "first", "--before", 20)
    assert steps_of(released, "first") == [20, 30] and steps_of(released, "again") == others
    assert not any("first/steps/000000000001" in key for key in released.objects)

    released.full = False
    run_tidepool("rm", released.location, "jet", "--run", "again", "--before", others[1])
    assert steps_of(released, "first") == [20, 30], "its step has no tombstone yet"
    run_tidepool("rm", released.location, "jet", "--run", "first", "--before", 20)
    assert steps_of(released, "first") == [20, 30] and released.objects["jet/.owner"] == owner


@pytest.mark.parametrize("run, step, copied", [
    ("first", 1, False), ("again", 0, False), ("first", 1, True),
    pytest.param("again", 0, True, id="copied while open",
                 marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="no file to spare"))])
def test_a_lost_pack_of_such_a_run_is_no_deletion(released, run, step, copied):
    before = steps_of(released, run)
    if copied:
        del released.objects["jet/.owner"]
    del released.objects[max(key for key in released.objects if f"{run}/steps/{step:012}" in key)]
    assert steps_of(released, run) == before


def test_the_name_of_such_a_run_stays_its_owners(make_pool, tmp_path):
    with tarfile.open(ROOT / "tests/reader/released/store.tar.xz") as archive:
        archive.extractall(tmp_path)
    (tmp_path / "store/jet/.owner").unlink()  # As that `rm` leaves it.
    pool = make_pool(3, "--store", tmp_path / "store")
    fields = {"u": tidepool.Field((1,), "float32", 1, lossless=True)}
    with tidepool.connect(str(pool.token("bob"))) as client, pytest.raises(tidepool.Denied):
        client.open("jet", run="new", fields=fields)
    with tidepool.connect(str(pool.file)) as client:
        client.open("jet", run="new", fields=fields)
    assert not (tmp_path / "store/jet/.owner").exists()
