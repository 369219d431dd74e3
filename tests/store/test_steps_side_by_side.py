"""Later steps are prepared while one is published, and only their creates wait for each other."""

import re
import threading
import time

import numpy as np
import pytest

import tidepool
from support.bucket import serve_bucket
from support.dashboard import running_dashboard
from support.layout import RunPaths, is_manifest
from support.processes import wait_until
from support.small_run import assert_published, open_run, save

STEPS = list(range(6))
BACKUPS_WAIT_S = 0.25


@pytest.fixture
def bucket(monkeypatch):
    with serve_bucket(monkeypatch) as server:
        server.release = threading.Event()
        yield server
        server.release.set()


def written(bucket, part):
    return [key for key, _body in list(bucket.written) if part in key]


def manifests(bucket):
    return list(filter(is_manifest, written(bucket, "")))


def test_later_manifests_are_agreed_on_but_not_created_until_the_first_is(bucket, make_pool):
    pool = make_pool(3, "--store", bucket.location)
    run = open_run(pool.file, run="r")
    bucket.written.clear()
    bucket.before_answer = lambda verb, key: verb == "PUT" and is_manifest(key) and bucket.release.wait()
    for step in reversed(STEPS):
        save(run, step)
    wait_until(lambda: len(written(bucket, ".value")) >= len(STEPS) and manifests(bucket),
               what="a vote for each step")
    assert len(manifests(bucket)) == 1
    bucket.release.set()
    assert_published(bucket.location, STEPS)
    assert [int(key.rpartition("/")[2]) for key in manifests(bucket)] == STEPS
    times = [tidepool.results(bucket.location)["jet"][step].published for step in STEPS]
    assert times == sorted(times)
    pool.down()
    assert not [key for key in bucket.objects if key.endswith(".value")]


def test_manifests_of_whole_steps_that_repeat_an_attribute_wait_for_the_first(bucket, make_pool):
    pool = make_pool(3, "--store", bucket.location)
    with tidepool.connect(pool.file) as client:
        sim = client.open("jet", run="r", writer=0, writers=1)
        bucket.before_answer = lambda verb, key: (
            verb == "PUT" and is_manifest(key) and bucket.release.wait())
        for number in STEPS:
            with sim.step(number) as step:
                step.put("u", np.ones(3), attributes={"long_name": "speed"})
        sim.flush()
        wait_until(lambda: any(f"/{STEPS[-1]:012}/" in key for key in written(bucket, ".index")),
                   what="the last step's index")
        assert len(set(manifests(bucket))) < STEPS[-1]
        bucket.release.set()
    last = tidepool.results(bucket.location)["jet"].wait(STEPS[-1], timeout=60)
    assert last["u"].attributes["long_name"] == "speed"


def test_prepared_steps_stay_behind_one_whose_manifest_is_refused(bucket, make_pool):
    pool = make_pool(3, "--store", bucket.location)
    run = open_run(pool.file, run="r")
    refused = []
    bucket.refuses = lambda key: is_manifest(key) and key.endswith("2") and not refused.append(key)
    for step in reversed(STEPS):
        save(run, step)
    wait_until(lambda: "cannot be published" in pool.log_tails(), what="an attempt to fail")
    assert refused and len(manifests(bucket)) == 2
    bucket.refuses = lambda key: False
    assert_published(bucket.location, STEPS)
    pool.down()


def test_the_metrics_tell_which_stage_was_slow(bucket, make_pool):
    pool = make_pool(3, "--store", bucket.location)
    bucket.before_answer = lambda verb, key: verb == "PUT" and ".pack" in key and bucket.release.wait(2)
    save(open_run(pool.file, run="r"), 0)
    with running_dashboard(pool.file, "--interval", 0.2) as dashboard:
        wait_until(lambda: dashboard.metric("helper_lag_seconds_total"), what="the step's lag")
        lag = {stage: sum(dashboard.metric("helper_lag_seconds_total", stage=stage))
               for stage in ("queue", "votes", "packs", "indexes", "analyses", "manifest")}
    assert max(lag, key=lag.get) == "packs" and lag["packs"] > 1 and lag["manifest"] > 0
    pool.down()


def save_with_pictures(client, name, blocks):
    field = tidepool.Field((8 * blocks, 8, 8), "float32", blocks, abs_error=1e-3, pictures=True)
    sim = client.open(name, "r", fields={"u": field})
    for block in range(blocks):
        sim.put(0, "u", block, (8 * block, 0, 0), np.random.default_rng(block).random((8, 8, 8), "float32"))
    sim.flush(60)


def test_an_analysis_reads_many_small_blocks_in_few_requests(bucket, make_pool):
    pool = make_pool(3, "--store", bucket.location)
    reads = []
    bucket.before_answer = lambda method, key: method == "GET" and key.endswith(".pack") and reads.append(key)
    with tidepool.connect(pool.file) as client:
        save_with_pictures(client, "jet", 256)
        wait_until(lambda: manifests(bucket), what="the step")
    assert len(reads) < 64
    pool.down()


def test_a_run_whose_reads_hang_holds_up_no_analysis_of_another(bucket, make_pool):
    pool = make_pool(3, "--store", bucket.location)
    reads = []

    def hold_reads_of_packs(method, key):
        if method == "GET" and key.startswith("slow/") and key.endswith(".pack"):
            reads.append(key)
            bucket.release.wait()

    bucket.before_answer = hold_reads_of_packs
    with tidepool.connect(pool.file) as client:
        save_with_pictures(client, "slow", 1)
        wait_until(lambda: len(reads) >= 2, what="two helpers to hang in the share")
        for number in range(8):
            save_with_pictures(client, f"other{number}", 1)
        try:
            wait_until(lambda: len(manifests(bucket)) == 8, what="the other runs' steps")
        finally:
            bucket.release.set()
    pool.down()


def test_an_empty_plugin_folder_makes_only_the_first_step_wait(make_pool, tmp_path):
    (tmp_path / "plugins").mkdir()
    pool = make_pool(3, "--plugin-dir", tmp_path / "plugins")
    field = tidepool.Field((4,), "float32", 1, lossless=True, plugins=["profile"])
    with tidepool.connect(pool.file) as client:
        sim = client.open("jet", "r", fields={"u": field})
        seconds = []
        for step in STEPS:
            sim.put(step, "u", 0, (0,), np.zeros(4, "float32"))
            sim.flush(timeout=60)
            began = time.monotonic()
            wait_until(RunPaths(pool.store, "jet", "r").manifest(step).exists, 60)
            seconds.append(time.monotonic() - began)
            result = tidepool.results(pool.store)["jet"].wait(step, timeout=60)
            assert "is not installed" in result.analysis["u"]["plugins"]["profile"]["error"]
    # A step waits only if no helper sees it through. One may leave it to another, who publishes it at once.
    put_off = [set(re.findall(r"step (\d+) of \S+ is put off", log.read_text()))
               for log in pool.dir.glob("logs/h*.log")]
    assert len(put_off) == 3 and "0" in set.union(*put_off)
    assert set.intersection(*put_off) <= {"0"}
    assert not any("cannot be published" in log.read_text() for log in pool.dir.glob("logs/h*.log"))
    # Only the first member tries a step before the helper that has learnt to see it through.
    assert sorted(map(len, put_off))[1] <= 3
    assert np.median(seconds[1:]) < BACKUPS_WAIT_S, f"most steps have waited for a backup's turn: {seconds}"


def test_publishing_reads_no_pack_back(bucket, make_pool, connect):
    pool = make_pool(3, "--store", bucket.location)
    reads = []
    bucket.before_answer = lambda method, key: method == "GET" and key.endswith(".pack") and reads.append(key)
    client = connect(pool.file)
    declared = client.open("declared", "r", fields={"u": tidepool.Field((4,), "float32", 1, lossless=True)})
    declared.put(0, "u", 0, (0,), np.zeros(4, "float32"))
    for writer in range(7):
        sim = client.open("whole", "r", writer=writer, writers=7)
        with sim.step(0) as step:
            step.put("u", np.zeros(4, "float32"), start=(4 * writer,), shape=(28,), lossless=True)
    wait_until(lambda: len(manifests(bucket)) == 2, what="both steps")
    assert not reads
