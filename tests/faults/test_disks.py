"""One helper's disk, or its way to the store, misbehaves. Every promise holds, with no IN_DOUBT."""

import errno
import os
import random
import shutil

import pytest

from faults.rig.shim import Call

FAULTS = {
    "slow": (Call.SYNC, {"delay_s": 0.12}),
    "very-slow": (Call.SYNC, {"delay_s": 1.5}),
    "hung": (Call.ANY_FILE, {"delay_s": 600}),
    "full": (Call.WRITE, {"error": errno.ENOSPC}),
    "failing-sync": (Call.SYNC, {"error": errno.EIO}),
    "dead": (Call.ANY_FILE, {"error": errno.EIO}),
}


def suffer(drill, victim, folder, fault):
    calls, effect = FAULTS[fault]
    drill.await_burst()
    victim.shim.set(calls, folder, **effect)
    victim.shim.await_strike()
    drill.await_progress()
    drill.await_progress()
    victim.shim.clear()
    drill.await_progress()
    drill.finish()
    assert victim.running()


@pytest.mark.parametrize("fault", FAULTS)
def test_own_disk(drill, fault):
    victim = drill.site.in_role("assembler", "wide")
    suffer(drill, victim, f"{victim.dir}/", fault)


@pytest.mark.parametrize("fault", ["hung", "dead"])
@pytest.mark.parametrize("role", ["assembler", "holder"])
def test_own_mount_of_the_store(drill, role, fault):
    suffer(drill, drill.site.in_role(role, "wide"), drill.site.store, fault)


def keep(helper, old):
    pass


def roll_back(helper, old):
    shutil.rmtree(helper.dir)
    old.rename(helper.dir)


def wipe(helper, old):
    shutil.rmtree(helper.dir)


def corrupt(helper, old):
    """A byte in about every other page, so that some entries survive."""
    choices = random.Random(1)
    for file in helper.journal_files():
        contents = bytearray(file.read_bytes())
        for page in range(0, len(contents), 4096):
            if choices.random() < 0.5:
                contents[page + choices.randrange(96)] ^= 0x10
        file.write_bytes(contents)


def tear(helper, old):
    for file in helper.journal_files():
        os.truncate(file, len(file.read_bytes().rstrip(b"\0")) * 2 // 3)


@pytest.mark.parametrize("change", [keep, roll_back, wipe, corrupt, tear])
def test_return_after_a_kill(drill, change, tmp_path):
    victim = drill.site.in_role("assembler", "lagging")
    with victim.paused():
        old = shutil.copytree(victim.dir, tmp_path / "old")
    drill.await_progress()
    drill.await_burst()
    victim.kill()
    assert {file.parent.name for file in victim.journal_files()} == {"records", "votes"}
    change(victim, old)
    victim.restart()
    drill.await_progress()
    drill.finish()
    shutil.rmtree(old, ignore_errors=True)


def test_records_rot_under_a_running_helper(drill):
    victim = drill.site.in_role("assembler", "lagging")
    drill.await_progress()
    for file in victim.journal_files():
        with open(file, "r+b") as opened:
            opened.write(b"\xff" * file.stat().st_size)
    drill.await_progress()
    drill.finish()
