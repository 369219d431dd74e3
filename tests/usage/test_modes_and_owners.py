"""Neither who runs a command, nor its umask, nor an outage of the accounts locks anybody out."""

import os
import pwd

import pytest

from cli.test_killed_release import OLD, unpacked
from support.build import BUILD, run_program
from usage.test_owners import SHARDS, centre  # noqa: F401


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_what_root_migrates_stays_with_the_helpers_account(tmp_path):
    account = pwd.getpwnam("nobody").pw_uid
    with unpacked(tmp_path, "killed", "cbc8131") as cluster:
        cluster.restore_etcd(cluster.dir / "backup")
        folders = [cluster.dir / name for name in OLD]
        run_program("chown", "-R", account, *folders)
        cluster.run("migrate", *folders, *cluster.vouch)
        foreign = [file for folder in folders for file in folder.rglob("*") if file.stat().st_uid != account]
        assert not foreign, foreign


def test_an_owner_reads_shards_that_were_made_with_a_strict_umask(centre):  # noqa: F811
    centre.run("service", "mkdir", *SHARDS.removeprefix("shards://").split("|"))
    centre.operate("up", "--helpers", 3, "--store", SHARDS, umask=0o027)
    centre.write("ann", "jet")
    shown = centre.run("ann", "/mnt/tidepool", "show", SHARDS, "jet", check=False)
    assert "Permission denied" not in shown.stderr, shown.stderr
    assert shown.returncode == 0, shown.stderr


def test_a_package_that_was_built_with_a_strict_umask_is_for_all_users(tmp_path):
    run_program("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", tmp_path, cwd=tmp_path, umask=0o027)
    entries = run_program("dpkg-deb", "--contents", *tmp_path.glob("tidepool_*.deb")).stdout.splitlines()
    assert entries
    closed = [entry for entry in entries if entry[7] != "r"]
    assert not closed, closed


def test_showing_the_readers_while_accounts_cannot_be_looked_up_shuts_nobody_out(centre):  # noqa: F811
    centre.machine.run("install", BUILD / "lib/libfailing_accounts.so", "/mnt/accounts.so")
    centre.run("service", "env", "LD_PRELOAD=/mnt/accounts.so", "ACCOUNTS_FAIL_IF=/mnt/outage",
               "/mnt/tidepool", "up", "/mnt/home/pool", "--helpers", 3, "--store", "/mnt/home/store")
    centre.up("/mnt/home/store")
    centre.write("ann", "jet")
    assert centre.readers("jet") == {"ann"}
    centre.machine.run("touch", "/mnt/outage")
    centre.operate("share", check=False)
    centre.machine.run("rm", "/mnt/outage")
    assert centre.readers("jet") == {"ann"}, "the owner can no longer read"
