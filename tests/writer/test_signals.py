"""A compiled program ends, with its puts saved or an error, though a call or its main thread is cut off."""

import subprocess

import pytest

import tidepool
from support.build import BUILD, run_program
from support.writing import paused, published
from writer.ranks import assert_quiet, environment

RANK = BUILD / "bin/signalled_rank"


@pytest.mark.parametrize("way", ["waiting", "copying"])
def test_exit_from_a_signal_handler_saves_the_puts_or_fails_in_time(shared_pool, way):
    """The signal may come while the call holds a lock, but seldom does."""
    statuses = []
    for microseconds in range(2_000, 14_000, 2_000):
        name = f"{way}-{microseconds}"
        rank = run_program(RANK, shared_pool.file, name, way, microseconds, env=environment(),
                           check=False, timeout=30)
        statuses.append(rank.returncode)
        if rank.returncode != 0:
            assert rank.returncode == 120 and "known to be saved" in rank.stderr, rank.stderr
        elif rank.stdout:
            assert published(shared_pool, name, len(rank.stdout) - 1)
    assert 0 in statuses


@pytest.mark.parametrize("way", ["freeing", "exiting"])
def test_so_it_does_while_the_program_waits_for_a_stopped_pool(shared_pool, way):
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    with subprocess.Popen([RANK, shared_pool.file, way, way, "300000"], env=environment(), **pipes) as rank:
        try:
            assert rank.stdout.readline() == "\n"
            with paused(shared_pool):
                errors = rank.communicate("\n", timeout=30)[1]
        finally:
            rank.kill()
    assert rank.returncode == 120 and "not known to be saved" in errors, errors


def test_a_process_whose_main_thread_has_ended_ends_with_its_last_thread(shared_pool):
    rank = run_program(RANK, shared_pool.file, "headless", "pthread_exit", env=environment(), timeout=30)
    assert_quiet(rank)
    assert tidepool.results(shared_pool.store)["headless"].steps() == [0]
