"""A closed run has many steps to publish to a slow bucket, and a member of its ledger drains."""

import collections
import os
import signal
import subprocess
import time

import tidepool
from support.bucket import serve_bucket
from support.build import TIDEPOOL
from support.layout import is_manifest
from support.processes import wait_until
from support.small_run import assert_published, open_run, save

STEPS = 60


def test_the_backlog_passes_to_helpers_that_stay(monkeypatch, make_pool):
    with serve_bucket(monkeypatch) as bucket:
        pool = make_pool(4, "--store", bucket.location)
        run = open_run(pool.file, run="r")
        creates = collections.Counter()
        delay_s = 0.3

        def slow_down(method, key):
            if is_manifest(key):
                creates[key] += method == "PUT"
                time.sleep(delay_s)

        bucket.before_answer = slow_down
        for step in range(STEPS):
            save(run, step)
        member = pool.status()["simulations"][0]["ledger"][0]
        with subprocess.Popen([TIDEPOOL, "close", pool.dir, "jet"]) as close:
            try:
                wait_until(lambda: pool.status()["simulations"][0]["closed"], what="the run to be closed")
                time.sleep(1)
                os.kill(pool.helper_pids()[member], signal.SIGTERM)
                wait_until(lambda: len(pool.helpers()) == 3 and not pool.helpers("draining"), 15, "the drain")
                assert sum(creates.values()) < STEPS
            finally:
                delay_s = 0
        assert close.returncode == 0
        assert_published(bucket.location, list(range(STEPS)))
        assert tidepool.results(bucket.location).run("jet", "r").closed
        assert sum(creates.values()) <= STEPS + 2  # The old and the new assembler may race for one.
        pool.down()
