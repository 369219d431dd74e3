"""The checker can fail: each rule is broken in a copy of a real history, and two in a real store."""

import contextlib
import copy
import math
from dataclasses import replace

import numpy as np
import pytest

from faults.history.checker import check
from faults.history.record import BUSY, CONFLICT, IN_DOUBT, SAVED, Listing
from faults.history.workload import BOUND, BRISK
from faults.rig.drill import Drill
from faults.rig.network import TIED
from support.layout import RunPaths

STEP, BLOCK = 2, 1
LAST_STEP = 5


@contextlib.contextmanager
def finished_simulation(pool, name):
    with contextlib.closing(Drill(pool, TIED)) as drill:
        simulation = drill.simulation(replace(BRISK, name=name))
        ranks = simulation.spawn(last_step=LAST_STEP)
        drill.start()
        drill.await_published(simulation, LAST_STEP)
        simulation.announce_end()
        assert ranks.wait(60) == 0
        yield simulation


@pytest.fixture(scope="module")
def sound(shared_pool):
    with finished_simulation(shared_pool, "sound") as simulation:
        return simulation.history()


def rules_broken(history, **conditions):
    return {f"{breach.promise} {breach.rule}" for breach in check(history, **conditions)}


def answer(history, *changes):
    """Replaces the attempts for one block by changed copies of the first, 0.9 s apart."""
    own = [attempt for attempt in history.attempts if (attempt.step, attempt.block) == (STEP, BLOCK)]
    history.attempts = [attempt for attempt in history.attempts if attempt not in own]
    for number, change in enumerate(changes):
        began = own[0].began + 0.9 * number
        history.attempts.append(replace(own[0], **{"began": began, "ended": began + 0.5, **change}))


def cells(history):
    return history.results[STEP].values[history.load.planes(BLOCK)]


def one_cell_just_out_of_bound(history):
    exact = float(history.load.values(STEP, BLOCK, 0)[-1, -1, -1]) + BOUND
    cells(history)[-1, -1, -1] = np.nextafter(np.float32(exact), np.float32(2))


def answer_early_and_late(history):
    began = history.listings[0].at
    answer(history, {"began": began, "ended": began + 2.001})


def salvage_instead(history):
    del history.results[LAST_STEP]
    history.attempts = [attempt for attempt in history.attempts
                        if attempt.step != LAST_STEP or attempt.block == BLOCK]
    history.salvaged[LAST_STEP, BLOCK] = history.load.values(LAST_STEP, BLOCK + 1, 0)


FORGERIES = [
    ("P1 complete step not published", lambda history: history.results.pop(LAST_STEP)),
    ("P1 saved block lost", lambda history: history.attempts.append(replace(history.attempts[0], step=50))),
    ("P1 result unreadable", lambda history: history.results.update({STEP: "Corrupt"})),
    ("P1 saved block replaced", lambda history: answer(history, {"outcome": IN_DOUBT}, {"variant": 1})),
    ("P1 two values acknowledged", lambda history: answer(history, {}, {"variant": 1})),
    ("P1 cells not counted once", lambda history: history.results[STEP].analysis.update(count=4608)),
    ("P2 cells out of bound", one_cell_just_out_of_bound),
    ("P2 cells out of bound", lambda history: cells(history).put(7, math.nan)),
    ("P2 cells out of bound", lambda history: np.copyto(cells(history), history.load.values(0, BLOCK, 0))),
    ("P2 cells out of bound", salvage_instead),
    ("P2 result changed", lambda history: history.first_fingerprints.update({STEP: (0, 0)})),
    ("P2 published without its full set",
     lambda history: answer(history, {"began": history.listings[-1].at})),
    ("P2 analysis of other values", lambda history: history.results[STEP].analysis.update(mean=0.6)),
    ("P3 gap or disorder", lambda history: history.listings.insert(1, Listing(math.inf, (1,)))),
    ("P3 step withdrawn", lambda history: history.listings.append(Listing(math.inf, (0, 1)))),
    ("P4 refused bytes stored", lambda history: answer(history, {"outcome": BUSY}, {"variant": 1})),
    ("P4 refused after commit",
     lambda history: answer(history, {"outcome": IN_DOUBT}, {"outcome": BUSY}, {})),
    ("P4 conflict with nothing saved", lambda history: answer(history, {}, {"outcome": CONFLICT})),
    ("P4 error", lambda history: answer(history, {"outcome": "Unavailable"}, {})),
    ("P4 in doubt", lambda history: answer(history, {"outcome": IN_DOUBT}, {})),
    ("P4 late answer", answer_early_and_late),
    ("P6 held up", lambda history: answer(history, {"outcome": BUSY}, {"outcome": BUSY}, {"outcome": SAVED})),
]


def test_a_sound_history_passes(sound):
    assert len(sound.results) == LAST_STEP + 1
    assert not check(sound)


@pytest.mark.parametrize("rule, forge", FORGERIES, ids=[rule for rule, _ in FORGERIES])
def test_a_forged_history_fails(sound, rule, forge):
    history = copy.deepcopy(sound)
    forge(history)
    assert rule in rules_broken(history)


def test_several_faults_excuse_doubt_but_not_lateness(sound):
    history = copy.deepcopy(sound)
    answer(history, {"outcome": IN_DOUBT}, {})
    assert not rules_broken(history, one_fault=False)
    answer_early_and_late(history)
    assert rules_broken(history, one_fault=False) == {"P4 late answer"}


def test_a_damaged_store_fails(shared_pool):
    with finished_simulation(shared_pool, "damaged") as simulation:
        run = RunPaths(shared_pool.store, "damaged", BRISK.run)
        for pack in run.step(STEP).glob("*.pack"):
            pack.unlink()
        for file in run.manifest(LAST_STEP), run.manifest(LAST_STEP).with_suffix(".ok"):
            file.unlink()  # If its mark stayed, the reader itself would report the loss.
        assert {"P1 result unreadable", "P1 saved block lost", "P3 step withdrawn"} <= rules_broken(
            simulation.history())
