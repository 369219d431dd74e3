"""What an upgrade under running jobs adds to their stall."""

import contextlib
import time
from collections.abc import Callable
from pathlib import Path

from rolling import next_release
from rolling.mixed_pool import HELPERS, MixedPool
from suite.setting import Figures, Setting

PAUSE_S = 1.3  # Between replacements. It is no multiple of the period, so they meet all parts of a burst.


def worst_stall(setting: Setting, turns: list[Callable[[MixedPool], None]]) -> float:
    load = ("--simulations", 4, "--ranks", setting.scaled(24), "--busy-simulations", 1, "--busy-factor", 3,
            "--steps", 10, "--period", 1)
    with setting.folder() as folder, contextlib.closing(MixedPool(folder / "site")) as pool:
        pool.start(*HELPERS)
        with pool.under_load([setting.tidepool], load) as reports:
            for turn in turns:
                time.sleep(PAUSE_S)
                turn(pool)
    return max(report["stall"]["max_s"] for report in reports)


def replacing(program: Path, name: str, kill: bool = False) -> Callable[[MixedPool], None]:
    return lambda pool: pool.replace(program, name, kill=kill)


def added_stall(setting: Setting) -> Figures:
    """The pool is upgraded, taken back, and upgraded again with one helper killed."""
    later = next_release.build()
    turns = [replacing(program, name) for program in (later, setting.tidepool) for name in HELPERS]
    turns += [replacing(later, name, kill=name == HELPERS[2]) for name in HELPERS]
    upgraded = worst_stall(setting, turns)
    untouched = worst_stall(setting, [lambda pool: None] * len(turns))
    return {"added_s": upgraded - untouched, "stall_max_s": upgraded, "untouched_s": untouched}
