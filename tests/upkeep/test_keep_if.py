"""Steps that are kept by a condition, through a real pool."""

import os
import signal

import numpy as np
import pytest
from numpy.testing import assert_array_equal, assert_equal

import tidepool
from support.build import run_tidepool
from support.layout import RunPaths
from support.processes import kill_and_wait, wait_until
from support.windows import closed_windows, wait_for_steps
from support.writing import noise
from tidepool import Derived, Field


def kept_of(pool, name, keep_if, put, count, **options):
    """The steps that are left once nothing more is due, and what `upkeep` says of them."""
    with tidepool.connect(pool.file) as client:
        sim = client.open(name, "0", writer=0, writers=1, keep_if=keep_if, **options)
        for number in range(count):
            with sim.step(number, time=number / 2) as step:
                put(step, number)
        sim.finish(number)
    run = closed_windows(pool.store, name)
    printed = run_tidepool("upkeep", pool.store, name).stdout
    return run.steps(), printed


def put_ramp(step, number):
    step.put("u", np.arange(4.0) * number, features_above=4)
    step.put("pair", np.array([[number, -10.0 * number]] * 2), components=2)
    step.put("dt", 1 / (number + 1))


@pytest.mark.parametrize("keep_if, kept", [
    ("max(u) > 6", [3, 4]), ("mean(u) <= 3 and not sum(u) == 6", [0, 2]), ("features(u) == 0", [0, 1]),
    ("std(u)**2 > 4 & variance(u) < 12", [2, 3]), ("min(pair[1]) < -25 | max(pair[0]) == 1", [1, 3, 4]),
    ("dt < 0.22 or step % 3 == 0", [0, 3, 4]), ("time == 1", [2]), ("count(u) != 4", []),
    ("max(u) / mean(u) < 1", [0]), ("~(max(u) > 6)", [0, 1, 2])])
def test_a_condition_means_what_the_manual_says(shared_pool, keep_if, kept):
    assert kept_of(shared_pool, keep_if, keep_if, put_ramp, 5)[0] == kept


@pytest.mark.parametrize("keep_if", ["max(u) > 50", "max(big) > 50"])
def test_a_step_that_is_in_doubt_stays(shared_pool, keep_if):
    def put(step, number):
        step.put("other", np.array([1, np.nan]), drop_snapshots=True)
        if number == 0:
            step.put("x", np.arange(2.0), static=True)
        if number != 1:
            step.put("u", np.array([1, {2: np.nan, 3: -np.inf, 4: 99}.get(number, 2)]), drop_snapshots=True)

    wishes = {"big": Derived("where(u > 50, u, 0)", store=False)}
    kept, printed = kept_of(shared_pool, f"doubt {keep_if}", keep_if, put, 7, derive=wishes)
    assert kept == [0, 1, 2, 3, 4] and "step 1 is kept, since it has no" in printed


@pytest.mark.parametrize("keep_if, cause", [("max(U) > 50", 'no field "U"'), ("u > 50", "unknown"),
                                            ("features(dt) > 0", "unknown"), ("max(u[1]) > 50", "unknown")])
def test_a_condition_that_fits_no_whole_step_keeps_all(shared_pool, keep_if, cause):
    kept, printed = kept_of(shared_pool, f"unfit {keep_if}", keep_if, put_ramp, 3)
    assert kept == [0, 1, 2] and cause in printed


@pytest.mark.parametrize("keep_if, kept, cause", [
    ("max(packed) > 3000", [0, 1], "do not apply its scale_factor"),
    ("max(shifted) > 300", [0, 1], "add_offset"), ("id % 2 == 1", [0, 1], "float64 cannot hold"),
    ("max(unpacked) > 3000", [1], ""), ("max(plain) > 0", [1], ""),
    ("count(packed) + count(id) < 2", [], "")])
def test_a_step_stays_if_its_statistics_are_not_what_readers_see(shared_pool, keep_if, kept, cause):
    def put(step, number):
        for name, attributes in [("packed", {"scale_factor": 10.0}), ("shifted", {"add_offset": 273}),
                                 ("plain", {"scale_factor": 1.0, "add_offset": 0})]:
            step.put(name, np.array([400 * number], "int16"), attributes=attributes if number == 0 else None)
        step.put("id", 2**60 + number)

    wishes = {"unpacked": Derived("10 * packed", store=False)}
    found, printed = kept_of(shared_pool, f"seen {keep_if}", keep_if, put, 2, derive=wishes)
    assert found == kept and cause in printed


def test_a_refined_level_keeps_its_step(shared_pool):
    def put(step, number):
        step.put("u", np.ones(4))
        step.put("u", np.array([1.0, [2, 99, np.nan][number]]), start=(2,), shape=(8,), level=1)

    assert kept_of(shared_pool, "refined", "max(u) > 50", put, 3)[0] == [1, 2]


def test_a_step_stays_if_a_derived_field_has_no_result_for_it(shared_pool):
    def put(step, number):
        step.put("u", np.ones(4))
        step.put("v", np.ones(4 + number))

    assert kept_of(shared_pool, "no-result", "max(u) > 50", put, 2, derive={"d": Derived("u + v")})[0] == [1]


def test_keep_last_counts_the_steps_that_are_kept(shared_pool):
    assert kept_of(shared_pool, "last", "step % 2 == 0", put_ramp, 8, keep_last=2)[0] == [4, 6]
    assert list(tidepool.results(shared_pool.store)["last"].summaries("u")["step"]) == list(range(8))


@pytest.mark.parametrize("keep_if, cause", [
    ("max(u) >", "keep_if: at its end"), ("max(uu) > 1", 'character 5, "uu.*no field "uu"'),
    ("u > 1", r"such as max\(u\)"), ("ke > 1", r"such as max\(ke\)"), ("max(u)", "not a condition"),
    ("maxx(u) > 1", "character 1.*statistics are min, max"), ("max(u, u) > 1", "minimum and maximum"),
    ("max(abs(u)) > 1", "derive one"), ("ddx(max(u)) > 1", "derivative"), ("max(u[1]) > 1", "component"),
    ("features(u) > 1", "features_above"), ("max(u) == nan", "compares with nan"), ("1 > 2", "no field"),
    ("~max(u) > 1", "~ applies only"), ("max(packed) > 1", "do not apply its scale_factor"),
    ("time > 1", "a field too"), ("", "empty"), (True, "must be a text"), ("1+" * 600, "limit is 1000")])
def test_a_bad_condition_is_refused_at_open(shared_pool, keep_if, cause):
    fields = {"u": Field((3, 4), "int8", 1), "time": Field((1,), "int8", 1),
              "packed": Field((4,), "int8", 1, attributes={"scale_factor": 2})}
    with tidepool.connect(shared_pool.file) as client, pytest.raises(tidepool.Invalid, match=cause):
        client.open("bad", fields=fields, derive={"ke": Derived("u**2")}, keep_if=keep_if)


def test_ranks_must_agree_on_the_condition(shared_pool):
    with tidepool.connect(shared_pool.file) as one, tidepool.connect(shared_pool.file) as other:
        one.open("agree", "0", writer=0, writers=2, keep_if="max(u) > 1")
        with pytest.raises(tidepool.Conflict, match="keep_if"):
            other.open("agree", "0", writer=1, writers=2)


def test_a_twin_shows_that_just_the_right_steps_stay_while_helpers_pause_and_die(make_pool):
    pool, shape, count = make_pool(5), (16, 32, 32), 24
    strengths = np.random.default_rng(1).uniform(0.5, 2, count).astype("float32")
    fields = {"u": Field(shape, "float32", 1, abs_error=1e-3, pictures=True, features_above=2)}
    wishes = {"ke": Derived("0.5 * u**2", store=False)}
    with tidepool.connect(pool.file) as client:
        sims = [client.open(name, "0", fields=fields, derive=wishes, keep_if=keep_if)
                for name, keep_if in [("twin", None), ("tg", "max(ke) > 15")]]
        first, second, *_ = pool.helper_pids().values()
        paths = RunPaths(pool.store, "tg", "0")
        for number in range(count):
            for sim in sims:
                sim.put(number, "u", 0, (0, 0, 0), noise(shape, seed=number) * strengths[number])
                sim.flush()
            if number in (7, 12):
                wait_until(lambda: list(paths.folder.glob("summaries/*")), timeout=120)
                os.kill(second, signal.SIGSTOP if number == 7 else signal.SIGCONT)
            if number == 17:
                kill_and_wait([first])
        for sim in sims:
            sim.finish(number)
    twin, energy = closed_windows(pool.store, "twin"), closed_windows(pool.store, "twin.derived")
    kept = [number for number in range(count) if energy[number].analysis["ke"]["max"] > 15]
    run = closed_windows(pool.store, "tg")
    assert 5 < len(kept) < count - 5
    wait_for_steps(run, kept)
    assert closed_windows(pool.store, "tg.derived").steps() == twin.steps() == list(range(count))
    for number in range(count):
        assert_equal(run.summary(number)["u"], twin[number].analysis["u"])
        assert run.summary(number).attachments("u") == dict(twin[number]["u"].attachments)
    for number in kept:
        assert_array_equal(run[number]["u"][...], twin[number]["u"][...])
