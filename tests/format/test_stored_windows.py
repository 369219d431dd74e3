"""windows.tar.xz has the first versions of what windows and expiry store. Its work must always go on.

Run as a program, with a running pool's folder, this file writes what it holds.
"""

import sys
import tarfile
from pathlib import Path

import tidepool
from support.build import run_tidepool


def write(folder):
    with tidepool.connect(f"{folder}/pool.toml") as client:
        sim = client.open("sea", run="0", writer=0, writers=1, keep_last=9)
        for number in range(7):
            with sim.step(number, time=number) as step:
                step.put("u", [number, 1.0], mean_over=3, periodic=True, drop_snapshots=number == 1)
    run_tidepool("expire", folder, "sea", "--keep-last", 5)
    run_tidepool("upkeep", folder, "sea")


def test_it_opens_and_goes_on(tmp_path):
    with tarfile.open(Path(__file__).with_name("windows.tar.xz")) as archive:
        archive.extractall(tmp_path)
    store = tidepool.results(tmp_path / "store")
    assert [list(store["sea.over3"][n]["u_mean"][...]) for n in (0, 3)] == [[1, 1], [4, 1]]
    assert "the last 5 steps" in run_tidepool("expire", tmp_path / "store", "sea").stdout
    assert "Published 0 windows" in run_tidepool("upkeep", tmp_path / "store", "sea").stdout
    [note] = tmp_path.glob("store/.upkeep/runs/*")
    written = note.stat().st_mtime
    run_tidepool("upkeep", tmp_path / "store", "sea")
    assert note.stat().st_mtime == written and store["sea"].steps() == [0, 2, 3, 4, 5, 6]
    run_tidepool("expire", tmp_path / "store", "sea", "--keep-last", 2)
    run_tidepool("upkeep", tmp_path / "store", "sea")
    assert store["sea"].steps() == [4, 5, 6]


def test_its_windows_are_not_published_again_once_they_are_archived(tmp_path):
    with tarfile.open(Path(__file__).with_name("windows.tar.xz")) as archive:
        archive.extractall(tmp_path)
    store = tmp_path / "store"
    (store / "sea.over3").rename(tmp_path / "archive")
    run_tidepool("upkeep", store, "sea")
    next(store.glob(".upkeep/runs/*")).unlink()
    run_tidepool("upkeep", store, "sea")
    assert list(tidepool.results(store)) == ["sea"]


def without_windows_or_note(tmp_path):
    with tarfile.open(Path(__file__).with_name("windows.tar.xz")) as archive:
        archive.extractall(tmp_path)
    store = tmp_path / "store"
    (store / "sea.over3").rename(tmp_path / "archive")
    next(store.glob(".upkeep/runs/*")).unlink()
    return store


def test_archived_windows_are_not_published_again_if_the_note_has_gone_too(tmp_path):
    store = without_windows_or_note(tmp_path)
    for _ in range(2):
        assert "--old-windows" in run_tidepool("upkeep", store, "sea").stdout
        assert list(tidepool.results(store)) == ["sea"]
        assert tidepool.results(store)["sea"].steps() == [0, 2, 3, 4, 5, 6]


def test_an_old_run_with_deleted_steps_gets_its_windows_on_request(tmp_path):
    store = without_windows_or_note(tmp_path)
    run_tidepool("upkeep", store, "sea", "--old-windows", "publish")
    windows = tidepool.results(store)["sea.over3"]
    assert [int(windows[number]["u_steps"][...].item()) for number in windows.steps()] == [2, 3]
    assert "--old-windows" not in run_tidepool("upkeep", store, "sea").stdout


def test_its_steps_expire_again_once_its_archived_windows_are_skipped(tmp_path):
    store = without_windows_or_note(tmp_path)
    run_tidepool("expire", store, "sea", "--keep-last", 2)
    run_tidepool("upkeep", store, "sea")
    assert tidepool.results(store)["sea"].steps() == [0, 2, 3, 4, 5, 6]
    run_tidepool("upkeep", store, "sea", "--old-windows", "skip")
    assert "--old-windows" not in run_tidepool("upkeep", store, "sea").stdout
    assert list(tidepool.results(store)) == ["sea"] and tidepool.results(store)["sea"].steps()[0] > 0


def test_skipping_spares_the_windows_of_steps_that_came_after_the_upgrade(tmp_path, make_pool):
    """No archive has those, and their steps expire."""
    store = without_windows_or_note(tmp_path)
    pool = make_pool(3, "--store", store)
    with tidepool.connect(pool.file) as client:
        sim = client.open("sea", run="0", writer=0, writers=1, keep_last=9)
        for number in range(7, 15):
            with sim.step(number, time=number) as step:
                step.put("u", [number, 1.0], mean_over=3, periodic=True)
    tidepool.results(store)["sea"].wait(14, timeout=60)
    pool.down()
    run_tidepool("upkeep", store, "sea", "--old-windows", "skip")
    windows = tidepool.results(store)["sea.over3"]
    assert [windows[number]["u_mean"][0] for number in windows.steps()] == [7, 10, 13]


if __name__ == "__main__":
    write(sys.argv[1])
