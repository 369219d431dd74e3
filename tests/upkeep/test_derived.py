"""Derived fields, through a real pool."""

import json
import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray
from numpy.testing import assert_allclose, assert_array_equal
from scipy import ndimage

import tidepool
from support.build import BUILD, run_program, run_tidepool
from support.dashboard import running_dashboard
from support.derived import check_derived, reference
from support.exports import read_series, values_of
from support.layout import RunPaths, await_run
from support.processes import kill_and_wait, wait_until
from support.windows import closed_windows, wait_for_steps
from support.writing import noise
from tidepool import Derived, Field


def derive(pool, name, wishes, put, steps=(0,), **options):
    with tidepool.connect(pool.file) as client:
        sim = client.open(name, "0", writer=0, writers=1, derive=wishes, **options)
        for number in steps:
            with sim.step(number, time=number / 2) as step:
                put(step, number)
        sim.finish(number)
    return closed_windows(pool.store, f"{name}.derived")


def flow(number, shape=(12, 14, 16)):
    return {name: noise(shape, seed=3 * number + at) for at, name in enumerate("uvw")}


def put_flow(step, number, **options):
    for name, values in flow(number).items():
        step.put(name, values, **options)


def test_results_and_analyses_are_read_like_any_simulations(shared_pool, tmp_path):
    wishes = {"Q": Derived("qcriterion(u, v, w)", abs_error=1e-3, features_above=0.5, pictures=True,
                           units="s-2", attributes={"long_name": "Q criterion"}),
              "ke": Derived("0.5 * (u**2 + v**2 + w**2)", store=False),
              "fast": Derived("abs(u)", store=False, features_above=1, pictures=True)}
    run = derive(shared_pool, "tg", wishes, put_flow, (3, 41))
    assert run.steps() == [3, 41] and run[41].time == 20.5
    step, sent = run[41], flow(41)
    check_derived(step["Q"], reference("qcriterion(u, v, w)", sent))
    assert step["Q"].dtype == "float64" and step["Q"].info.error == 1e-3
    assert step.analysis["Q"]["features"]["count"] == ndimage.label(step["Q"][...] > 0.5)[1]
    assert step.analysis["fast"]["features"]["count"] == ndimage.label(abs(sent["u"]) > 1)[1]
    assert step.analysis["fast"]["pictures"]["status"] == "ok"
    assert_allclose(step.analysis["ke"]["mean"], reference(wishes["ke"].expression, sent).mean(), 1e-6)
    with pytest.raises(KeyError, match="only the analyses"):
        step["ke"][...]
    files = RunPaths(shared_pool.store, "tg.derived", "0").step_files()
    assert sum(".pack" in file.name for file in files) == 2, "values that were only analysed are left"

    opened = xarray.open_dataset(f"{shared_pool.store}/tg.derived", engine="tidepool")
    assert list(opened.data_vars) == ["Q"] and opened["Q"].long_name == "Q criterion"
    assert_array_equal(opened["Q"].sel(step=41), step["Q"][...])
    run_tidepool("export", shared_pool.store, "tg.derived", "--netcdf", tmp_path / "tg.nc")
    assert_array_equal(xarray.open_dataset(tmp_path / "tg.nc")["Q"], opened["Q"])
    run_tidepool("export", shared_pool.store, "tg.derived", "--zarr", tmp_path / "tg.zarr")
    assert_array_equal(xarray.open_zarr(tmp_path / "tg.zarr")["Q"], opened["Q"])
    run_tidepool("export", shared_pool.store, "tg.derived", "--vtk", tmp_path / "vtk")
    last = read_series(next(tmp_path.glob("vtk/*.pvd")))[20.5]
    assert_array_equal(values_of(last, "Q").ravel(), step["Q"][...].ravel())
    assert "ke" in run_tidepool("show", shared_pool.store, "tg.derived", "--step", 41).stdout
    with running_dashboard(shared_pool.file) as dashboard:
        shown = dashboard.request("/api/step", {"name": "tg.derived", "run": "0", "index": 1, "field": "ke"})
        assert set(json.loads(shown.body)["fields"]) == set(wishes)


def test_values_that_were_only_analysed_are_left_on_no_shard(make_pool, tmp_path):
    location = "shards://" + "|".join(str(tmp_path / name) for name in "abcd")
    with tidepool.connect(make_pool(3, "--store", location).file) as client:
        wishes = {"fast": Derived("abs(u)", store=False, pictures=True)}
        sim = client.open("tg", writer=0, writers=1, derive=wishes)
        for number in range(8):
            with sim.step(number) as step:
                put_flow(step, number)
        sim.finish(number)
    run = closed_windows(location, "tg.derived")
    assert [run[number].analysis["fast"]["pictures"]["status"] for number in run.steps()] == ["ok"] * 8
    assert list(tmp_path.glob("*/tg.derived/**/*.index"))
    assert not list(tmp_path.glob("*/tg.derived/**/*.pack"))


def test_a_derived_field_has_windows_and_lets_the_raw_data_go(shared_pool):
    wishes = {"ke": Derived("u**2 + v**2 + w**2", mean_over=2, drop_snapshots=True)}
    run = derive(shared_pool, "mean", wishes, lambda *at: put_flow(*at, drop_snapshots=True), range(5))
    windows = closed_windows(shared_pool.store, "mean.derived.over2")
    assert windows.steps() == [0, 2, 4]
    exact = [reference(wishes["ke"].expression, flow(number)) for number in (2, 3)]
    check_derived(windows[2]["ke_mean"], np.mean(exact, axis=0))
    wait_for_steps(run, [])
    wait_for_steps(tidepool.results(shared_pool.store)["mean"], [])


def test_a_step_that_does_not_fit_says_why_and_keeps_its_raw_data(shared_pool):
    def put(step, number):
        step.put("u", np.ones(4), drop_snapshots=True)
        if number != 2:
            step.put("v", np.ones(5 if number == 1 else 4), drop_snapshots=True)

    run = derive(shared_pool, "unfit", {"sum": Derived("u + v"), "typo": Derived("vv")}, put, range(4))
    assert run.steps() == [0, 1, 3]
    assert set(run[0]) == {"sum", "typo_problem"} and 'no field "vv"' in run[0]["typo_problem"][...]
    assert set(run[1]) == {"sum_problem"} and "does not fit" in run[1]["sum_problem"][...]
    wait_for_steps(tidepool.results(shared_pool.store)["unfit"], [1, 2])


def test_a_misspelt_name_keeps_the_raw_data(shared_pool):
    def put(step, number):
        step.put("dt", 0.5, drop_snapshots=True)
        if number % 2 == 0:
            step.put("u", np.ones(4), drop_snapshots=True)

    derive(shared_pool, "misspelt", {"square": Derived("U**2")}, put, range(4))
    wait_for_steps(tidepool.results(shared_pool.store)["misspelt"], [0, 2])


def test_components_named_axes_holes_and_scalars(shared_pool):
    velocity, heights = noise((6, 7, 8, 3)), np.array([0, 1, 3, 4, 8, 9, 11, 15.0])
    masked = noise((6, 7, 8), seed=1)
    masked[2, 3, 4] = -999
    grid = {"axes": ["x", "y", "z"], "spacing": (1, 2, 1)}

    def put(step, number):
        if number == 0:
            step.put("z", heights, static=True, axes=["z"])
            step.put("x", np.arange(6.0) / 2, static=True, axes=["x"])
        step.put("fields/vel", velocity, components=3, **grid)
        step.put("t", masked[:5], start=(0, 0, 0), shape=masked.shape, holes=True, fill_value=-999, **grid)
        step.put("dt", 0.25)

    wishes = {"div": Derived("divergence(`fields/vel`[0], `fields/vel`[1], `fields/vel`[2])"),
              "dtdy": Derived("x * ddy(t) / dt"), "rate": Derived("1 / dt")}
    step = derive(shared_pool, "named", wishes, put, (0, 1))[1]
    parts = [np.gradient(velocity[..., at].astype(float), points, axis=at)
             for at, points in enumerate([0.5, 2, heights])]
    check_derived(step["div"], sum(parts))
    known = np.where(masked == -999, np.nan, masked.astype(float))
    known[5] = np.nan
    check_derived(step["dtdy"], np.arange(6.0)[:, None, None] / 2 * np.gradient(known, 2, axis=1) * 4)
    assert step["rate"][...] == 4
    assert_array_equal(step["z"][...], heights)


def test_the_last_node_of_a_periodic_axis_is_its_first(shared_pool):
    def put(step, number):
        step.put("u", np.array([1.0, 2, 4, 8, 1]), nodal=True, periodic=True)

    step = derive(shared_pool, "nodes", {"slope": Derived("ddx(u)")}, put)[0]
    assert_array_equal(step["slope"][...], [-3, 1.5, 3, -1.5, -3])


@pytest.mark.parametrize("density", [1e-24, 1e-3, 1e3, 1e20])
def test_a_derived_value_beyond_float32_keeps_the_stated_bound(shared_pool, density):
    sent = (noise((100,)) + 10) * np.float32(density)
    exact = sent.astype(float)**2
    wishes = {"pointwise": Derived("rho**2", pointwise_error=1e-3), "lossless": Derived("rho**2"),
              "fine": Derived("rho**2", pointwise_error=1e-11), "unstored": Derived("rho**2", store=False),
              "absolute": Derived("rho**2", abs_error=1e-9), "relative": Derived("rho**2", rel_error=1e-10)}
    step = derive(shared_pool, f"gas{density}", wishes, lambda step, number: step.put("rho", sent))[0]
    for name, allowed in [("pointwise", 1e-3 * exact), ("fine", 1e-11 * exact), ("lossless", 0),
                          ("absolute", 1e-9), ("relative", 1e-10 * np.ptp(exact))]:
        assert (abs(step[name][...] - exact) <= allowed).all(), name
        check_derived(step[name], exact, slack=0)
    assert (step["absolute"].info.error, step["fine"].info.error) == (1e-9, 1e-11)
    assert {analysis["max"] for analysis in step.analysis.values()} == {exact.max()}


def test_a_range_beyond_float64_keeps_a_relative_bound(shared_pool):
    sent = np.linspace(-1.5, 1.5, 100)
    step = derive(shared_pool, "vast", {"d": Derived("1e308 * u", rel_error=1e-3)},
                  lambda step, number: step.put("u", sent))[0]
    assert step["d"].info.error <= 3e305
    check_derived(step["d"], 1e308 * sent, slack=0)


def test_a_declared_field_that_is_not_due_is_left_out(shared_pool):
    fields = {"u": Field((3,), "int32", 1), "v": Field((3,), "int32", 1, every=2)}
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open("due", "0", 10, 5, fields=fields, derive={"sum": Derived("u + v")}, keep_last=1)
        for number in (10, 15, 20):
            for name in "uv" if number != 15 else "u":
                sim.put(number, name, 0, (0,), np.full(3, number, "int32"))
        with pytest.raises(tidepool.Conflict, match="u - v"), tidepool.connect(shared_pool.file) as other:
            other.open("due", "0", 10, 5, fields=fields, derive={"sum": Derived("u - v")}, keep_last=1)
        sim.finish(20)
    wait_for_steps(tidepool.results(shared_pool.store)["due"], [20])
    run = closed_windows(shared_pool.store, "due.derived")
    assert [list(run[number]["sum"][...]) for number in run.steps()] == [[20] * 3, [40] * 3]


@pytest.mark.parametrize("has_static", [False, True])
@pytest.mark.parametrize("series, result, due", [("derived", "twice", [1, 7, 13, 19]),
                                                 ("over2", "u_max", [0, 6, 12, 18])])
def test_a_follower_passes_over_what_is_left_out(shared_pool, series, result, due, has_static):
    def follow():
        run = tidepool.results(shared_pool.store).wait(f"{name}.{series}", timeout=120, any_job=True)
        steps = run.follow(timeout=120)
        return {step.number: step[result][0] for step in steps if "twice_problem" not in step}

    name = f"sparse-{series}-{has_static}"
    with ThreadPoolExecutor() as threads, tidepool.connect(shared_pool.file) as client:
        live = threads.submit(follow)
        sim = client.open(name, writer=0, writers=1, derive={"twice": Derived("2 * u")})
        for number in range(24):
            with sim.step(number) as step:
                step.put("dt", 0.5)
                if has_static and number == 0:
                    step.put("mask", np.ones(3), static=True)
                if number % 6 == 1:
                    step.put("u", np.ones(3), max_over=2)
        sim.finish(number)
    assert live.result() == follow() == dict.fromkeys(due, 2 if series == "derived" else 1)


def test_a_smaller_field_is_differentiated_on_the_grid_of_the_largest(shared_pool):
    def put(step, number):
        step.put("pi", np.full((2, 3), 3.0), spacing=(1, 10))
        step.put("same", np.arange(3.0), spacing=[10])
        step.put("plain", np.arange(3.0))

    step = derive(shared_pool, "rows", {"d": Derived("`pi` * (ddx(same) + ddx(plain))")}, put)[0]
    assert_allclose(step["d"][...], 0.6)


@pytest.mark.parametrize("wishes, cause", [
    ({"d": Derived("u + * 2")}, "derived field 'd': at character 5"), ({"d": Derived("uu")}, 'no field "uu"'),
    ({"d": Derived("ddz(u)")}, "no axis z"), ({"d": Derived("u + line")}, "does not fit"),
    ({"d": Derived("ddx(u * coarse)")}, "differ in their spacing along x"),
    ({"d": Derived("u * ddx(row)")}, "'row' is differentiated on the grid of 'u'"),
    ({"d": Derived("u * pi")}, "pi is a field too"),
    ({"d": Derived("pair")}, r"pair\[0\] to pair\[1\]"), ({"d": Derived("wave")}, "complex"),
    ({"d": Derived("u", store=False, mean_over=2)}, "drop_snapshots"), ({"d": "u"}, "tidepool.Derived"),
    ({"d": Derived("u", abs_error=1, rel_error=0.1)}, "exactly one"),
    ({"d": Derived("u", drop_snapshots=True)}, "no field has a window"),
    ({f"d{at}": Derived("u") for at in range(33)}, "limit is 32")])
def test_a_bad_one_is_refused_at_open(shared_pool, wishes, cause):
    fields = {"u": Field((3, 4), "int8", 1), "line": Field((3,), "int8", 1),
              "coarse": Field((3, 4), "int8", 1, spacing=(1, 2)),
              "row": Field((4,), "int8", 1, spacing=(10,)), "pi": Field((3, 4), "int8", 1),
              "pair": Field((3, 4), "int8", 1, components=2),
              "wave": Field((4,), "complex64", 1, lossless=True)}
    with tidepool.connect(shared_pool.file) as client, pytest.raises(tidepool.Invalid, match=cause):
        client.open("bad", fields=fields, derive=wishes)


def test_a_run_of_whole_steps_is_checked_as_far_as_it_can_be(shared_pool):
    with tidepool.connect(shared_pool.file) as client:
        for name, wishes, cause in [("bad", {"d": Derived("sine(u)")}, "no such function"),
                                    ("bad", {"d": Derived("e"), "e": Derived("u")}, "derived too"),
                                    ("bad.derived", {}, "kept for the pool")]:
            with pytest.raises(tidepool.Invalid, match=cause):
                client.open(name, writer=0, writers=1, derive=wishes)


@pytest.mark.parametrize("language", ["c", "cpp", "fortran"])
def test_every_language_declares_them(shared_pool, language):
    run_program(BUILD / f"bin/derived_in_{language}", shared_pool.file)
    step = closed_windows(shared_pool.store, f"{language}.derived")[0]
    assert_allclose(step["slope"][...], [[1, 1.5, 2], [4, 4.5, 5]], atol=1e-3)
    assert step["slope"].info.error == pytest.approx(1e-3) and step.analysis["square"]["max"] == 256
    with pytest.raises(KeyError, match="only the analyses"):
        step["square"][...]
    source = tidepool.results(shared_pool.store)[language]
    wait_for_steps(source, [])
    assert source.summary(0)["u"]["max"] == 16


def test_a_restored_run_has_its_derived_steps_and_their_windows_as_they_were(pool, tmp_path):
    def write(numbers, offset, finish=False):
        with tidepool.connect(pool.up().file) as client:
            wishes = {"twice": Derived("2 * u", mean_over=2)}
            sim = client.open("sea", "a", writer=0, writers=1, derive=wishes)
            for number in numbers:
                with sim.step(number) as step:
                    step.put("u", np.full(3, float(number + offset)))
            if finish:
                return sim.finish(number)
        tidepool.results(pool.store)["sea"].wait(number, timeout=60)
        pool.down()
        run_tidepool("upkeep", pool.store, "sea")

    def firsts(run, field):
        return [run[number][field][0] for number in run.steps()]

    write(range(3), 0)
    shutil.copytree(pool.store / "sea/a", tmp_path / "backup")
    write(range(3, 6), 0)
    assert firsts(tidepool.results(pool.store)["sea.derived.over2"], "twice_mean") == [1, 5, 9]
    pool.run("restore", "sea", "--from", tmp_path / "backup")
    write(range(3, 6), 100, finish=True)
    assert firsts(closed_windows(pool.store, "sea.derived"), "twice") == [0, 2, 4, 206, 208, 210]
    assert firsts(closed_windows(pool.store, "sea.derived.over2"), "twice_mean") == [1, 105, 209]


def test_helpers_die_pause_and_leave_while_steps_are_derived(make_pool):
    pool, shape = make_pool(5), (40, 512, 512)  # Several sweeps.
    base = noise(shape)
    wishes = {"slope": Derived("ddz(u) + ddx(u)", abs_error=1e-2, features_above=4),
              "twice": Derived("2 * u", store=False)}

    def send(numbers):
        for number in numbers:
            with sim.step(number) as step:
                step.put("u", base * np.float32(number + 1), periodic=True, drop_snapshots=True)
        sim.flush()

    def amid(number):
        run = await_run(pool.store, "jet.derived", "0", timeout=120)
        wait_until(run.step(number).exists, timeout=120)

    with tidepool.connect(pool.file) as client:
        sim = client.open("jet", "0", writer=0, writers=1, derive=wishes)
        first, second, *_ = pool.helper_pids().values()
        send([0, 1])
        amid(1)
        kill_and_wait([second])
        send([2])
        amid(2)
        os.kill(first, signal.SIGSTOP)
        send([3])
        amid(3)
        os.kill(first, signal.SIGCONT)
        pool.scale(3)
        sim.finish(3)
    run = closed_windows(pool.store, "jet.derived")
    assert run.steps() == [0, 1, 2, 3]
    for number in run.steps():
        sent = base * np.float32(number + 1)
        expected = reference("ddz(u) + ddx(u)", {"u": sent}, periodic=[True] * 3)
        check_derived(run[number]["slope"], expected)
        analysis = run[number].analysis
        assert analysis["slope"]["features"]["status"] == "ok"
        assert (analysis["twice"]["count"], analysis["twice"]["max"]) == (sent.size, 2 * sent.max())
    wait_for_steps(tidepool.results(pool.store)["jet"], [])
