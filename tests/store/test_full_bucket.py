"""`tidepool rm` in a bucket that is over its quota."""

import tarfile

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import tidepool
from reader import sample
from support.bucket import serve_bucket
from support.build import ROOT, run_tidepool
from support.layout import RunPaths, matches


@pytest.fixture
def bucket(monkeypatch):
    with serve_bucket(monkeypatch) as server:
        yield server


def test_steps_are_deleted_and_their_room_is_freed(bucket):
    sample.write_store(bucket.location)
    bucket.full = True
    done = run_tidepool("rm", bucket.location, "jet", "--run", "again", "--before", 200)
    assert "Deleted 2 steps" in done.stdout and "takes no write yet" in done.stderr
    assert {int(key.parent.name) for key in RunPaths(bucket, "jet", "again").step_files()} == {2}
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


@pytest.mark.parametrize("run, other", [("first", "again"), ("again", "first")], ids=["closed", "idle"])
def test_an_earlier_release_s_steps_are_deleted_and_their_room_is_freed(released, run, other):
    claim = str(RunPaths(released, "jet", run).numbered("claims", 0))
    owner, holder = released.objects["jet/.owner"], released.objects[claim]
    kept, others = steps_of(released, run)[1:], steps_of(released, other)
    size = sum(map(len, released.objects.values()))
    for released.full in True, False:
        run_tidepool("rm", released.location, "jet", "--run", run, "--before", kept[0])
        assert steps_of(released, run) == kept and steps_of(released, other) == others
        assert sum(map(len, released.objects.values())) < size - 10_000
        assert released.objects["jet/.owner"] == owner
    assert released.objects[claim] == holder


def drop_snapshots(bucket, run):
    """As it was before it first went idle."""
    snapshots = RunPaths(bucket, "jet", run).ledgers
    for key in [key for key in bucket.objects if matches(key, snapshots) or key.endswith(".free")]:
        del bucket.objects[key]


@pytest.mark.parametrize("counts_late", [False, True], ids=["room comes back at once", "later"])
def test_rm_frees_a_full_store_of_an_earlier_run_that_was_never_idle(released, counts_late):
    drop_snapshots(released, "again")
    steps = steps_of(released, "again")
    size = sum(map(len, released.objects.values()))
    released.refuses = lambda key: counts_late or sum(map(len, released.objects.values())) > size - 10_000
    command = "rm", released.location, "jet", "--run", "again", "--before", steps[1]
    assert ("read as damaged" in run_tidepool(*command).stderr) == counts_late
    assert sum(map(len, released.objects.values())) < size - 10_000
    if counts_late:
        released.refuses = lambda key: False
        run_tidepool(*command)
    assert steps_of(released, "again") == steps[1:]


@pytest.mark.parametrize("copied", [False, True], ids=["in place", "copied"])
@pytest.mark.parametrize("run, step, live", [("first", 1, False), ("again", 0, False), ("again", 0, True)],
                         ids=["closed", "idle", "live"])
def test_a_lost_pack_of_such_a_run_is_no_deletion(released, run, step, live, copied):
    before = steps_of(released, run)
    if live:
        drop_snapshots(released, run)
    folder = RunPaths(released, "jet", run).step(step)
    if copied:
        del released.objects["jet/.owner"]
    del released.objects[max(key for key in released.objects if matches(key, folder))]
    assert steps_of(released, run) == before


def test_a_name_with_a_damaged_declaration_and_no_owner_takes_new_runs(make_pool, tmp_path):
    with tarfile.open(ROOT / "tests/reader/released/store.tar.xz") as archive:
        archive.extractall(tmp_path)
    (tmp_path / "store/jet/.owner").unlink()
    RunPaths(tmp_path / "store", "jet", "first").declaration.write_bytes(b"damaged")
    pool = make_pool(3, "--store", tmp_path / "store")
    with tidepool.connect(str(pool.file)) as client:
        run = client.open("jet", run="new", fields={"u": tidepool.Field((1,), "int8", 1)})
        run.put(0, "u", 0, (0,), np.int8([7]))
    results = tidepool.results(str(tmp_path / "store")).run("jet", "new")
    results.wait(0, timeout=30)
    assert results[0]["u"][0] == 7
