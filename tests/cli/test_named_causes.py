"""A file system or a pool file that cannot serve is named as the cause."""

import os

import pytest

from support.build import TIDEPOOL, run_program, run_tidepool


def refusal(call, error, *arguments):
    """Of a command whose system calls of that kind fail."""
    ended = run_program("strace", "-f", "-qq", "-o", os.devnull, "-e", f"trace={call}",
                        "-e", f"inject={call}:error={error}", *arguments, check=False)
    assert ended.returncode
    return ended.stderr


@pytest.mark.parametrize("error", ["ENOSYS", "ENOLCK"])
def test_a_file_system_without_locks(make_pool, shared_pool, tmp_path, error):
    assert "has no locks" in refusal("flock", error, TIDEPOOL, "up", make_pool(0).dir)
    helper = TIDEPOOL, "helper", shared_pool.file, "--dir", tmp_path
    assert "has no locks" in refusal("fcntl", error, "-P", tmp_path / "lock", *helper)


@pytest.mark.parametrize("error", ["EPERM", "EOPNOTSUPP"])
def test_a_store_without_hard_links(make_pool, error):
    assert "refuses a hard link" in refusal("linkat", error, TIDEPOOL, "up", make_pool(0).dir)


@pytest.mark.parametrize("line, cause", [('user = "bob"', 'another user than "bob"'),
                                         ('user = ""', "or empty"), ("", '"user" is missing')])
def test_a_token_whose_user_was_changed(shared_pool, tmp_path, line, cause):
    token = shared_pool.token("alice").read_text()
    (tmp_path / "pool.toml").write_text(token.replace('user = "alice"', line))
    assert cause in run_tidepool("status", tmp_path, check=False).stderr


def test_an_empty_pool_file(tmp_path):
    (tmp_path / "pool.toml").write_text("\n")
    assert "pool.toml: it is empty" in run_tidepool("status", tmp_path, check=False).stderr
