"""A rank that opens its launch's default run late does not need the store."""

import contextlib

from support.writing import published
from writer.ranks import slow_rank, store_away, under_srun, with_one_seed


def test_late_ranks_join_through_any_helper_while_the_store_is_down(make_pool):
    pool = make_pool(4)
    text = "start(5, open_timeout=10); put([0], rank); sim.flush()"

    def rank(number, where, text):
        return slow_rank(where, "jet", f"{text}; os._exit(0)", **under_srun(number, 5))

    with contextlib.ExitStack() as outer, contextlib.ExitStack() as late_ranks:
        for number, helper in enumerate(pool.helpers(), 1):
            late_ranks.enter_context(rank(number, with_one_seed(pool, helper), f"pause(); {text}"))
        outer.enter_context(rank(0, pool, f"{text}; pause()"))
        outer.enter_context(store_away(pool))
        late_ranks.close()
    assert published(pool, "jet", 0)["u"][...].tolist() == [1] * 20
