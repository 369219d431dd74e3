"""Two users' jobs are on one machine, whose link is the limit."""

import contextlib
import importlib
import subprocess

import pytest

from support.build import ROOT, TIDEPOOL
from support.processes import wait_until

RANKS = 48


class Unfair(Exception):
    pass


@pytest.fixture
def slow_link(monkeypatch):
    """Ask for it before the pool."""
    for folder in "tools", "bench":
        monkeypatch.syspath_prepend(ROOT / folder)
    with importlib.import_module("suite.capped").capped_loopback("160mbit"):
        yield


@contextlib.contextmanager
def endless_jobs(pool, user, jobs):
    """Yields a function that counts their saved blocks."""
    record = pool.dir / f"{user}.tsv"
    load = (f"--simulations {jobs} --ranks {RANKS // jobs} --prefix {user} --steps 100000 --period 0 "
            "--block 16x64x64 --kind noise --encode rank --processes 1 --no-watch")
    with subprocess.Popen([TIDEPOOL, "generate", pool.token(user), "--record", record, *load.split()]) as job:
        try:
            wait_until(record.exists, what="the jobs to start")
            yield lambda: record.read_text().count("\tsaved")
        finally:
            job.kill()


@pytest.mark.xfail(strict=True, raises=Unfair, reason="a full link is shared by jobs, and not by users")
def test_a_user_with_many_jobs_leaves_another_a_share_of_the_link(slow_link, make_pool):
    """Each has as many ranks, and should get half of the blocks saved."""
    pool = make_pool(3)
    try:
        with endless_jobs(pool, "ann", 16) as of_ann, endless_jobs(pool, "bo", 1) as of_bo:
            wait_until(lambda: of_ann() and of_bo(), 60, "both users to be under way")
            ann_before, bo_before = of_ann(), of_bo()
            wait_until(lambda: of_ann() + of_bo() >= ann_before + bo_before + 200, 120, "further blocks")
            ann, bo = of_ann() - ann_before, of_bo() - bo_before
    finally:
        pool.kill()
    if bo < 0.4 * (ann + bo):
        raise Unfair(f"{bo} blocks against {ann}")
