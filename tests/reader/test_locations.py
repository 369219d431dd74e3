"""Every kind of store serves every kind of reader."""

import shutil

import numpy as np
import pytest
import xarray
from numpy.testing import assert_array_equal

import tidepool
from reader import sample
from support.build import run_tidepool


@pytest.fixture(params=["s3", "shards"])
def locate(request, tmp_path):
    """locate() is an empty store's location, and locate("/jet") a path in it."""
    if request.param == "s3":
        server = request.getfixturevalue("s3_server")
        return lambda path="": server.location("store" + path)
    return lambda path="": f"shards://{tmp_path}/a|{tmp_path}/b{path}"


def test_read_salvage_and_delete(locate, tmp_path):
    store = sample.write_store(locate())
    assert_array_equal(tidepool.results(store)["jet"][150]["u"][3:, ::2], sample.jet("u", 150)[3:, ::2])
    for path, step, run in [("/jet", 200, "again"), ("/jet/first", 150, "first")]:
        rho = xarray.open_dataset(locate(path), engine="tidepool", chunks={})["rho"]
        assert_array_equal(rho[-1], sample.jet("rho", step, run))

    salvage = run_tidepool("salvage", store, "died", tmp_path / "out", check=False)
    assert salvage.returncode == 1 and "2 blocks written" in salvage.stdout
    assert_array_equal(np.load(tmp_path / "out/step-15/t/block-0.npy"), sample.cells(1, (4, 6)))
    run_tidepool("rm", store, "jet", "--run", "first", "--before", 50)
    run_tidepool("rm", store, "jet", "--run", "again", "--all")
    assert [step.number for step in tidepool.results(store)["jet"].follow()] == [50, 100, 150]


def test_a_copy_of_one_simulation_opens(store, tmp_path):
    shutil.copytree(store / "jet", tmp_path / "copy")
    assert list(tidepool.results(tmp_path)) == ["copy"]
    rho = xarray.open_dataset(tmp_path / "copy/first", engine="tidepool")["rho"]
    assert_array_equal(rho[-1], sample.jet("rho", 150, "first"))


def test_a_mistyped_prefix_is_an_error(s3_server):
    store = sample.write_store(s3_server.location("site/store"))  # With no marker, as version 0.1.0 wrote.
    assert "jet" in list(tidepool.results(store))
    wrong = [s3_server.location(prefix) for prefix in ("site/stor", "site", "", "site/store/jet")]
    for location in *wrong, f"shards://{s3_server.location('a')}|{s3_server.location('b')}":
        with pytest.raises(tidepool.NotFound, match="no store at"):
            tidepool.results(location)
        assert "no store at" in run_tidepool("ls", location, check=False).stderr


def test_a_bucket_whose_pool_has_no_run_is_empty(s3_server, make_pool, tmp_path):
    assert list(tidepool.results(s3_server.location(""))) == []
    make_pool(3, "--store", s3_server.location())
    assert list(tidepool.results(s3_server.location())) == []
    run_tidepool("init", tmp_path, "--offline", "--etcd", "http://127.0.0.1:1", "--seeds", "127.0.0.1:1",
                 "--store", s3_server.location("unmarked"))
    assert list(tidepool.results(tmp_path)) == []


@pytest.mark.parametrize("bucket, quoted", [("caf\udce9", r'"caf\xe9"'), ("温" * 30, r'温\xe6\xb8"...')])
def test_a_name_that_ends_inside_a_character_is_quoted(bucket, quoted):
    done = run_tidepool("ls", f"s3://{bucket}/x", check=False)
    assert done.returncode == 1 and f"{quoted} is not a bucket's name" in done.stderr
