"""An operator copies a run's folder to another name in the same store."""

import shutil
import subprocess

import pytest

from support.small_run import assert_published, open_run, save


@pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired, reason="it names the original's members")
def test_a_copy_of_an_open_run_can_be_closed(make_pool):
    pool = make_pool(3)
    save(open_run(pool.file, run="r"), 0)
    assert_published(pool.store, [0])
    shutil.copytree(pool.store / "jet/r", pool.store / "jet/copy", ignore=shutil.ignore_patterns(".*"))
    pool.run("close", "jet", "--run", "r")
    pool.run("close", "jet", "--run", "copy", timeout=15)
    pool.down()
