"""An operator copies or renames a run's folder to another name in the same store."""

import shutil

import pytest

import tidepool
from support.small_run import assert_published, open_run, save


@pytest.mark.parametrize("verb", ["copied", "renamed"])
def test_an_open_run_can_only_be_read_under_another_name_and_keeps_no_helper(make_pool, verb):
    pool = make_pool(3)
    run = open_run(pool.file, run="r")
    save(run, 0)
    save(run, 1, [0, 1])
    assert_published(pool.store, [0])
    folder, other = pool.store / "jet/r", pool.store / "jet/other"
    if verb == "copied":
        shutil.copytree(folder, other, ignore=shutil.ignore_patterns(".*"))
    else:
        folder.rename(other)
    assert "while it was open" in pool.refusal("close", "jet", "--run", "other", timeout=15)
    with pytest.raises(tidepool.Conflict, match="while it was open"):
        open_run(pool.file, run="other")
    assert list(tidepool.results(str(pool.store)).run("jet", "other").steps()) == [0]
    pool.down()
    shutil.rmtree(other) if verb == "copied" else other.rename(folder)
    save(open_run(pool.up().file, run="r"), 1, [2, 3])
    assert_published(pool.store, [0, 1])
