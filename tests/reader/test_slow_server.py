"""Readers wait out a server that throttles them, and can stop waiting for one that hangs."""

import os
import signal
import subprocess
import sys
import threading
import time

import pytest
import xarray
from numpy.testing import assert_array_equal

import tidepool
from reader import sample
from support.build import BUILD, ROOT, run_program, run_tidepool
from support.layout import RunPaths

WAITING = """
#include <stdio.h>
#include <tidepool/results.h>
int main(int argc, char** argv) {
  tidepool_results* results;
  tidepool_results_run* run;
  int64_t step;
  if (tidepool_results_open(argv[1], &results) || tidepool_results_run_open(results, "jet", NULL, &run))
    return 2;
  puts("open"), fflush(stdout), getchar();
  const tidepool_status status = tidepool_results_run_wait(run, 1000000, 500, &step);
  tidepool_results_run_close(run), tidepool_results_close(results);
  return status != TIDEPOOL_TIMEOUT;
}"""

CALLING = """
import sys, tidepool
run = tidepool.results(sys.argv[1])["jet"]
field = run[100]["rho"]
print("open", flush=True)
input()
eval(sys.argv[2])
"""


@pytest.fixture
def hang(bucket):
    """Makes the server hang for 20 s. Returns an event that is set once it has kept a request waiting."""
    asked, awake = threading.Event(), threading.Event()

    def begin():
        bucket.before_answer = lambda method, key: asked.set() or awake.wait(20) or awake.set()
        return asked

    yield begin
    awake.set()


def start_hanging(hang, *command):
    program = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                               env={**os.environ, "PYTHONPATH": str(BUILD / "python")},
                               preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
    assert program.stdout.readline() == b"open\n"
    asked = hang()
    program.stdin.write(b"\n")
    program.stdin.flush()
    assert asked.wait(30)
    return program


@pytest.mark.parametrize("wait", [
    lambda results, run, timeline: run.wait(10**6, timeout=0.5),
    lambda results, run, timeline: run.wait(timeout=0.5),
    lambda results, run, timeline: next(run.follow(timeout=0.5)),
    lambda results, run, timeline: next(timeline.follow(timeout=0.5)),
    lambda results, run, timeline: results.wait("jet", timeout=0.5),
], ids=["step", "new-step", "follow", "timeline", "simulation"])
def test_a_wait_ends_on_time_though_the_server_hangs(bucket, hang, wait):
    results = tidepool.results(bucket.location)
    opened = results, results["jet"], results.timeline("jet")
    hang()
    began = time.monotonic()
    with pytest.raises(TimeoutError):
        wait(*opened)
    assert time.monotonic() - began < 4


def test_a_wait_in_c_ends_on_time_too(bucket, hang, tmp_path):
    (tmp_path / "waiting.c").write_text(WAITING)
    run_program("cc", f"-I{ROOT}/include", "waiting.c", "-o", "waiting", f"-L{BUILD}/lib",
                f"-Wl,-rpath,{BUILD}/lib", "-ltidepool", cwd=tmp_path)
    with start_hanging(hang, tmp_path / "waiting", bucket.location) as program:
        assert program.wait(4) == 0


@pytest.mark.parametrize("call", ["run.wait(10**6)", "field[...]", "tidepool.results(sys.argv[1])"])
def test_ctrl_c_gets_through_while_the_server_hangs(bucket, hang, call):
    with start_hanging(hang, sys.executable, "-c", CALLING, bucket.location, call) as program:
        program.send_signal(signal.SIGINT)
        assert program.wait(4) == -signal.SIGINT
        assert b"KeyboardInterrupt" in program.stderr.read()


def test_a_folder_that_hangs_holds_neither_a_wait_nor_ctrl_c(own_store):
    """Opening a pipe that has no writer hangs, as opening any file does on a dead mount."""
    script = ("import signal, sys, tidepool\n"
              "run = tidepool.results(sys.argv[1])['died']\n"
              "try: run.wait(10**6, timeout=0)\n"
              "except TimeoutError: print('timed out')\n"
              "signal.signal(signal.SIGALRM, signal.default_int_handler)\n"
              "signal.siginterrupt(signal.SIGALRM, False)\n"
              "signal.setitimer(signal.ITIMER_REAL, 0.2)\n"
              "run.closed()")
    os.mkfifo(RunPaths(own_store, "died", tidepool.results(own_store)["died"].run).closed)
    done = subprocess.run([sys.executable, "-c", script, own_store], capture_output=True, timeout=60,
                          env={**os.environ, "PYTHONPATH": str(BUILD / "python")})
    assert done.stdout == b"timed out\n" and b"KeyboardInterrupt" in done.stderr


def test_a_slow_answer_counts_within_the_timeout_and_after_the_wait(bucket):
    run = tidepool.results(bucket.location)["jet"]
    delays = [2.5]
    bucket.before_answer = lambda method, key: time.sleep(delays.pop() if delays else 0)
    assert run.wait(101, timeout=60).number == 150 and not delays
    steps = run.follow(timeout=0)
    field = next(steps)["rho"]
    delays.append(2.5)
    assert_array_equal(field[...], sample.jet("rho", 100))
    assert next(steps).number == 150


@pytest.mark.parametrize("refusal", [(503, "SlowDown"), (429, "")])
def test_an_export_waits_out_throttling(bucket, tmp_path, refusal):
    refusals = [refusal] * 5  # As many as other failures get tries.
    bucket.refusal_of_read = lambda key: refusals.pop() if refusals and key.endswith("1/all.pack") else None
    run_tidepool("export", bucket.location, "jet", "--field", "line", "--zarr", tmp_path)
    assert not refusals
    assert_array_equal(xarray.open_zarr(tmp_path)["line"][1], sample.jet("line", 150))


def test_other_failures_are_not_waited_out(bucket):
    run = tidepool.results(bucket.location)["jet"]
    asked = []
    bucket.refusal_of_read = lambda key: asked.append(key) or (503, "ServiceUnavailable")
    with pytest.raises(tidepool.Unavailable):
        run.closed()
    assert len(asked) == 5
