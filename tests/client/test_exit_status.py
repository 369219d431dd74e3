"""A compiled program that has lost a block does not look successful, unless it has handled the error."""

import subprocess

import pytest

from support.build import BUILD

LOSS = "tidepool: 1 put(s) to "


def run(program, *arguments):
    return subprocess.run([BUILD / "bin" / program, *arguments], capture_output=True, text=True, timeout=120)


@pytest.mark.parametrize("ending, status, printed", [
    ("dropped", 120, ""), ("static", 120, ""), ("exit", 120, ""), ("exit-256", 120, ""), ("exit-3", 3, ""),
    ("in-handler", 120, ""), ("other-error", 120, "caught\n"), ("fork", 120, "cleaned up\nchild 0\n"),
    ("flushed", 0, "caught\n"), ("closed", 0, "caught\n")])
def test_the_status_shows_a_loss_and_the_clean_up_still_runs(shared_pool, ending, status, printed):
    rank = run("losing_rank", shared_pool.file, ending)
    assert (rank.returncode, rank.stdout) == (status, printed + "cleaned up\n")
    assert rank.stderr.count(LOSS) == (status != 0)


def test_fortran_fails_and_still_flushes_its_files(shared_pool, tmp_path):
    rank = run("losing_fortran_rank", shared_pool.file, tmp_path / "log")
    assert rank.returncode == 120 and rank.stderr.startswith(LOSS)
    assert (tmp_path / "log").read_text() == "buffered\n"


def test_giving_up_on_a_pool_that_is_down_fails(pool):
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    with subprocess.Popen([BUILD / "bin/forgetful_rank", pool.file, "impatient"], **pipes) as rank:
        try:
            assert rank.stdout.readline() == "open\n"
            pool.kill()
            _, report = rank.communicate("\n", timeout=60)
            assert rank.returncode == 120 and "not known to be saved" in report
        finally:
            rank.kill()
