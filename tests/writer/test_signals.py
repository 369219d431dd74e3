"""A compiled program ends, with its puts saved or an error, though a call or its main thread is cut off."""

import os
import subprocess
from pathlib import Path

import pytest

import tidepool
from support.build import BUILD, run_program
from support.processes import wait_until
from support.writing import paused, published
from writer.ranks import assert_quiet, environment

RANK = BUILD / "bin/signalled_rank"


@pytest.mark.parametrize("way", ["waiting", "copying"])
def test_exit_from_a_signal_handler_saves_the_puts(shared_pool, way):
    for microseconds in range(2_000, 14_000, 2_000):
        name = f"{way}-{microseconds}"
        rank = run_program(RANK, shared_pool.file, name, way, microseconds, env=environment(),
                           check=False, timeout=30)
        assert_quiet(rank)
        if rank.stdout:
            assert published(shared_pool, name, len(rank.stdout) - 1)


def has_stopped(pid):
    return all("State:\tT" in status.read_text() for status in Path(f"/proc/{pid}").glob("task/*/status"))


def end_beside_a_stopped_pool(pool, way, stderr=subprocess.PIPE):
    helpers = pool.helper_pids().values()
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=stderr, text=True)
    with subprocess.Popen([RANK, pool.file, way, way, "300000"], env=environment(), **pipes) as rank:
        try:
            assert rank.stdout.readline() == "\n"
            with paused(pool):
                wait_until(lambda: all(map(has_stopped, helpers)), what="the helpers to stop")
                errors = rank.communicate("\n", timeout=30)[1]
        finally:
            rank.kill()
    return rank.returncode, errors


@pytest.mark.parametrize("way", ["freeing", "exiting", "threads"])
def test_a_loss_is_told_though_another_exit_comes_during_the_wait(pool, way):
    status, errors = end_beside_a_stopped_pool(pool, way)
    assert status == 120 and "not known to be saved" in errors, errors


def test_a_line_that_nobody_reads_raises_no_sigpipe(pool):
    reading, writing = os.pipe()
    os.close(reading)
    with open(writing) as unread:
        assert end_beside_a_stopped_pool(pool, "plain", unread)[0] == 120


def test_the_program_s_own_exit_handlers_do_not_use_up_the_timeout(shared_pool):
    assert_quiet(run_program(RANK, shared_pool.file, "slow", "slow-handler", env=environment(), timeout=60))
    assert published(shared_pool, "slow", 0)


def test_a_process_whose_main_thread_has_ended_ends_with_its_last_thread(shared_pool):
    rank = run_program(RANK, shared_pool.file, "headless", "pthread_exit", env=environment(), timeout=30)
    assert_quiet(rank)
    assert tidepool.results(shared_pool.store)["headless"].steps() == [0]
