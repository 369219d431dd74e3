"""Pool files, tokens and helpers' folders: who may read them, and what they name."""

import os
import stat
import struct
import subprocess
import tomllib

import pytest

from support.build import TIDEPOOL, run_tidepool
from support.processes import wait_until
from support.small_run import assert_published, open_run, save

ACCESS_LIST = "system.posix_acl_access"
# The owner reads and writes, user 4242 reads, and so does the mask. The group and others have nothing.
FOR_ONE_MORE_USER = struct.pack("<I" + "HHi" * 5, 2, 1, 6, -1, 2, 4, 4242, 4, 0, -1, 16, 4, -1, 32, 0, -1)


def access(path):
    found = path.stat()
    return found.st_uid, found.st_gid, stat.S_IMODE(found.st_mode)


def seeds_in(file):
    return tomllib.loads(file.read_text())["seeds"]


def make_stale(file):
    file.write_text(file.read_text().replace("seeds = [", 'seeds = ["127.0.0.1:1",'))


def test_a_token_keeps_its_owner_mode_and_link(shared_pool, tmp_path):
    token, link = shared_pool.token("alice"), tmp_path / "link.toml"
    link.symlink_to(token)
    if os.geteuid() == 0:
        os.chown(token, 4241, 4243)
    token.chmod(0o640)
    given = access(token)
    for command in ["seeds", link], ["token", "alice", "--output", link]:
        make_stale(token)
        shared_pool.run(*command)
        assert seeds_in(token) == seeds_in(shared_pool.file)
        assert link.is_symlink() and access(token) == given
    shared_pool.run("token", "bob", "--output", token)
    assert access(token) == (os.geteuid(), os.getegid(), 0o600)


def test_a_token_keeps_its_access_list(shared_pool):
    token = shared_pool.token("carol")
    try:
        os.setxattr(token, ACCESS_LIST, FOR_ONE_MORE_USER)
    except OSError as error:
        pytest.skip(f"this file system has no access lists: {error}")
    make_stale(token)
    shared_pool.run("seeds", token)
    assert seeds_in(token) == seeds_in(shared_pool.file)
    assert os.getxattr(token, ACCESS_LIST) == FOR_ONE_MORE_USER


def test_seeds_that_are_spelt_otherwise_are_kept_and_never_drained(make_pool, tmp_path):
    pool = make_pool(5)
    addresses = [helper["address"] for helper in pool.helpers()]
    seeds = [address.replace("127.0.0.1", "localhost") for address in addresses[:3]]
    text = pool.file.read_text()
    start = text.index("seeds = [")
    pool.file.write_text(text[:start] + f"seeds = {seeds}" + text[text.index("]", start) + 1:])
    hook, named = tmp_path / "hook", tmp_path / "named"
    hook.write_text(f'#!/bin/sh\nshift 3\necho "$@" >{named}.new\nmv {named}.new {named}\n')
    hook.chmod(0o755)
    with subprocess.Popen([TIDEPOOL, "autoscale", pool.file, "--min=3", "--max=3", "--hook", hook]) as scaler:
        try:
            wait_until(named.exists)
        finally:
            scaler.kill()
    assert sorted(named.read_text().split()) == ["h0004", "h0005"]
    pool.run("seeds")
    assert seeds_in(pool.file) == seeds + addresses[3:]


def test_staged_blocks_are_private_in_folders_that_were_there_before(make_pool):
    pool = make_pool(0)
    old = pool.dir / "helpers/h0001"
    for folder in old.parent, old, old / "records", pool.dir / "etcd":
        folder.mkdir(parents=True)
        folder.chmod(0o755)
    pool.up(3)
    private = [old / "records", old / "votes", old.with_name("h0002"), pool.dir / "etcd/etcd1"]
    assert [access(folder)[2] for folder in private] == [0o700] * 4
    assert access(old.parent)[2] == 0o755


def test_relative_shards_lie_in_the_current_folder(make_pool, tmp_path):
    pool = make_pool(0)
    for _ in range(2):
        pool.run("up", "--helpers", 3, "--store", "shards://s1 | s2", "--timeout", 20, cwd=tmp_path)
    assert pool.settings()["store"] == f"shards://{tmp_path}/s1|{tmp_path}/s2"
    save(open_run(pool.file), 0, range(4))
    assert_published(pool.file, [0])


def test_a_key_of_very_many_parts_is_refused(tmp_path):
    (tmp_path / "pool.toml").write_text("a" + ".a" * 200_000 + " = 1\n")
    done = run_tidepool("status", tmp_path, check=False)
    assert done.returncode == 1 and "dots" in done.stderr
