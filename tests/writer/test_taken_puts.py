"""A put that was taken is saved, whatever other calls and threads do."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import tidepool
from support import by_hand
from support.processes import wait_until
from support.uplinks import uplinks
from support.writing import paused, published, save
from writer.ranks import run

BLOCK = np.ones(4, "float32")
FAR = 100_000  # The first step that a run of small steps refuses while its step 0 is open.


def fields(blocks):
    return {"u": tidepool.Field((4 * blocks,), "float32", blocks, lossless=True)}


@pytest.mark.parametrize("uplink", ["shared", "private", "killed"])
def test_a_refused_declaration_has_no_effect(shared_pool, uplink):
    with (tidepool.connect(shared_pool.file, uplink=uplink.replace("killed", "shared")) as client,
          ThreadPoolExecutor(1) as thread):
        sim = client.open(uplink, fields=fields(2))
        with paused(shared_pool):
            second = thread.submit(client.open, uplink, fields=fields(1))
            time.sleep(0.2)
            for pid in uplinks(shared_pool.dir) if uplink == "killed" else []:
                os.kill(pid, signal.SIGKILL)
            for block in 0, 1:
                sim.put(0, "u", block, (4 * block,), BLOCK)
            time.sleep(0.2)
        with pytest.raises(tidepool.Conflict):
            second.result()
    assert published(shared_pool, uplink, 0)["u"][...].tolist() == [1] * 8


def assert_far_block_is_saved(pool, name, text):
    """The program ends without closing, since the steps in between are never sent."""
    rank = run(pool, name, text + f"""
try:
    sim.put({FAR}, "u", 0, (0,), numpy.zeros(4, "float32"))
    sim.flush()
except tidepool.Conflict:
    os._exit(0)
sys.exit("other values were saved")""")
    assert rank.returncode == 0, rank.stderr


def test_the_timeout_of_a_skipped_step_loses_no_put(shared_pool):
    assert_far_block_is_saved(shared_pool, "healed", f"""
start(); put([{FAR}])
try:
    sim.flush(timeout=5)
    sys.exit("no error")
except tidepool.Timeout as error:
    assert "step 0 of" in str(error), error
put([0]); sim.flush()""")


@pytest.mark.parametrize("name, before, ahead", [("begun", "put([0], 1)", f"[{FAR}]"),
                                                 ("unseen", "", f"[0, {FAR}]")])
def test_a_thread_that_is_far_ahead_waits_for_the_other(shared_pool, name, before, ahead):
    assert_far_block_is_saved(shared_pool, name, f"""
import threading
def slow():
    {before}
    time.sleep(10)
    put([0], 0); put([0], 1)
start(2)
threading.Thread(target=slow).start()
put({ahead}); sim.flush()""")


def test_a_thread_that_closes_before_the_other_has_connected_waits_for_it(shared_pool):
    rank = run(shared_pool, "closing", f"""
import threading
from concurrent.futures import ThreadPoolExecutor
def fast():
    start(2); put([0, {FAR}], 0)
    own = pool
    opened.set()
    own.close()
opened = threading.Event()
closed = ThreadPoolExecutor(1).submit(fast)
opened.wait(); time.sleep(10)
start(2); put([0], 1); sim.flush()
print(closed.exception(), flush=True)
os._exit(0)""")
    assert rank.stdout == "None\n", rank.stdout + rank.stderr


def test_puts_that_wait_for_a_block_do_not_keep_it_out_of_the_buffer(shared_pool):
    assert_far_block_is_saved(shared_pool, "full", f"""
pool = tidepool.connect(sys.argv[1], buffer_bytes=1)
sim = pool.open("full", fields={{"u": tidepool.Field((4,), "float32", 1, lossless=True)}})
put([{FAR}, 0]); sim.flush()""")


def test_such_a_block_does_not_add_to_a_full_buffer(shared_pool):
    client = tidepool.connect(shared_pool.file, buffer_bytes=1)
    sim = client.open("bounded", fields=fields(1))
    sim.put(0, "u", 0, (0,), BLOCK)
    sim.flush()
    sim.put(FAR + 50, "u", 0, (0,), BLOCK)
    with paused(shared_pool):
        for timeout in 0, 3:
            with pytest.raises(tidepool.Timeout, match="not taken"):
                sim.put(1, "u", 0, (0,), BLOCK, timeout=timeout)
    sim.put(1, "u", 0, (0,), 2 * BLOCK, timeout=30)
    with pytest.raises(tidepool.Timeout, match="^1 block"):
        client.close(timeout=0)
    assert published(shared_pool, "bounded", 1)["u"][0] == 2


def test_flush_waits_only_for_earlier_puts(shared_pool):
    """The later put is refused until the test ends."""
    client = tidepool.connect(shared_pool.file)
    sim = client.open("earlier", fields=fields(2))
    with ThreadPoolExecutor(1) as thread:
        with paused(shared_pool):
            sim.put(0, "u", 0, (0,), BLOCK)
            began = threading.Event()
            flushed = thread.submit(lambda: (began.set(), sim.flush(timeout=20)))
            began.wait()
            time.sleep(0.5)
            sim.put(FAR, "u", 0, (0,), BLOCK)
            time.sleep(0.5)
        flushed.result()
    with pytest.raises(tidepool.Timeout, match=f"step {FAR}"):
        client.close(timeout=0)


def test_a_connection_does_not_take_a_new_run_for_the_removed_one_that_it_knows(shared_pool):
    fields = {"u": tidepool.Field((4,), "float32", 1, lossless=True)}
    with tidepool.connect(shared_pool.file) as client:
        client.open("anew", "r", fields=fields).put(0, "u", 0, (0,), BLOCK)
        published(shared_pool, "anew", 0)
        shared_pool.run("close", "anew")
        by_hand.remove(shared_pool.store / "anew")
        # A helper that is slow to see the removal says that the run is closed.
        wait_until(lambda: run(shared_pool, "anew", "start(run='r'); put([0], value=2)").returncode == 0,
                   what="the run to be written anew")
        sim = client.open("anew", "r", fields=fields)
        with pytest.raises(tidepool.Conflict, match="already saved with other values"):
            save(sim, 0, "u", 0, (0,), BLOCK)
        with pytest.raises(tidepool.Closed, match="has been removed from the store"):
            client.close()
    assert published(shared_pool, "anew", 0)["u"][...].tolist() == [2] * 4


def test_a_new_connection_may_finish_a_removed_run_s_namesake_with_an_earlier_step(shared_pool):
    fields = {"u": tidepool.Field((4,), "float32", 1, lossless=True)}
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open("shorter", "r", fields=fields)
        for step in 0, 1:
            sim.put(step, "u", 0, (0,), BLOCK)
    published(shared_pool, "shorter", 1)
    shared_pool.run("close", "shorter")
    by_hand.remove(shared_pool.store / "shorter")
    wait_until(lambda: run(shared_pool, "shorter", "start(run='r'); put([0])").returncode == 0,
               what="the run to be written anew")
    with tidepool.connect(shared_pool.file) as client:
        client.open("shorter", "r", fields=fields).finish(0)
    wait_until(lambda: tidepool.results(shared_pool.store)["shorter"].state() == "finished", what="the end")
