"""A compiled program ends, with its puts saved or an error, though a call or its main thread is cut off."""

import contextlib
import os
import subprocess
from pathlib import Path

import pytest

import tidepool
from support.build import BUILD, ROOT, run_program
from support.processes import wait_until
from support.writing import paused, published
from writer.ranks import assert_quiet, environment

RANK = BUILD / "bin/signalled_rank"
PRELUDE = r"""
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <tidepool/tidepool.h>
#include <unistd.h>
enum { CELLS = 1 << 18 };
tidepool_pool* pool;
tidepool_sim* sim;
float zeros[CELLS];
void start(char** argv, tidepool_options options) {
  tidepool_field field = {sizeof field, .name = "u", .dtype = TIDEPOOL_FLOAT32, .dimensions = 1,
                          .shape = {CELLS}, .blocks = 1, .lossless = 1};
  tidepool_declaration declaration = {sizeof declaration, .name = argv[2], .fields = &field,
                                      .field_count = 1};
  options.struct_size = sizeof options;
  if (tidepool_connect(argv[1], &options, &pool) || tidepool_open(pool, &declaration, &sim)) abort();
}
int put(int step, const void* values) {
  tidepool_block block = {sizeof block, .step = step, .field = "u", .dtype = TIDEPOOL_FLOAT32,
                          .dimensions = 1, .shape = {CELLS}, .values = values};
  return tidepool_put(sim, &block);
}
void await_the_test(void) {
  if (write(STDOUT_FILENO, "\n", 1) != 1 || getchar() == EOF) abort();
}
"""


class Shown(Exception):
    """A known issue, and not a broken set-up."""


def compiled(folder, text):
    (folder / "rank.c").write_text(PRELUDE + text)
    run_program("cc", "-pthread", f"-I{ROOT}/include", "rank.c", "-o", "rank", f"-L{BUILD}/lib",
                f"-Wl,-rpath,{BUILD}/lib", "-ltidepool", cwd=folder)
    return folder / "rank"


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


@contextlib.contextmanager
def stopped(pool):
    helpers = pool.helper_pids().values()
    with paused(pool):
        wait_until(lambda: all(map(has_stopped, helpers)), what="the helpers to stop")
        yield


def all_end_beside_a_stopped_pool(pool, ways, stderr=subprocess.PIPE, program=RANK, timeout=30):
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=stderr, text=True)
    with contextlib.ExitStack() as stack:
        ranks = []
        for way in ways:
            command = [program, pool.file, way, way, "300000"]
            ranks.append(stack.enter_context(subprocess.Popen(command, env=environment(), **pipes)))
            stack.callback(ranks[-1].kill)
            assert ranks[-1].stdout.readline() == "\n"
        with stopped(pool):
            for rank in ranks:
                print(file=rank.stdin, flush=True)
            errors = [rank.communicate(timeout=timeout)[1] for rank in ranks]
    return [(rank.returncode, text) for rank, text in zip(ranks, errors)]


def end_beside_a_stopped_pool(pool, way, *options, **named):
    return all_end_beside_a_stopped_pool(pool, [way], *options, **named)[0]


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


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to hide /proc")
def test_a_process_ends_with_its_last_thread_without_proc(shared_pool):
    run_program("unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /proc && exec "$@"', "sh",
                RANK, shared_pool.file, "blind", "pthread_exit", timeout=30,
                env={**environment(), "LD_LIBRARY_PATH": str(BUILD / "lib"), "TIDEPOOL_RUN": "r"})
    assert tidepool.results(shared_pool.store)["blind"].steps() == [0]


def test_a_failing_exit_from_a_signal_handler_keeps_its_status_and_its_timeout(pool, tmp_path):
    program = compiled(tmp_path, """
void fail(int number) { exit(1); }
int main(int argc, char** argv) {
  start(argv, (tidepool_options){.buffer_bytes = sizeof zeros, .exit_timeout = 1});
  await_the_test();
  if (put(0, zeros)) abort();
  signal(SIGALRM, fail);
  alarm(1);
  for (int step = 1; put(step, zeros) == 0; ++step) {}
}""")
    status, errors = end_beside_a_stopped_pool(pool, "failing", program=program)
    assert status == 1 and "not known to be saved" in errors, errors


def test_a_watchdog_s_exit_ends_a_process_whose_own_exit_waits_in_an_outage(pool, tmp_path):
    """It takes the 60 s of a failing exit, since an `exit_timeout` would end the first exit too."""
    program = compiled(tmp_path, """
void* watch(void* unused) { sleep(2); exit(1); }
void put_last(void) { if (put(0, zeros)) abort(); }
int main(int argc, char** argv) {
  pthread_t watchdog;
  if (argv[2][0] == 'h') atexit(put_last);
  start(argv, (tidepool_options){0});
  await_the_test();
  if (argv[2][0] != 'h') put_last();
  if (pthread_create(&watchdog, NULL, watch, NULL)) abort();
}""")
    ends = all_end_beside_a_stopped_pool(pool, ["main", "handler"], program=program, timeout=80)
    for status, errors in ends:
        assert status == 1 and "not known to be saved" in errors, errors


def test_a_watchdog_s_status_is_kept_though_an_exit_handler_holds_it_up(pool, tmp_path):
    program = compiled(tmp_path, """
pthread_t watchdog;
void* watch(void* unused) { sleep(1); exit(1); }
void hang(void) { if (pthread_equal(pthread_self(), watchdog)) pause(); }
int main(int argc, char** argv) {
  atexit(hang);
  start(argv, (tidepool_options){.exit_timeout = 5});
  await_the_test();
  if (put(0, zeros) || pthread_create(&watchdog, NULL, watch, NULL)) abort();
}""")
    status, errors = end_beside_a_stopped_pool(pool, "held", program=program, timeout=60)
    assert status == 1 and "not known to be saved" in errors, errors


def test_an_exit_handler_may_put_after_a_signal_handler_s_exit_during_a_copy(shared_pool, tmp_path):
    """The block is unreadable, so that the signal always comes during its copy, which fills the buffer."""
    program = compiled(tmp_path, """
void leave(int number) { exit(0); }
void put_last(void) {
  if (put(0, zeros) || tidepool_finish(sim, 0, TIDEPOOL_FOREVER) || tidepool_close(pool, TIDEPOOL_FOREVER))
    fputs(tidepool_last_error(), stderr);
}
int main(int argc, char** argv) {
  if (argv[2][0] == 'e') atexit(put_last);
  start(argv, (tidepool_options){.buffer_bytes = sizeof zeros});
  if (argv[2][0] == 'l') atexit(put_last);
  signal(SIGSEGV, leave);
  put(0, mmap(NULL, sizeof zeros, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  abort();
}""")
    for name in "early", "late":
        assert_quiet(run_program(program, shared_pool.file, name, env=environment(), check=False, timeout=30))
        assert published(shared_pool, name, 0)


def test_exit_from_a_signal_handler_that_has_interrupted_malloc_ends(shared_pool, tmp_path):
    """malloc_stats() prints while it holds malloc's lock, so SIGPIPE comes at such a moment."""
    program = compiled(tmp_path, """
#include <malloc.h>
void leave(int number) { exit(0); }
int main(int argc, char** argv) {
  int ends[2];
  start(argv, (tidepool_options){.exit_timeout = 1});
  if (put(0, zeros) || pipe(ends) || close(ends[0]) || dup2(ends[1], STDERR_FILENO) < 0) abort();
  signal(SIGPIPE, leave);
  malloc_stats();
  abort();
}""")
    ended = run_program(program, shared_pool.file, "allocating", env=environment(), check=False, timeout=8)
    assert ended.returncode == 120


def test_an_exit_ends_though_another_thread_goes_on_putting(shared_pool, tmp_path):
    """As when another thread takes the signal that a put holds back."""
    program = compiled(tmp_path, """
void* leave(void* unused) { usleep(200000); exit(0); }
int main(int argc, char** argv) {
  pthread_t other;
  start(argv, (tidepool_options){.buffer_bytes = 16 * sizeof zeros});
  if (pthread_create(&other, NULL, leave, NULL)) abort();
  for (int step = 0; put(step, zeros) == 0; ++step) if (write(STDOUT_FILENO, ".", 1) != 1) abort();
  pause();
}""")
    rank = run_program(program, shared_pool.file, "busy", env=environment(), timeout=60, check=False)
    assert_quiet(rank)
    assert published(shared_pool, "busy", len(rank.stdout) - 1)


@pytest.mark.parametrize("call", ["tidepool_send(sim, &block)", "tidepool_put_within(sim, &block, 0)"],
                         ids=["send", "put_within"])
def test_an_exit_ends_beside_a_thread_whose_calls_do_not_wait_for_room(pool, tmp_path, call):
    program = compiled(tmp_path, """
void* leave(void* unused) { exit(0); }
int main(int argc, char** argv) {
  pthread_t other;
  tidepool_block block = {sizeof block, .field = "u", .dtype = TIDEPOOL_FLOAT32, .dimensions = 1,
                          .shape = {CELLS}, .values = zeros};
  start(argv, (tidepool_options){.buffer_bytes = 16 * sizeof zeros});
  for (;;) {
    if (CALL != TIDEPOOL_OK) continue;
    if (write(STDOUT_FILENO, ".", 1) != 1) abort();
    if (++block.step == 20 && pthread_create(&other, NULL, leave, NULL)) abort();
  }
}""".replace("CALL", call))
    rank = run_program(program, pool.file, "eager", env=environment(), timeout=40, check=False)
    assert_quiet(rank)
    assert published(pool, "eager", len(rank.stdout) - 1)


@pytest.mark.parametrize("during", ["waiting", "copying"])
def test_an_exit_handler_may_join_a_thread_that_puts_after_a_signal_handler_s_exit(pool, tmp_path, during):
    """The put that the signal cuts off is first in line for room, or has all of it."""
    program = compiled(tmp_path, """
void leave(int number) { exit(0); }
void* put_last(void* step) { if (put((long)step, zeros)) abort(); return NULL; }
long steps;
void join(void) {
  pthread_t other;
  await_the_test();
  if (pthread_create(&other, NULL, put_last, (void*)steps) || pthread_join(other, NULL)) abort();
}
int main(int argc, char** argv) {
  start(argv, (tidepool_options){.buffer_bytes = sizeof zeros});
  atexit(join);
  await_the_test();
  signal(SIGALRM, leave);
  signal(SIGSEGV, leave);
  if (argv[2][0] == 'w' && (put(steps++, zeros) || alarm(1))) abort();
  put(steps, mmap(NULL, sizeof zeros, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  abort();
}""")
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    with subprocess.Popen([program, pool.file, during], env=environment(), **pipes) as rank, \
            contextlib.ExitStack() as stack:
        stack.callback(rank.kill)
        assert rank.stdout.readline() == "\n"
        with stopped(pool):
            print(file=rank.stdin, flush=True)
            assert rank.stdout.readline() == "\n"
        print(file=rank.stdin, flush=True)
        assert rank.wait(40) == 0
    assert published(pool, during, int(during == "waiting"))
