"""`migrate` meets read errors, living helpers, and what an earlier attempt has left."""

import os
import re
import shutil

import pytest

import tidepool
from cli import test_killed_release
from cli.test_killed_release import (NEW, OLD, as_if_moved, assert_is_whole, files_of, migrate, refusal,
                                     send_other_values, start_as_seeds, unpacked, upgrade)
from support.build import TIDEPOOL, run_program
from support.layout import RunPaths
from support.small_run import open_run

killed, resumed = test_killed_release.killed, test_killed_release.resumed


def copy_folders(cluster, place, *names):
    return [shutil.copytree(cluster.dir / name, place / name, ignore=shutil.ignore_patterns("records"))
            for name in names]


def test_votes_that_cannot_be_read_are_not_passed_over(killed):
    before = files_of(killed)
    only = [word for file in (killed.dir / "s1" / "votes").iterdir() for word in ("-P", file)]
    done = run_program("strace", "-f", "-o", os.devnull, *only, "-e", "inject=pread64:error=EIO:when=1..2",
                       TIDEPOOL, "migrate", killed.file, *(killed.dir / name for name in OLD), check=False)
    assert done.returncode == 1 and "Input/output error" in done.stderr
    assert files_of(killed) == before
    upgrade(killed, *OLD)
    assert_is_whole(killed)


def test_nothing_is_migrated_while_etcd_shows_a_helper_running(killed):
    start_as_seeds(killed, "n1")
    assert "stop every helper" in killed.refusal("migrate", "--without-missing",
                                                 *(killed.dir / name for name in OLD))
    assert not list(RunPaths(killed.store, "jet", "r").epochs.glob("0*"))


@pytest.mark.parametrize("release", ["e6803db", "598ee29", "cbc8131"])
def test_a_migration_can_be_repeated_on_fresh_copies(tmp_path, release):
    with unpacked(tmp_path, "killed", release) as cluster:
        if release == "cbc8131":
            cluster.restore_etcd(cluster.dir / "backup")
        cluster.run("migrate", *copy_folders(cluster, tmp_path / "lost", *OLD), *cluster.vouch)
        upgrade(cluster, *OLD)
        assert_is_whole(cluster)


def test_old_votes_stay_if_the_linked_ledger_is_neither_there_nor_the_same(resumed, tmp_path):
    as_if_moved(resumed)
    resumed.run("migrate", *copy_folders(resumed, tmp_path / "lost", *OLD, *NEW), "--vouch")
    link = re.search(r"lack the result.* delete (\S+) in the store", refusal(resumed, *OLD))[1]
    (resumed.store / link).unlink()
    upgrade(resumed, *OLD, *NEW)
    assert_is_whole(resumed)


def test_a_repeat_with_more_folders_leaves_one_ledger(resumed, tmp_path):
    as_if_moved(resumed)
    store = shutil.copytree(resumed.store, tmp_path / "store")
    copies = copy_folders(resumed, tmp_path / "before", *OLD)
    migrate(resumed, *OLD)
    shutil.rmtree(resumed.store)  # As if it had been killed once it had written the journals.
    store.rename(resumed.store)
    for copy in copies:
        shutil.copytree(copy / "votes", resumed.dir / copy.name / "votes", dirs_exist_ok=True)
    migrate(resumed, *OLD, *NEW)
    assert {file.parts[-3] for file in resumed.dir.glob("*/votes/*") if b"jet" in file.read_bytes()} == {*NEW}
    resumed.start(*OLD, *NEW)
    assert_is_whole(resumed)


def test_a_repeat_without_some_folders_leaves_one_ledger(resumed, tmp_path):
    as_if_moved(resumed)
    store = shutil.copytree(resumed.store, tmp_path / "store")
    migrate(resumed, *OLD)
    shutil.rmtree(resumed.store)  # As if it had been killed once it had written the journals.
    store.rename(resumed.store)
    migrate(resumed, *NEW)
    resumed.start(*OLD)
    run = open_run(resumed.file, run="r")
    assert [send_other_values(run) for _ in range(3)] == [tidepool.Outcome.IN_DOUBT] * 3
    resumed.start(*NEW)
    assert_is_whole(resumed)


@pytest.mark.parametrize("story", ["stopped", "killed"])
def test_a_shorter_namesake_does_not_make_a_store_the_folders_own(killed, tmp_path, story):
    (tmp_path / "other").mkdir()
    with unpacked(tmp_path / "other", story, "e6803db") as other:
        shutil.rmtree(RunPaths(other.store, "jet", "r").manifests)
        assert "their own pool's file" in other.refusal("migrate", *(killed.dir / name for name in OLD))


@pytest.mark.parametrize("options", [[], ["--without-missing"]])
def test_a_killed_pool_with_a_like_run_is_not_taken_for_the_folders_own(killed, tmp_path, options):
    (tmp_path / "other").mkdir()
    with unpacked(tmp_path / "other", "killed", "e6803db") as other:
        before = files_of(killed), files_of(other)
        assert "only names tie" in other.refusal("migrate", *options, *(killed.dir / name for name in OLD))
        assert (files_of(killed), files_of(other)) == before


@pytest.mark.parametrize("etcd", ["empty", "restored"])
def test_a_ledger_that_may_have_moved_unseen_is_not_migrated_on_a_guess(resumed, etcd):
    as_if_moved(resumed)
    if etcd == "restored":
        resumed.restore_etcd(resumed.dir / "backup")
    assert "may have moved to helpers whose folders are not given" in refusal(resumed, *OLD)


def test_a_migration_to_the_wrong_store_can_be_undone(killed, tmp_path):
    (tmp_path / "other").mkdir()
    with unpacked(tmp_path / "other", "killed", "e6803db") as other:
        other.run("migrate", "--vouch", *(killed.dir / name for name in OLD))
    for name in OLD:
        shutil.rmtree(killed.dir / name / "votes")
        (killed.dir / name / "earlier-votes").rename(killed.dir / name / "votes")
    upgrade(killed, *OLD)
    assert_is_whole(killed)


def test_what_an_earlier_release_parks_after_a_migration_of_copies_is_kept(tmp_path):
    (tmp_path / "later").mkdir()
    with (unpacked(tmp_path, "killed", "cbc8131") as rehearsal,
          unpacked(tmp_path / "later", "stopped", "cbc8131") as cluster):
        migrate(rehearsal, *OLD)
        shutil.copytree(*(RunPaths(site.store, "jet", "r").epochs for site in (rehearsal, cluster)))
        cluster.start(*OLD)
        with pytest.raises(tidepool.Conflict, match="an earlier release has gone on") as refused:
            open_run(cluster.file, run="r")
        (cluster.store / re.search(r"delete (\S+) in the store", str(refused.value))[1]).unlink()
        assert_is_whole(cluster)
