"""A store that the last release wrote opens whole. released/write.py says what is in it."""

import io
import tarfile

import numpy as np
import pytest
import xarray
from numpy.testing import assert_allclose, assert_array_equal

import tidepool
from reader.released import write
from support.build import ROOT, run_tidepool


@pytest.fixture
def released(tmp_path):
    with tarfile.open(ROOT / "tests/reader/released/store.tar.xz") as archive:
        archive.extractall(tmp_path)
    return tmp_path / "store"


def test_every_value_and_analysis_reads_as_it_did(released):
    runs = tidepool.results(released).runs("jet")
    assert [(run.run, run.state(), run.steps()) for run in runs] == [
        ("first", "closed", [10, 20, 30]), ("again", "idle", [20, 30])]
    read = {f"{run.run} {step} {name}": field[...]
            for run in runs for step in run for name, field in run[step].items()}
    with np.load(released.parent / "values.npz") as then:
        assert sorted(read) == sorted(then)
        for key, values in read.items():
            assert values.dtype == then[key].dtype and values.tobytes() == then[key].tobytes(), key
    step = runs[1][30]
    rho = step["rho"]
    assert (step.time, step.cycle, rho.units, rho.spacing) == (7.5, 90, "kg m-3", (0.5, 0.25, 2))
    assert rho.analysis["nan_count"] == 1 and rho.analysis["features"]["cells"] == (rho[...] > 0.5).sum()
    assert_array_equal(np.load(io.BytesIO(rho.attachments["preview.npy"])), rho[...])


@pytest.mark.filterwarnings("ignore::tidepool.LeftOutWarning")
def test_it_is_exported_and_salvaged(released, tmp_path):
    run_tidepool("export", released, "jet", "--timeline", "--zarr", tmp_path / "zarr")
    direct = xarray.open_dataset(released / "jet", engine="tidepool", timeline=True)
    assert_array_equal(direct["step"], [10, 20, 30])
    xarray.testing.assert_identical(xarray.open_zarr(tmp_path / "zarr"), direct)
    run_tidepool("salvage", released, "jet", tmp_path / "saved", "--run", "again")
    assert np.load(tmp_path / "saved/step-40/rho/block-0.npy").shape == (4, 10, 12)


def test_a_new_pool_completes_its_unfinished_step(released, make_pool):
    with tidepool.connect(make_pool(3, "--store", released).file) as client:
        sim = client.open("jet", run="again", first_step=20, step_stride=10, fields=write.FIELDS)
        write.send(sim, 40, blocks=(1,))
        rho = tidepool.results(released)["jet"].wait(40, timeout=60)["rho"][...]
    assert_allclose(rho.flat[2:], np.random.default_rng(40).random(rho.shape).flat[2:], rtol=0, atol=1.001e-3)
