"""A killed pool of the last release is upgraded on an empty or restored etcd. See released/write.py."""

import contextlib
import json
import pathlib
import shutil
import signal

import pytest

import tidepool
from support.cluster import Cluster
from support.processes import wait_until
from support.small_run import EDGE, assert_published, field_at, open_run, save

OLD, NEW = ("s1", "s2", "s3"), ("n1", "n2", "n3")


@contextlib.contextmanager
def unpacked(tmp_path, story):
    with contextlib.closing(Cluster(tmp_path / "site")) as cluster:
        shutil.rmtree(cluster.store)
        shutil.unpack_archive(pathlib.Path(__file__).with_name("released") / f"{story}.tar.xz", cluster.dir)
        key, prefix = json.loads((cluster.dir / "name.json").read_text())
        own, text = cluster.settings(), cluster.file.read_text()
        cluster.file.write_text(text.replace(own["key"], key).replace(own["etcd"]["prefix"], prefix))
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
        shutil.rmtree(cluster.store / "jet" / "r" / "successors")
        yield cluster


@pytest.fixture
def emptied(tmp_path):
    """NEW have those votes. s1 has a copy with block 0 from an earlier etcd, whose revisions were higher."""
    with unpacked(tmp_path, "emptied") as cluster:
        cluster.ports = dict(zip(NEW, cluster.ports.values()))
        yield cluster


def remove_from_run(cluster, *files):
    for file in files:
        (cluster.store / "jet" / "r" / file).unlink()


def as_if_moved(cluster):
    """As if the ledger had gone straight from OLD to NEW, while the store was away."""
    remove_from_run(cluster, "ledgers/000000000002", "claims/000000000002", "claims/000000000002.free")


def start_as_seeds(cluster, *names):
    cluster.ports = dict(zip(names, cluster.ports.values()))
    cluster.start(*names)


def wait_for_the_run(cluster):
    wait_until(lambda: "jet" in cluster.run("status", "--brief").stdout, what="the run")


def complete_the_step(cluster):
    save(open_run(cluster.file, run="r"), 1, [3])
    assert_published(cluster.store, [0, 1])


def assert_keeps_block_2(cluster):
    run = open_run(cluster.file, run="r")

    def saves_other_values():
        outcome = run.send(1, "rho", block=2, start=(2 * EDGE, 0, 0), data=field_at(7)[:EDGE])
        return outcome == tidepool.Outcome.SAVED

    with pytest.raises(tidepool.Conflict):
        wait_until(saves_other_values, what="an answer")


def test_a_killed_pool_of_the_last_release_keeps_its_blocks_on_an_empty_etcd(killed):
    killed.start(*OLD)
    wait_for_the_run(killed)
    complete_the_step(killed)


def test_its_run_waits_for_members_that_are_still_to_start(killed):
    start_as_seeds(killed, "s1", "n1", "n2")
    field = tidepool.Field(shape=field_at(0).shape, dtype="float32", blocks=4, abs_error=1e-3)
    with pytest.raises(tidepool.Error, match="Start every helper that has a folder"):
        tidepool.connect(str(killed.file), open_timeout=5).open("jet", run="r", fields={"rho": field})
    assert "Start every helper" in killed.refusal("close", "jet", "--run", "r")
    killed.start("s2", "s3")
    assert_keeps_block_2(killed)
    complete_the_step(killed)


def test_its_run_can_be_adopted_if_those_members_are_gone(killed):
    start_as_seeds(killed, "s1", "n1", "n2")
    killed.run("adopt", "jet")
    save(open_run(killed.file, run="r"), 1)
    assert_published(killed.store, [0, 1])
    killed.drain("s1")


@pytest.mark.parametrize("etcd", ["empty", "restored"])
@pytest.mark.parametrize("history", ["moved", "parked"])
def test_one_newer_copy_outranks_three_stale_ones(resumed, history, etcd):
    if history == "moved":
        as_if_moved(resumed)
    if etcd == "restored":
        resumed.restore_etcd(resumed.dir / "backup")
    resumed.ports["n1"] = resumed.ports.pop("s3")
    resumed.start("n1")
    resumed.start(*OLD)
    assert_keeps_block_2(resumed)
    resumed.start("n2", "n3")
    complete_the_step(resumed)


@pytest.mark.parametrize("etcd", ["empty", "restored"])
def test_helpers_that_start_after_the_run_has_gone_on_add_their_votes(resumed, etcd):
    as_if_moved(resumed)
    if etcd == "restored":
        resumed.restore_etcd(resumed.dir / "backup")
    resumed.start(*OLD)
    save(open_run(resumed.file, run="r"), 1, [3])
    resumed.start(*NEW)
    assert_published(resumed.store, [0, 1])
    resumed.drain(*NEW)


def test_they_add_them_to_a_ledger_that_has_been_parked_since(resumed):
    as_if_moved(resumed)
    resumed.start(*OLD)
    save(open_run(resumed.file, run="r"), 1, [3])
    resumed.drain(*OLD)
    start_as_seeds(resumed, *NEW)
    assert_published(resumed.store, [0, 1])


def test_the_snapshot_of_a_parking_that_lost_does_not_replace_the_votes(resumed):
    remove_from_run(resumed, "claims/000000000002", "claims/000000000002.free")
    resumed.start(*OLD, *NEW)
    complete_the_step(resumed)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nothing names the later members")
def test_a_block_is_not_saved_anew_before_its_members_have_started(resumed):
    as_if_moved(resumed)
    resumed.start(*OLD)
    assert_keeps_block_2(resumed)


@pytest.mark.parametrize("story", ["rerun", "remains"])
def test_a_backup_that_names_a_removed_run_does_not_replace_the_blocks_of_its_namesake(tmp_path, story):
    with unpacked(tmp_path, story) as cluster:
        shutil.copytree(cluster.dir / "backup", cluster.dir / "again")
        cluster.restore_etcd(cluster.dir / "backup")
        cluster.start(*OLD)
        assert_keeps_block_2(cluster)
        cluster.restore(cluster.dir / "again")
        cluster.start(*OLD)
        complete_the_step(cluster)


def test_the_votes_of_a_removed_run_stay_out_of_one_that_this_release_declares(tmp_path):
    with unpacked(tmp_path, "restarted") as cluster:
        shutil.rmtree(cluster.store / "jet" / "r")
        cluster.restore_etcd(cluster.dir / "backup")
        cluster.start(*OLD)
        run = open_run(cluster.file, run="r")
        save(run, 0)
        save(run, 1, [2])
        cluster.kill()
        cluster.start(*OLD)
        assert_keeps_block_2(cluster)
        save(run, 1, [0, 1])
        complete_the_step(cluster)
        cluster.drain(*OLD)


def test_a_backup_of_the_release_may_be_restored_after_an_upgrade_on_an_empty_etcd(tmp_path):
    with unpacked(tmp_path, "restarted") as cluster:
        cluster.start(*OLD)
        save(open_run(cluster.file, run="r"), 1, [2])
        cluster.restore(cluster.dir / "backup")
        cluster.start(*OLD)
        assert_keeps_block_2(cluster)
        complete_the_step(cluster)


def test_a_helper_that_was_dead_when_etcd_was_emptied_before_does_not_replace_the_votes(emptied):
    emptied.start("s1", *NEW)
    assert_keeps_block_2(emptied)
    complete_the_step(emptied)
    emptied.drain("s1")


def test_copies_that_cannot_be_put_in_order_wait_for_the_operator(emptied):
    shutil.rmtree(emptied.store / "jet" / "r" / "successors")
    emptied.start("s1")
    emptied.start(*NEW)
    wait_until(lambda: "with s1 and with n" in emptied.run("status").stdout, what="the cause")
    other = field_at(7)[:EDGE]
    run = open_run(emptied.file, run="r")
    assert run.send(1, "rho", block=2, start=(2 * EDGE, 0, 0), data=other) == tidepool.Outcome.BUSY
    emptied.signal(signal.SIGKILL, "s1")
    assert_keeps_block_2(emptied)
    complete_the_step(emptied)


def test_votes_that_the_release_gave_up_with_its_etcd_do_not_replace_later_ones(tmp_path):
    with unpacked(tmp_path, "wiped") as cluster:
        cluster.start(*OLD)
        wait_for_the_run(cluster)
        complete_the_step(cluster)
