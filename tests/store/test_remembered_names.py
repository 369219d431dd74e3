"""An NFS client remembers which folder a name led to, also after another machine has renamed that."""

import pytest

import tidepool
from support.build import BUILD
from support.small_run import assert_published, open_run, save

MOCK = BUILD / "lib" / "libnfs_names.so"


@pytest.mark.parametrize("renamed, now", [("jet/r", ("jet", "old")), ("jet", ("old", "r"))])
def test_a_job_does_not_join_a_run_that_was_just_renamed(make_pool, monkeypatch, tmp_path, renamed, now):
    assert MOCK.exists(), "build the target nfs_names"
    store = tmp_path / "store"
    with monkeypatch.context() as helpers:
        for name, value in ("LD_PRELOAD", MOCK), ("NFS_ROOT", tmp_path), ("NFS_SECONDS", 600):
            helpers.setenv(name, str(value))
        pool = make_pool(3, "--store", store)
    save(open_run(pool.file, run="r"), 0)
    assert_published(store, [0])
    (store / renamed).rename(store / "/".join(now[:renamed.count("/") + 1]))
    run = open_run(pool.file, run="r")
    save(run, 0)
    save(run, 1)
    assert_published(store, [0, 1])
    results = tidepool.results(str(store))
    assert list(results.run("jet", "r").steps()) == [0, 1]
    assert list(results.run(*now).steps()) == [0]
