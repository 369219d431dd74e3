"""A run's folder is moved out of the store while the pool, or a backup of its etcd, still knows the run."""

import shutil

import pytest

import tidepool
from support.cluster import SEEDS
from support.layout import RunPaths
from support.processes import wait_until
from support.small_run import BLOCKS, assert_published, field_at, open_run, save


def write(pool, run, steps=1):
    field = tidepool.Field(field_at(0).shape, "float32", BLOCKS, abs_error=1e-3)
    with tidepool.connect(pool.file) as client:
        sim = client.open("jet", fields={"rho": field}, run=run)
        for step in range(steps):
            save(sim, step)
    wait_until(lambda: len(tidepool.results(str(pool.store)).run("jet", run).steps()) == steps, what="steps")


def has_left(pool):
    return "jet" not in pool.run("status", "--brief").stdout


@pytest.mark.parametrize("ending", ["idle", "down"])
def test_the_pool_does_not_make_the_folder_again(make_pool, tmp_path, ending):
    pool = make_pool(3, "--idle-time", 3)
    write(pool, "kept")
    write(pool, "old")
    shutil.move(pool.store / "jet" / "old", tmp_path)
    pool.down() if ending == "down" else wait_until(lambda: has_left(pool), what="the runs to leave")
    assert not list(pool.store.glob("jet/old/**/*"))
    assert "kept" in pool.run("ls").stdout


def test_a_run_that_was_moved_out_while_it_was_live_goes_on_when_it_is_back(pool, tmp_path):
    write(pool, "r")
    shutil.move(pool.store / "jet" / "r", tmp_path)
    pool.down()
    shutil.move(tmp_path / "r", pool.store / "jet")
    save(open_run(pool.up().file, run="r"), 1)
    assert_published(pool.store, [0, 1])


def test_a_rerun_is_not_answered_from_the_ledger_of_the_run_that_was_moved(pool, tmp_path):
    write(pool, "r")
    shutil.move(pool.store / "jet" / "r", tmp_path)
    write(pool, "r")
    assert_published(pool.store, [0])
    pool.run("close", "jet")


def test_a_live_run_writes_nothing_into_another_that_takes_its_place(pool, tmp_path):
    folder = pool.store / "jet" / "r"
    write(pool, "r")
    pool.down()
    first = folder.rename(tmp_path / "first")
    write(pool.up(), "r", steps=2)
    files = sorted(file.relative_to(first) for file in first.rglob("*"))
    folder.rename(tmp_path / "second")
    first.rename(folder)
    pool.down()
    assert sorted(file.relative_to(folder) for file in folder.rglob("*")) == files


def test_late_packs_do_not_pass_for_a_run_that_has_lost_its_declaration(pool):
    write(pool, "kept")
    kept = RunPaths(pool.store, "jet", "kept")
    late = pool.store / "jet" / "old" / kept.step(0).relative_to(kept.home)
    late.mkdir(parents=True)
    (late / "late.pack").touch()
    assert "kept" in pool.run("ls").stdout


@pytest.mark.parametrize("drains", [False, True])
def test_a_folder_that_is_put_back_keeps_its_unpublished_blocks(cluster, tmp_path, drains):
    save(open_run(cluster.file, run="r"), 0, [0, 1])
    cluster.restore(None)
    paths = RunPaths(cluster.store, "jet", "r")
    shutil.move(paths.home, tmp_path)
    cluster.start(*SEEDS)
    wait_until(lambda: len(paths.links()) > 1, what="the ledger to move without its folder")
    if drains:
        cluster.drain(*SEEDS)
        cluster.start(*SEEDS)
    shutil.copytree(tmp_path / "r", cluster.store / "jet" / "r", dirs_exist_ok=True)
    save(open_run(cluster.file, run="r"), 0, [2, 3])
    assert_published(cluster.store, [0])


def test_runs_that_come_back_from_an_archive_are_older_than_a_later_one(pool, tmp_path):
    for run in "ab":
        write(pool, run)
    pool.down()
    shutil.move(pool.store / "jet", tmp_path / "archive")
    write(pool.up(), "c", steps=2)
    for run in "ab":
        shutil.move(tmp_path / "archive" / run, pool.store / "jet")
    assert_published(pool.store, [0, 1])


def archive_after_a_backup(cluster, archive):
    """The backup has the run open, in a later generation than the first."""
    write(cluster, "r")
    for _ in range(2):
        cluster.kill()
        cluster.start(*SEEDS)
        write(cluster, "r")
    backup = cluster.back_up()
    cluster.run("close", "jet")
    shutil.move(cluster.store / "jet" / "r", archive)
    cluster.restore(None)
    cluster.start(*SEEDS)
    return backup


def test_a_backup_with_an_archived_run_keeps_nobody(cluster, tmp_path):
    cluster.restore(archive_after_a_backup(cluster, tmp_path))
    cluster.start(*SEEDS)
    cluster.drain(*SEEDS)


def test_a_backup_with_an_earlier_run_of_the_name_costs_no_block(cluster, tmp_path):
    backup = archive_after_a_backup(cluster, tmp_path)
    save(open_run(cluster.file, run="r"), 0, [0, 1])
    cluster.restore(backup)
    cluster.start(*SEEDS)
    save(open_run(cluster.file, run="r"), 0, [2, 3])
    assert_published(cluster.store, [0])


def archive_half_a_step(pool, archive):
    """Only the helpers' disks have its two blocks when the folder goes."""
    write(pool, "r")
    save(open_run(pool.file, run="r"), 1, [0, 1])
    (pool.store / "jet/r").rename(archive)


def test_a_run_that_is_archived_with_half_a_step_gets_no_new_folder(pool, tmp_path):
    archive_half_a_step(pool, tmp_path / "archived")
    pool.down()
    assert not (pool.store / "jet/r").exists()
    (tmp_path / "archived").rename(pool.store / "jet/r")
    save(open_run(pool.up().file, run="r"), 1, [2, 3])
    assert_published(pool.store, [0, 1])


def test_the_blocks_of_an_archived_run_outlast_a_namesake_that_publishes_their_step(make_pool, tmp_path):
    pool = make_pool(3, "--idle-time", 3)
    archive_half_a_step(pool, tmp_path / "archived")
    pool.down()
    wait_until(lambda: has_left(pool.up()), what="the run to leave")
    write(pool, "r", steps=2)
    pool.down()
    shutil.rmtree(pool.store / "jet/r")
    (tmp_path / "archived").rename(pool.store / "jet/r")
    pool.up().run("close", "jet", "--run", "r")
    pool.run("salvage", "jet", tmp_path / "salvaged")
    assert sorted(file.stem for file in tmp_path.glob("salvaged/step-1/rho/*")) == ["block-0", "block-1"]


def test_a_run_that_is_archived_while_its_pool_is_dead_keeps_its_blocks(pool, tmp_path):
    write(pool, "r")
    save(open_run(pool.file, run="r"), 1, [0, 1])
    pool.kill()
    (pool.store / "jet/r").rename(tmp_path / "archived")
    pool.up().down()
    (tmp_path / "archived").rename(pool.store / "jet/r")
    save(open_run(pool.up().file, run="r"), 1, [2, 3])
    assert_published(pool.store, [0, 1])
