"""half_built.tar.xz has a step that one of two writers ended under release 0.3.0.

Run as a program under that release, with a running pool's folder, this file writes what it holds.
"""

import struct
import sys
import tarfile
from pathlib import Path

import numpy as np
import pytest

import tidepool
from support.layout import RunPaths


def write(pool, name, writer, number, **options):
    with tidepool.connect(pool) as client:
        with client.open(name, run="0", writer=writer, writers=2).step(number) as step:
            step.put("t", np.array([-999.5, 7]), (2 * writer,), (4,), abs_error=0.1, **options)


MARK = {"attributes": {"missing_value": -999.5}}


@pytest.fixture
def upgraded(tmp_path, make_pool):
    with tarfile.open(Path(__file__).with_name("half_built.tar.xz")) as archive:
        archive.extractall(tmp_path)
    return make_pool(3, "--store", tmp_path / "store"), tmp_path / "store"


def test_its_other_writers_may_add_the_fill_value_that_they_are_asked_for(upgraded):
    pool, store = upgraded
    with pytest.raises(tidepool.InvalidBlock, match="as its fill_value too"):
        write(pool.file, "sea", 1, 0, **MARK)
    with pytest.raises(tidepool.InvalidBlock, match="writer 0 has stored field 't' without its fill value"):
        write(pool.file, "sea", 1, 0, fill_value=-999.5, **MARK)
    field = tidepool.results(store)["sea"].wait(0, timeout=60)["t"]
    assert field[2] == -999.5 and field.analysis["fill_count"] == 1
    np.testing.assert_allclose(field[...], [-999.5, 7] * 2, rtol=0, atol=0.1)

    write(pool.file, "new", 0, 0)
    with pytest.raises(tidepool.InvalidBlock, match="writer 1 disagrees with writer 0"):
        write(pool.file, "new", 1, 0, fill_value=-999.5, **MARK)


def test_a_run_that_has_gone_on_has_an_epoch_which_that_release_refuses(upgraded):
    pool, store = upgraded

    def version():
        newest = max(RunPaths(store, "sea", "0").epochs.glob("0*"))
        return struct.unpack_from("<H", newest.read_bytes(), 6)[0]

    assert version() == 1
    write(pool.file, "sea", 0, 1)
    pool.run("down")
    assert version() == 3


if __name__ == "__main__":
    write(sys.argv[1], "sea", 0, 0, **MARK)
