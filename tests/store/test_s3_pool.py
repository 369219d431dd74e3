"""A real pool that publishes to S3."""

import subprocess

import pytest

from support.build import TIDEPOOL
from support.processes import wait_until


@pytest.mark.parametrize("shards", [1, 3])
def test_every_step_verifies_although_the_server_crashes(s3_server, make_pool, tmp_path, shards):
    locations = "|".join(s3_server.location(f"part{index}") for index in range(shards))
    pool = make_pool(3, "--store", locations if shards == 1 else f"shards://{locations}")
    record = tmp_path / "record"
    load = ["--simulations", "2", "--ranks", "8", "--block", "32x32x32", "--steps", "8", "--period", "0.5"]
    with subprocess.Popen([TIDEPOOL, "generate", pool.dir, *load, "--record", record], cwd=pool.dir) as ranks:
        try:
            wait_until(lambda: any(run.get("published") for run in pool.status()["simulations"]), 60)
            s3_server.kill()
            s3_server.start()
            assert ranks.wait(120) == 0
        finally:
            ranks.kill()
    pool.down()
    pool.run("verify", "--record", record)


def test_a_wrong_secret_is_named_at_start(s3_server, make_pool, monkeypatch):
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "mistyped")
    assert "SignatureDoesNotMatch" in make_pool(0).refusal("up", "--store", s3_server.location())
