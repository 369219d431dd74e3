"""The store gets at most one file for 16 blocks, although the pool has a helper for every four of a step."""

import json
import subprocess

from support.build import TIDEPOOL
from support.processes import wait_until

HELPERS = 24
RANKS = 96
LOAD = ["--simulations", 2, "--ranks", RANKS, "--block", "8x8x16", "--processes", 2]


def files_per_block(pool, record):
    return json.loads(pool.run("verify", "--json", "--record", record).stdout)["files_per_block"]


def saved(record):
    lines = record.read_text().splitlines() if record.exists() else []
    return sum(line.startswith("attempt") and "saved" in line.split("\t") for line in lines)


def test_a_step_makes_few_files(make_pool, tmp_path):
    pool = make_pool(HELPERS)
    pool.run("generate", *LOAD, "--steps", 4, "--period", 0.5, "--record", tmp_path / "record")
    assert files_per_block(pool, tmp_path / "record") <= 1 / 16


def test_a_wide_step_makes_few_files(make_pool, tmp_path):
    pool = make_pool(HELPERS)
    pool.run("generate", "--simulations", 1, "--ranks", 768, "--block", "8x8x16", "--processes", 2,
             "--steps", 3, "--period", 1, "--record", tmp_path / "record")
    assert files_per_block(pool, tmp_path / "record") <= 1 / 16


def test_a_drain_from_a_half_built_step_makes_few_files(make_pool, tmp_path):
    pool = make_pool(HELPERS)
    record = tmp_path / "record"
    options = [*LOAD, "--steps", 1, "--stragglers", 1, "--straggler-delay", 8, "--record", record]
    with subprocess.Popen(list(map(str, [TIDEPOOL, "generate", pool.dir, *options]))) as generator:
        wait_until(lambda: saved(record) >= 2 * (RANKS - 1))
        pool.scale(4)
    assert generator.returncode == 0
    assert files_per_block(pool, record) <= 1 / 8  # Each of the four that stay writes a pack too.
