"""The store gets at most one file for 16 blocks of a wide step."""

import json


def test_a_wide_step_makes_few_files(make_pool, tmp_path):
    pool = make_pool(24)
    record = tmp_path / "record"
    pool.run("generate", "--simulations", 1, "--ranks", 768, "--block", "8x8x16", "--processes", 2,
             "--steps", 3, "--period", 1, "--record", record)
    assert json.loads(pool.run("verify", "--json", "--record", record).stdout)["files_per_block"] <= 1 / 16
