"""A pool of an earlier release is upgraded, on the etcd that it left or another. See released/write.py."""

import contextlib
import json
import pathlib
import re
import shutil

import pytest

import tidepool
from support.build import run_tidepool
from support.cluster import Cluster
from support.layout import RunPaths
from support.processes import wait_until
from support.small_run import EDGE, assert_published, field_at, open_run, save

OLD, NEW = ("s1", "s2", "s3"), ("n1", "n2", "n3")
ARCHIVES = pathlib.Path(__file__).with_name("released")


@contextlib.contextmanager
def unpacked(tmp_path, story, release="598ee29"):
    with contextlib.closing(Cluster(tmp_path / "site")) as cluster:
        shutil.rmtree(cluster.store)
        shutil.unpack_archive(ARCHIVES / f"{release}-{story}.tar.xz", cluster.dir)
        key, prefix = json.loads((cluster.dir / "name.json").read_text())
        own, text = cluster.settings(), cluster.file.read_text()
        cluster.file.write_text(text.replace(own["key"], key).replace(own["etcd"]["prefix"], prefix))
        cluster.vouch = [] if release == "cbc8131" else ["--vouch"]  # Earlier ones left too few traces.
        yield cluster


@pytest.fixture
def killed(tmp_path):
    """OLD have the votes for blocks 0 to 2 of step 1."""
    with unpacked(tmp_path, "killed") as cluster:
        yield cluster


@pytest.fixture
def resumed(tmp_path):
    """NEW have those votes, and OLD a stale copy with block 0. No record tells that it has a successor."""
    with unpacked(tmp_path, "resumed") as cluster:
        shutil.rmtree(RunPaths(cluster.store, "jet", "r").folder / "successors")
        yield cluster


@pytest.fixture
def emptied(tmp_path):
    """NEW have those votes. s1 has a copy with block 0 from an earlier etcd, whose revisions were higher."""
    with unpacked(tmp_path, "emptied") as cluster:
        yield cluster


def remove_from_run(cluster, *files):
    for file in files:
        (RunPaths(cluster.store, "jet", "r").folder / file).unlink()


def as_if_moved(cluster):
    """As if the ledger had gone straight from OLD to NEW, while the store was away."""
    remove_from_run(cluster, "ledgers/000000000002", "claims/000000000002", "claims/000000000002.free")


def start_as_seeds(cluster, *names):
    cluster.ports = dict(zip(names, cluster.ports.values()))
    cluster.start(*names)


def migrate(cluster, *names, options=()):
    return cluster.run("migrate", *(cluster.dir / name for name in names), *options, *cluster.vouch).stdout


def refusal(cluster, *names):
    before = files_of(cluster)
    message = cluster.refusal("migrate", *(cluster.dir / name for name in names))
    assert files_of(cluster) == before
    return message


def files_of(cluster):
    return {file: file.read_bytes() for file in cluster.dir.rglob("*") if file.is_file()}


def upgrade(cluster, *names):
    migrate(cluster, *names)
    start_as_seeds(cluster, *names)


def complete_the_step(cluster):
    save(open_run(cluster.file, run="r"), 1, [3])
    assert_published(cluster.store, [0, 1])


def send_other_values(run):
    return run.send(1, "rho", block=2, start=(2 * EDGE, 0, 0), data=field_at(7)[:EDGE])


def assert_keeps_block_2(cluster):
    run = open_run(cluster.file, run="r")
    with pytest.raises(tidepool.Conflict):
        wait_until(lambda: send_other_values(run) == tidepool.Outcome.SAVED, what="an answer")


def assert_is_whole(cluster):
    assert_keeps_block_2(cluster)
    complete_the_step(cluster)


@pytest.mark.parametrize("release, etcd", [("e6803db", "kept"), ("e6803db", "empty"), ("598ee29", "empty"),
                                           ("cbc8131", "kept"), ("cbc8131", "empty")])
def test_a_killed_pool_keeps_its_blocks(tmp_path, release, etcd):
    with unpacked(tmp_path, "killed", release) as cluster:
        if etcd == "kept":
            cluster.restore_etcd(cluster.dir / "backup")
        assert "jet/r: 1 steps published, 3 more blocks saved" in migrate(cluster, *OLD)
        cluster.start(*OLD)
        assert [run["run"] for run in cluster.status()["simulations"]] == ["r"]
        assert_is_whole(cluster)
        cluster.drain(*OLD)


@pytest.mark.parametrize("etcd", ["kept", "empty"])
@pytest.mark.parametrize("story", ["killed", "second"])
def test_a_killed_pool_with_an_intact_mark_and_no_generations_keeps_its_blocks(tmp_path, story, etcd):
    with unpacked(tmp_path, story, "577738b") as cluster:
        if etcd == "kept":
            cluster.restore_etcd(cluster.dir / "backup")
        assert "jet/r: 1 steps published, 3 more blocks saved" in migrate(cluster, *OLD)
        cluster.start(*OLD)
        assert_is_whole(cluster)


@pytest.mark.parametrize("etcd", ["kept", "empty"])
def test_a_killed_pool_on_s3_keeps_its_blocks(tmp_path, s3_server, etcd):
    """A bucket has the same files as a folder."""
    with unpacked(tmp_path, "killed", "cbc8131") as cluster:
        if etcd == "kept":
            cluster.restore_etcd(cluster.dir / "backup")
        folder, cluster.store = cluster.store, s3_server.upload(cluster.store)
        shutil.rmtree(folder)
        settings = cluster.file.read_text()
        cluster.file.write_text(re.sub(r"(?m)^store = .*", f'store = "{cluster.store}"', settings))
        assert "s3" in cluster.refusal("migrate", cluster.dir / "s1", cluster.dir / "s2").replace("s3://", "")
        assert "jet/r: 1 steps published, 3 more blocks saved" in migrate(cluster, *OLD)
        upgrade(cluster, *OLD)  # It can be repeated.
        assert_is_whole(cluster)
        cluster.drain(*OLD)


@pytest.mark.parametrize("release", ["e6803db", "cbc8131"])
def test_a_stopped_pool_needs_no_migration(tmp_path, release):
    with unpacked(tmp_path, "stopped", release) as cluster:
        cluster.restore_etcd(cluster.dir / "backup")
        cluster.start(*OLD)
        assert_is_whole(cluster)


def test_an_earlier_release_finds_the_runs_of_this_one_taken(tmp_path):
    """It refuses a run whose newest snapshot has another pool's claim, or its name and no mark `.free`."""
    with unpacked(tmp_path, "stopped", "cbc8131") as cluster:
        cluster.start(*OLD)
        for run, snapshot in ("r", 2), ("new", 0):
            save(open_run(cluster.file, run=run), 1, [0])
            claim = RunPaths(cluster.store, "jet", run).numbered("claims", snapshot)
            assert b"later release" in claim.read_bytes()
        cluster.drain(*OLD)
        for run in "r", "new":
            paths = RunPaths(cluster.store, "jet", run)
            newest = max(paths.ledgers.iterdir())
            assert b"later release" in newest.read_bytes()
            assert not (paths.folder / "claims" / f"{newest.name}.free").exists()


def test_a_complete_step_is_published_with_no_job(tmp_path):
    with unpacked(tmp_path, "complete", "cbc8131") as cluster:
        upgrade(cluster, *OLD)
        assert_published(cluster.store, [0, 1])


def test_a_local_up_migrates_by_itself(make_pool, killed):
    """The archive's claim has another pool's name, so it is left out, as the first release did."""
    pool = make_pool(3)
    pool.down()
    shutil.copytree(killed.store / "jet", pool.store / "jet", ignore=shutil.ignore_patterns("claims"))
    for number, name in enumerate(OLD, 1):
        folder = pool.dir / "helpers" / f"h{number:04}"
        shutil.rmtree(folder, ignore_errors=True)
        (killed.dir / name).rename(folder)
        (folder / "id").write_text(folder.name)
    assert "3 more blocks saved" in pool.run("up").stderr
    assert_is_whole(pool)


def test_a_helper_refuses_a_folder_that_is_not_migrated(killed):
    done = run_tidepool("helper", killed.file, "--dir", killed.dir / "s1", check=False)
    assert done.returncode == 1 and "tidepool migrate" in done.stderr
    start_as_seeds(killed, *NEW)
    with pytest.raises(tidepool.Conflict, match="tidepool migrate"):
        open_run(killed.file, run="r")
    assert "stop every helper" in killed.refusal("migrate", killed.dir / "n1")
    killed.drain(*NEW)
    upgrade(killed, *OLD)
    assert_is_whole(killed)


def test_a_missing_folder_is_named_and_can_be_done_without(tmp_path):
    with unpacked(tmp_path, "killed", "cbc8131") as cluster:
        assert "folders of s3 are missing" in refusal(cluster, "s1", "s2")
        assert "not a helper's folder" in refusal(cluster, "s1", "s2", "store")
        migrate(cluster, "s1", "s2", options=["--without-missing"])
        cluster.start("s1", "s2")
        assert_is_whole(cluster)


def test_one_copy_of_a_ledger_whose_members_nothing_names_is_too_few(killed):
    assert "ledger of jet/r are missing" in refusal(killed, "s1")


def test_a_run_whose_folders_are_gone_can_be_adopted(killed):
    start_as_seeds(killed, *NEW)
    killed.run("adopt", "jet")
    save(open_run(killed.file, run="r-adopted", first_step=1), 1)
    assert_published(killed.store, [1])


@pytest.mark.parametrize("lost", ["the link", "the removal", "some removals"])
def test_a_migration_that_was_cut_short_can_be_repeated(killed, tmp_path, lost):
    for name in OLD:
        shutil.copytree(killed.dir / name / "votes", tmp_path / name)
    migrate(killed, *OLD)
    for name in OLD[:1 if lost == "some removals" else 3]:
        shutil.copytree(tmp_path / name, killed.dir / name / "votes", dirs_exist_ok=True)
    if lost == "the link":
        shutil.rmtree(RunPaths(killed.store, "jet", "r").epochs)
    upgrade(killed, *OLD)
    assert_is_whole(killed)


def test_the_file_of_a_pool_that_shares_the_store_costs_no_block(tmp_path):
    with (unpacked(tmp_path, "killed", "cbc8131") as cluster,
          contextlib.closing(Cluster(tmp_path / "other", store=cluster.store)) as other):
        other.run("migrate", *(cluster.dir / name for name in OLD))
        upgrade(cluster, *OLD)
        assert_is_whole(cluster)


def test_another_pools_file_is_refused(tmp_path):
    with (unpacked(tmp_path, "killed", "cbc8131") as cluster,
          contextlib.closing(Cluster(tmp_path / "other")) as other):
        before = files_of(cluster)
        assert "their own pool's file" in other.refusal("migrate", *(cluster.dir / name for name in OLD))
        assert files_of(cluster) == before


@pytest.mark.parametrize("release, etcd", [("598ee29", "empty"), ("cbc8131", "empty"), ("cbc8131", "kept")])
def test_a_run_that_is_archived_during_the_migration_gets_its_blocks_back(tmp_path, release, etcd):
    with unpacked(tmp_path, "killed", release) as cluster:
        archive = (cluster.store / "jet" / "r").rename(tmp_path / "archive")
        if etcd == "kept":
            cluster.restore_etcd(cluster.dir / "backup")
            assert "jet/r is not in the store" in migrate(cluster, *OLD)
        else:  # Nothing tells this pool from any other.
            assert "put a run back in the store" in refusal(cluster, *OLD)
        archive.rename(cluster.store / "jet" / "r")
        upgrade(cluster, *OLD)
        assert_is_whole(cluster)


@pytest.mark.parametrize("etcd", ["empty", "restored"])
@pytest.mark.parametrize("history", ["moved", "parked", "parking lost", "counted"])
def test_newer_copies_outrank_stale_ones(tmp_path, history, etcd):
    with unpacked(tmp_path, "resumed", "cbc8131" if history == "counted" else "598ee29") as cluster:
        shutil.rmtree(RunPaths(cluster.store, "jet", "r").folder / "successors", ignore_errors=True)
        if history == "moved":
            as_if_moved(cluster)
        if history == "parking lost":
            remove_from_run(cluster, "claims/000000000002", "claims/000000000002.free")
        if etcd == "restored":
            cluster.restore_etcd(cluster.dir / "backup")
        upgrade(cluster, *OLD, *NEW)
        assert_is_whole(cluster)


def test_a_block_is_not_saved_anew_before_its_members_have_started(resumed):
    as_if_moved(resumed)
    migrate(resumed, *OLD, *NEW)
    resumed.start(*OLD)
    run = open_run(resumed.file, run="r")
    assert send_other_values(run) == tidepool.Outcome.IN_DOUBT
    resumed.start(*NEW)
    assert_is_whole(resumed)


def test_a_folder_that_was_left_out_is_not_dropped_in_silence(resumed):
    as_if_moved(resumed)
    migrate(resumed, *OLD)
    assert "was migrated without the folder of n1" in refusal(resumed, *OLD, *NEW)


@pytest.mark.parametrize("release, story", [("598ee29", "rerun"), ("598ee29", "remains"),
                                            ("cbc8131", "remains")])
def test_a_backup_that_names_a_removed_run_costs_its_namesake_no_block(tmp_path, release, story):
    with unpacked(tmp_path, story, release) as cluster:
        shutil.copytree(cluster.dir / "backup", cluster.dir / "again")
        cluster.restore_etcd(cluster.dir / "backup")
        upgrade(cluster, *OLD)
        assert_keeps_block_2(cluster)
        cluster.restore(cluster.dir / "again")
        cluster.start(*OLD)
        complete_the_step(cluster)


def test_the_votes_of_a_removed_run_stay_out_of_one_that_this_release_declares(tmp_path):
    with unpacked(tmp_path, "restarted") as cluster:
        shutil.rmtree(cluster.store / "jet" / "r")
        cluster.restore_etcd(cluster.dir / "backup")
        cluster.run("take-over")  # Without the only run of the folders, it might be another store.
        upgrade(cluster, *OLD)
        run = open_run(cluster.file, run="r")
        save(run, 0)
        save(run, 1, [2])
        cluster.kill()
        upgrade(cluster, *OLD)
        assert_keeps_block_2(cluster)
        save(run, 1, [0, 1])
        complete_the_step(cluster)
        cluster.drain(*OLD)


@pytest.mark.parametrize("etcd", ["kept", "empty"])
def test_a_backup_of_the_release_may_be_restored_after_the_upgrade(tmp_path, etcd):
    with unpacked(tmp_path, "restarted") as cluster:
        if etcd == "kept":
            cluster.restore_etcd(shutil.copytree(cluster.dir / "backup", tmp_path / "kept"))
        upgrade(cluster, *OLD)
        save(open_run(cluster.file, run="r"), 1, [2])
        cluster.restore(cluster.dir / "backup")
        cluster.start(*OLD)
        assert_is_whole(cluster)


def test_a_helper_that_was_dead_when_etcd_was_emptied_before_does_not_replace_the_votes(emptied):
    upgrade(emptied, "s1", *NEW)
    assert_is_whole(emptied)
    emptied.drain("s1")


def test_copies_that_cannot_be_put_in_order_wait_for_the_operator(emptied):
    shutil.rmtree(RunPaths(emptied.store, "jet", "r").folder / "successors")
    assert "with s1 and with n" in refusal(emptied, "s1", *NEW)
    shutil.rmtree(emptied.dir / "s1" / "votes")
    upgrade(emptied, "s1", *NEW)
    assert_is_whole(emptied)


def test_votes_that_the_release_gave_up_with_its_etcd_do_not_replace_later_ones(tmp_path):
    with unpacked(tmp_path, "wiped") as cluster:
        upgrade(cluster, *OLD)
        assert_is_whole(cluster)


def test_a_step_that_the_release_refused_is_published_with_no_writer(tmp_path):
    with unpacked(tmp_path, "stuck", "78f7a6a") as cluster:
        cluster.start(*OLD)
        assert (tidepool.results(cluster.store)["wide"].wait(0, timeout=30)["e"][...] == 1).all()
