"""With no quota set, a user who writes without end does not block another."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

import tidepool
from faults.test_space import MIB, small_disk
from support.build import BUILD
from support.processes import wait_until
from usage.users import bytes_in

UIDS = {"ann": 61001, "bo": 61002}
STORE_BYTES = 48 * MIB


@pytest.fixture
def disk(tmp_path):
    yield from small_disk(tmp_path / "small", STORE_BYTES)


@contextlib.contextmanager
def job_of(pool, user, name, encode, steps):
    """Runs job.py under an account of its own, and yields a function that gives its lines so far."""
    with tempfile.TemporaryDirectory() as folder:
        home, uid = Path(folder), UIDS[user]
        shutil.copytree(BUILD / "python/tidepool", home / "tidepool")
        shutil.copy(BUILD / "lib/tidepool-uplink", home / "tidepool")
        shutil.copy(Path(__file__).with_name("job.py"), home)
        shutil.copy(pool.token(user), home / "token.toml")
        for path in home, *home.rglob("*"):
            os.chown(path, uid, uid)
        command = [sys.executable, "job.py", "token.toml", name, encode, str(steps)]
        with open(home / "out", "w") as out, subprocess.Popen(
                command, cwd=home, stdout=out, user=uid, group=uid, extra_groups=[]) as job:
            try:
                yield lambda: (home / "out").read_text().splitlines()
            finally:
                job.kill()


def is_stuck(lines):
    return len(lines) > 2 and "saved" not in lines[-2:]


@pytest.mark.parametrize("encode, fails", [("rank", False), ("rank", True), ("helper", False)])
def test_the_last_room_is_kept_for_a_user_who_has_little(disk, make_pool, encode, fails):
    pool = make_pool(4, "--store", disk / "store", "--staging-limit", 32 * MIB)
    with job_of(pool, "ann", "endless", encode, 10**9) as endless:
        wait_until(lambda: bytes_in(disk) > 0.85 * STORE_BYTES and is_stuck(endless()), timeout=120,
                   what="one user to get nearly all of the store, and to be refused")
        if fails:
            os.kill(pool.helper_pids()[pool.ledger("endless")[0]], signal.SIGKILL)
            wait_until(lambda: len(pool.helpers()) == 3, what="its lease to end")
        with job_of(pool, "bo", "modest", encode, 4) as modest:
            wait_until(lambda: modest().count("saved") == 4, what="the other user's steps")
            assert not [line for line in modest() if "full" in line]
            tidepool.results(str(disk / "store"))["modest"].wait(3, timeout=30)

        saved = endless().count("saved")
        results = tidepool.results(str(disk / "store"))["endless"]
        pool.run("rm", "endless", "--before", max(results.steps()))
        wait_until(lambda: endless().count("saved") > saved, timeout=60, what="the first user to go on")
