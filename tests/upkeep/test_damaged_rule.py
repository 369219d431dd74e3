"""A new rule of expiry replaces one whose file is damaged."""

from support.layout import RunPaths
from support.processes import wait_until
from support.sized_runs import Noise, steps_of


def test_a_new_rule_mends_a_damaged_one(pool, connect):
    run = Noise(connect(pool.file), 1, 4, run="a")
    for step in range(4):
        run.save(step)
    pool.run("expire", "jet", "--keep-last", 9)
    (RunPaths(pool.store, "jet", "a").folder / "expiry").write_bytes(b"")
    pool.run("expire", "jet", "--keep-last", 2)
    wait_until(lambda: steps_of(pool) == [2, 3], 30, "the older steps to expire")
