"""A command whose results cannot be written has failed."""

import subprocess

import pytest

from support.build import TIDEPOOL
from support.small_run import assert_published, open_run, save


@pytest.fixture(scope="module")
def pool(shared_pool):
    save(open_run(shared_pool.file), 0)
    assert_published(shared_pool.store, [0])
    return shared_pool


@pytest.mark.parametrize("command", ["ls {store}", "show {store} jet --json", "status {dir}", "--version"])
def test_a_command_fails_if_its_output_is_on_a_full_disk(pool, command):
    arguments = [TIDEPOOL, *(word.format(store=pool.store, dir=pool.dir) for word in command.split())]
    assert subprocess.run(arguments, capture_output=True, check=True).stdout
    with open("/dev/full", "w") as full:
        done = subprocess.run(arguments, stdout=full, stderr=subprocess.PIPE, text=True)
    assert done.returncode == 1 and "cannot write" in done.stderr
