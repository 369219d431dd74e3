"""A rank that opens its launch's run late does not need the store. A new job does."""

import contextlib
import shutil
import time

import pytest

from support.bucket import serve_bucket
from support.writing import published
from writer.ranks import assert_quiet, assert_told, run, slow_rank, store_away, under_srun, with_one_seed


@pytest.mark.parametrize("name", [None, "r"], ids=["default", "named"])
def test_late_ranks_join_through_any_helper_while_the_store_is_down(make_pool, name):
    pool = make_pool(4)
    text = f"start(5, open_timeout=10, run={name!r}); put([0], rank); sim.flush()"

    def rank(number, where, text):
        return slow_rank(where, "jet", f"{text}; os._exit(0)", **under_srun(number, 5))

    with contextlib.ExitStack() as outer, contextlib.ExitStack() as late_ranks:
        for number, helper in enumerate(pool.helpers(), 1):
            late_ranks.enter_context(rank(number, with_one_seed(pool, helper), f"pause(); {text}"))
        outer.enter_context(rank(0, pool, f"{text}; pause()"))
        outer.enter_context(store_away(pool))
        late_ranks.close()
    assert published(pool, "jet", 0)["u"][...].tolist() == [1] * 20


@pytest.mark.parametrize("first, second", [(dict(RANK=0), dict(RANK=1)),
                                           (under_srun(0, 2), under_srun(1, 2, step=1))],
                         ids=["plain", "srun"])
def test_a_job_does_not_join_a_removed_run_while_the_store_is_down(make_pool, first, second):
    pool = make_pool(3)
    text = "start(2, open_timeout={}, run='r'); put([0], rank); sim.flush(); os._exit(0)"
    assert run(pool, "jet", text.format(30), **first).returncode == 0
    with store_away(pool):
        shutil.rmtree(pool.store.with_name("away") / "jet" / "r")
        assert_told(run(pool, "jet", text.format(5), **second), "Unavailable.*the store is down")


def test_a_new_job_opens_a_named_run_though_the_store_is_slow(make_pool, monkeypatch):
    """Each look at the store takes longer than the 4 s for which a late rank is kept waiting."""
    with serve_bucket(monkeypatch) as bucket:
        pool = make_pool(3, "--store", bucket.location)
        text = "start(run='r', open_timeout=60); put([{}]); sim.flush(); os._exit(0)"
        assert_quiet(run(pool, "jet", text.format(0)))
        bucket.refusal_of_read = lambda key: time.sleep(4.5) if key.endswith("/declaration") else None
        assert_quiet(run(pool, "jet", text.format(1)))
        pool.kill()
