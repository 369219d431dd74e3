"""put never loses a block silently, and the library is a good guest in its process."""

import concurrent.futures
import re
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import tidepool
from support.build import BUILD, run_program
from support.processes import wait_until
from support.writing import noise, paused, published, save

FIELDS = {"u": tidepool.Field((256, 256), "float32", 1, lossless=True)}
BLOCK = noise((256, 256))
PRELUDE = """
import multiprocessing, os, sys, numpy, tidepool
block = numpy.ones((256, 256), "float32")
def start(**options):
    pool = tidepool.connect(sys.argv[1], **options)
    return pool, pool.open(sys.argv[2], fields={"u": tidepool.Field((256, 256), "float32", 1, lossless=True)})
"""


def script(pool, name, text):
    return [sys.executable, "-u", "-c", PRELUDE + text, pool.file, name]


def test_put_copies_and_threads_share_a_small_buffer(shared_pool):
    def produce(first):
        reused = np.empty_like(BLOCK)
        for step in range(first, 40, 4):
            np.add(BLOCK, step, out=reused)
            (sim.put if step % 3 else lambda *block: save(sim, *block))(step, "u", 0, (0, 0), reused)
            reused.fill(np.nan)
        sim.flush()

    with tidepool.connect(shared_pool.file, buffer_bytes=2 * BLOCK.nbytes) as client:
        sim = client.open("threads", fields=FIELDS)
        with concurrent.futures.ThreadPoolExecutor(4) as threads:
            list(threads.map(produce, range(4)))
    for step in range(40):
        np.testing.assert_array_equal(published(shared_pool, "threads", step)["u"][...], BLOCK + step)


def test_a_full_buffer_waits_and_nothing_is_lost_in_an_outage(pool):
    with tidepool.connect(pool.file, buffer_bytes=2 * BLOCK.nbytes) as client:
        sim = client.open("outage", fields=FIELDS)
        with paused(pool):
            sim.put(0, "u", 0, (0, 0), BLOCK)
            sim.put(1, "u", 0, (0, 0), BLOCK)
            with pytest.raises(tidepool.Timeout, match="not taken: the buffer is full"):
                sim.put(2, "u", 0, (0, 0), BLOCK + 9, timeout=0.3)
            assert sim.send(2, "u", 0, (0, 0), BLOCK + 8) is tidepool.Outcome.BUSY
            with pytest.raises(tidepool.Timeout, match="2 block.*step 0, field 'u', block 0; step 1"):
                sim.flush(timeout=0.3)
        sim.put(2, "u", 0, (0, 0), BLOCK)
    for step in range(3):
        np.testing.assert_array_equal(published(pool, "outage", step)["u"][...], BLOCK)


def test_a_late_failure_surfaces_at_the_next_put_at_flush_and_at_close(shared_pool):
    client = tidepool.connect(shared_pool.file, buffer_bytes=1)  # So each put waits for the one before.
    sim = client.open("late", fields=FIELDS)
    sim.put(0, "u", 0, (0, 0), BLOCK)
    sim.put(0, "u", 0, (0, 0), BLOCK + 1)
    with pytest.raises(tidepool.Conflict, match="not taken.*step 0, field 'u', block 0"):
        sim.put(1, "u", 0, (0, 0), BLOCK + 1)
    sim.put(1, "u", 0, (0, 0), BLOCK)
    with pytest.raises(tidepool.Conflict, match="step 0, field 'u', block 0"):
        sim.flush()
    sim.flush()
    sim.put(1, "u", 0, (0, 0), BLOCK + 2)
    with pytest.raises(tidepool.Conflict, match="step 1, field 'u', block 0"):
        client.close()
    client.close()
    for call in sim.put, sim.send:
        with pytest.raises(tidepool.Closed):
            call(2, "u", 0, (0, 0), BLOCK)


def test_a_thread_hears_of_its_failed_put_though_another_has_flushed_first(shared_pool):
    with tidepool.connect(shared_pool.file) as client, concurrent.futures.ThreadPoolExecutor(1) as other:
        sim = client.open("two threads", fields=FIELDS)
        save(sim, 0, "u", 0, (0, 0), BLOCK)
        other.submit(sim.put, 0, "u", 0, (0, 0), BLOCK + 1).result()
        for flush in sim.flush, lambda: other.submit(sim.flush).result():
            with pytest.raises(tidepool.Conflict, match="step 0, field 'u', block 0"):
                flush()
            flush()


def test_a_child_connects_though_it_was_forked_during_the_first_connection(shared_pool):
    run_program(BUILD / "bin/forking_rank", shared_pool.file)


def test_close_names_what_was_unsaved_and_releases_other_threads(pool):
    client = tidepool.connect(pool.file)
    sim = client.open("closed", fields=FIELDS)
    pool.kill()
    sim.put(0, "u", 0, (0, 0), BLOCK)
    with concurrent.futures.ThreadPoolExecutor() as threads:
        waiting = [threads.submit(sim.flush), threads.submit(save, sim, 1, "u", 0, (0, 0), BLOCK),
                   threads.submit(client.open, "other", fields=FIELDS)]
        with pytest.raises(tidepool.Timeout, match="step 0, field 'u', block 0"):
            client.close(timeout=0.5)
        assert [type(call.exception(timeout=30)) for call in waiting] == [tidepool.Closed] * 3


@pytest.mark.parametrize("name, text", [
    ("exit", "pool, sim = start(); sim.put(0, 'u', 0, (0, 0), block)"),
    ("collected", "start()[1].put(0, 'u', 0, (0, 0), block); os._exit(0)"),
    ("worker", """
def work():
    global sim
    sim = start()[1]
    sim.put(0, 'u', 0, (0, 0), block)
multiprocessing.Process(target=work).start()
"""),
    ("fork", """
pool, sim = start()
if os.fork() == 0:
    try:
        sim.put(0, 'u', 0, (0, 0), block + 1)
    except tidepool.Closed as error:
        assert "fork" in str(error)
        start()[1].put(0, 'u', 0, (0, 0), block)
else:
    assert os.wait()[1] == 0
    sim.put(1, 'u', 0, (0, 0), block)
""")])
def test_puts_are_saved_without_a_flush(shared_pool, name, text):
    assert run_program(*script(shared_pool, name, text)).stderr == ""
    assert (published(shared_pool, name, 0)["u"][...] == 1).all()


@pytest.mark.parametrize("name, ending", [
    ("lost-at-exit", "kept = lose()"),
    ("lost-when-collected", "lose()"),
    ("lost-behind-another-error", "try:\n    with (sim := lose())._pool: sim.put(0, 'v', 0, (0, 0), block)\n"
                                  "except tidepool.InvalidBlock: pass"),
    ("lost-in-worker", "worker = multiprocessing.Process(target=lambda: globals().update(kept=lose()))\n"
                       "worker.start(); worker.join(); sys.exit(worker.exitcode)")])
def test_an_unclosed_pool_that_lost_a_put_fails_the_program(shared_pool, name, ending):
    text = """
def lose():
    sim = start()[1]
    sim.put(0, 'u', 0, (0, 0), block)
    sim.put(0, 'u', 0, (0, 0), block + 1)
    return sim
"""
    rank = subprocess.run(script(shared_pool, name, text + ending), capture_output=True, text=True)
    assert rank.returncode == 120
    assert re.fullmatch("tidepool: 1 put.*step 0, field 'u', block 0.*\n", rank.stderr)


@pytest.mark.parametrize("ending", ["return", "exit"])
def test_a_compiled_program_outwaits_an_outage_before_it_succeeds(pool, ending):
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    with subprocess.Popen([BUILD / "bin/forgetful_rank", pool.file, ending], **pipes) as rank:
        try:
            assert rank.stdout.readline() == "open\n"
            with paused(pool):
                print(file=rank.stdin, flush=True)
                notice = rank.stderr.readline()
                assert re.match(rf"tidepool: still waiting, after \d+ s, to save step 0 of {ending}/", notice)
            assert rank.wait(timeout=60) == 0
        finally:
            rank.kill()
    assert published(pool, ending, 0)["u"][0] == 7


def test_ctrl_c_ends_every_wait_and_exit_names_the_unsaved(pool):
    text = """
pool, sim = start(buffer_bytes=1, exit_timeout=0.2)
print("open"); input()
put = lambda: sim.put(0, "u", 0, (0, 0), block)
put()
for wait in put, sim.flush, pool.close, start:
    try:
        print("waiting")
        wait()
    except KeyboardInterrupt:
        print("interrupted")
"""
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    with subprocess.Popen(script(pool, "interrupted", text), **pipes,
                          preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)) as rank:
        try:
            assert rank.stdout.readline() == "open\n"
            pool.kill()
            print(file=rank.stdin, flush=True)
            for _ in range(4):
                assert rank.stdout.readline() == "waiting\n"
                wait_until(lambda: "State:\tS" in Path(f"/proc/{rank.pid}/status").read_text())
                rank.send_signal(signal.SIGINT)
                assert rank.stdout.readline() == "interrupted\n"
            _, report = rank.communicate(timeout=30)
            assert re.fullmatch("tidepool: 1 block.*step 0, field 'u', block 0\n", report)
            assert rank.returncode == 120
        finally:
            rank.kill()


def test_the_library_exports_only_its_own_symbols():
    symbols = run_program("nm", "-D", "--defined-only", "-j", BUILD / "lib/libtidepool.so").stdout.split()
    assert "tidepool_put" in symbols
    assert [symbol for symbol in symbols if not symbol.startswith("tidepool_")] == []
