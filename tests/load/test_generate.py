"""`generate` and `verify` against a real pool."""

import json
import os
import signal
import subprocess
import time

import numpy as np
import pytest

from support.build import TIDEPOOL, run_tidepool
from support.layout import RunPaths
from support.processes import wait_until

SMALL = [
    "--simulations",
    2,
    "--ranks",
    6,
    "--block",
    "16x16x16",
    "--steps",
    3,
    "--period",
    0.2,
    "--processes",
    2,
]


def small(*options):
    """SMALL, less the options that are given again. Loads of whole steps have their own boxes."""
    pairs = zip(SMALL[::2], SMALL[1::2])
    given = [*options, "--block"] if "--load" in options else options
    return [str(word) for word in [*(w for pair in pairs if pair[0] not in given for w in pair), *options]]


def start_generate(pool, record, *options):
    command = [TIDEPOOL, "generate", pool.dir, "--record", record, *small(*options)]
    return subprocess.Popen(command, stdout=subprocess.DEVNULL)


def verified(pool, *records):
    return json.loads(pool.run("verify", "--json", "--record", *records).stdout)


def attempts(record):
    return [line.split("\t") for line in record.read_text().splitlines() if line.startswith("attempt")]


@pytest.mark.parametrize(
    "options",
    [
        [],
        ["--period", 0, "--memory-mb", 0, "--block", "40x100x90"],
        ["--dtype", "float64", "--bound", "rel", "--codec", "small", "--encode", "rank"],
        ["--kind", "fill", "--bound", "pointwise", "--features-above", 0.1, "--pictures"],
        ["--kind", "noise", "--bound", "lossless", "--cold", "--encode", "auto"],
        ["--stragglers", 1, "--straggler-delay", 0.7, "--spread", 0.1, "--stagger", 2.1, "--view-delay", 1],
        ["--codec", "best", "--kind", "fill"],
        ["--codec", "wave", "--kind", "fill"],
    ],
    ids=["plain", "on demand", "float64", "fill", "noise", "uneven", "best", "wave"],
)
def test_a_workload_is_saved_published_and_verified(shared_pool, tmp_path, options):
    record = tmp_path / "record"
    figures = json.loads(shared_pool.run("generate", "--json", "--record", record, *small(*options)).stdout)
    assert figures["blocks_saved"] == figures["blocks"] == 36
    assert figures["stall"]["count"] == figures["publish_lag"]["count"] == 6
    report = verified(shared_pool, record)
    assert report["store"]["cells"] == 36 * np.prod(report["workload"]["block"])
    assert report["stall"] == figures["stall"]


@pytest.mark.parametrize(
    "options",
    [
        ["fields", "--fields", 300, "--block", "2x3x4", "--resend", 1],
        ["fields", "--fields", 1, "--block", "150x128x128", "--ranks", 2, "--steps", 2, "--resend", 1],
        ["amr", "--stragglers", 1, "--straggler-delay", 1.2, "--bound", "rel", "--dtype", "float64"],
        ["amr", "--kind", "fill", "--period", 0, "--cold", "--encode", "helper", "--features-above", 0.1],
        ["particles", "--rows", 50, "--bound", "lossless", "--uplink", "private"],
        ["particles", "--rows", 3_000_000, "--fields", 2, "--ranks", 3, "--steps", 1],
    ],
    ids=["many fields", "large arrays", "late finest level", "amr", "few particles", "many particles"],
)
def test_whole_steps_are_saved_published_and_verified(shared_pool, tmp_path, options):
    record = tmp_path / "record"
    shared_pool.run("generate", "--record", record, *small("--load", *options))
    report = verified(shared_pool, record)
    assert report["store"]["blocks"] == report["blocks_saved"] == report["blocks"]
    compared_bytes = report["store"]["cells"] * np.dtype(report["workload"]["dtype"]).itemsize
    assert compared_bytes == round(report["raw_gb"] * 1e9) > 0
    assert ("\npart\t" in record.read_text()) == (compared_bytes / report["blocks"] > 9 << 20)


def test_busy_simulations_and_resends(shared_pool, tmp_path):
    record = tmp_path / "record"
    shared_pool.run(
        "generate", "--record", record, *small("--busy-simulations", 1, "--busy-factor", 3, "--resend", 1)
    )
    report = verified(shared_pool, record)
    assert report["store"]["blocks"] == 3 * (18 + 6)
    assert report["outcomes"]["saved"] == 2 * report["store"]["blocks"]


def test_simulations_fall_in_size_from_the_largest(shared_pool, tmp_path):
    record = tmp_path / "record"
    options = ["--simulations", 4, "--ranks", 6, "--largest", 21, "--steps", 1, "--block", "4x4x4"]
    shared_pool.run("generate", "--record", record, *options)
    assert verified(shared_pool, record)["store"]["blocks"] == 21 + 10 + 7 + 6


def test_a_raw_file_keeps_its_special_values(shared_pool, tmp_path):
    values = np.random.default_rng(1).normal(size=(5, 6, 7)).astype("<f4")
    values.flat[:4] = [np.nan, np.inf, -np.inf, -999]
    file, record = tmp_path / "field.f32", tmp_path / "record"
    values.tofile(file)
    options = small("--file", file, "--file-shape", "5x6x7", "--fill-value", -999)
    shared_pool.run("generate", "--record", record, *options)
    assert verified(shared_pool, record)["store"]["blocks"] == 36
    (values + 1).tofile(file)
    assert "has changed" in shared_pool.run("verify", "--record", record, check=False).stderr


def test_generate_and_verify_split_into_parts(shared_pool, tmp_path):
    records = [tmp_path / f"record{i}" for i in range(3)]
    start = time.time() + 1
    parts = [
        start_generate(shared_pool, file, "--part", f"{i}/3", "--start-at", start)
        for i, file in enumerate(records)
    ]
    assert [part.wait(120) for part in parts] == [0, 0, 0]
    reports = [tmp_path / f"report{i}" for i in range(2)]
    for i, report in enumerate(reports):
        report.write_text(
            shared_pool.run("verify", "--json", "--part", f"{i}/2", "--record", *records).stdout
        )
    merged = json.loads(run_tidepool("verify", "--json", "--merge", *reports).stdout)
    assert merged == verified(shared_pool, *records)
    assert merged["publish_lag"]["count"] == 6
    assert "one of 2 parts" in run_tidepool("verify", "--merge", reports[0], check=False).stderr
    assert "3 parts" in shared_pool.run("verify", "--record", records[0], check=False).stderr


def test_verify_exits_non_zero_on_a_breach(shared_pool, tmp_path):
    record = tmp_path / "record"
    shared_pool.run("generate", "--record", record, *small("--prefix", "doctored", "--run", "a"))
    RunPaths(shared_pool.store, "doctored-1", "a").manifest(1).unlink()
    done = shared_pool.run("verify", "--record", record, check=False)
    assert done.returncode == 1
    assert "P3 Ordered    BROKEN" in done.stdout


def refuse_step_one(pool, record, until, *options):
    """Runs a generator whose second step finds every helper paused. Returns its exit code."""
    helpers = pool.helper_pids().values()
    generator = start_generate(pool, record, "--steps", 2, "--period", 3, *options)
    try:
        wait_until(lambda: record.exists() and record.read_text().count("\nvisible") == 2)
        for pid in helpers:
            os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: until(generator))
        for pid in helpers:
            os.kill(pid, signal.SIGCONT)
        return generator.wait(120)
    finally:
        generator.kill()


@pytest.mark.parametrize("load", [[], ["--load", "fields", "--fields", 10, "--block", "64x64x64"]],
                         ids=["blocks", "steps of two parts"])
def test_refused_blocks_are_retried_with_other_bytes(make_pool, tmp_path, load):
    pool, record = make_pool(3), tmp_path / "record"

    def all_refused(_):
        return len({(line[1], line[3]) for line in attempts(record) if line[9] == "busy"}) == 12

    assert refuse_step_one(pool, record, all_refused, "--change-refused", 1, *load) == 0
    assert [line[4] for line in attempts(record) if line[2] == "1" and line[9] == "saved"] == ["1"] * 12
    assert verified(pool, record)["store"]["blocks"] == 24


def test_unsaved_blocks_fail_generate_but_break_no_promise(make_pool, tmp_path):
    pool, record = make_pool(3), tmp_path / "record"
    assert refuse_step_one(pool, record, lambda generator: generator.poll() is not None, "--timeout", 2) == 1
    report = verified(pool, record)
    assert (report["blocks_saved"], report["store"]["incomplete_steps"]) == (12, 2)


@pytest.mark.parametrize(
    "options, cause",
    [
        (["--block", "128x128"], "three sizes"),
        (["--block", "999999x999999x999999"], "at most"),
        (["--ranks", 0], "ranks"),
        (["--period", "nan"], "expected a number"),
        (["--error", -1], "error"),
        (["--part", "2/2", "--start-at", 2e9], "from 0 to N-1"),
        (["--part", "0/2"], "--start-at"),
        (["--file", "/nonexistent", "--file-shape", "1x1x1"], "cannot read"),
        (["--simulations", 40, "--ranks", 2000], "processes"),
        (["--fields", 3], "does not apply to --load blocks"),
        (["--load", "fields", "--fields", 4097], "1 to 4096 fields"),
        (["--load", "fields", "--memory-mb", 1], "do not fit in memory"),
        (["--load", "amr", "--boxes", 4_000_000_000], "arrays"),
        (["--load", "amr", "--error", -1], "error"),
        (["--load", "particles", "--rows", 0], "rows"),
        (["--load", "particles", "--ranks", 65537], "1 to 65536 ranks"),
    ],
)
def test_bad_options_name_the_cause(shared_pool, options, cause):
    done = shared_pool.run("generate", *small(*options), check=False)
    assert done.returncode != 0
    assert cause in done.stderr
