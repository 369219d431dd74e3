"""What stays of the steps that a real pool drops."""

import json
import shutil

import numpy as np
import pytest
import xarray
from numpy.testing import assert_array_equal, assert_equal

import tidepool
from support.bucket import serve_bucket
from support.build import BUILD, run_program, run_tidepool
from support.dashboard import running_dashboard
from support.layout import RunPaths
from support.processes import wait_until
from support.windows import closed_windows, wait_for_steps
from support.writing import noise

NUMBERS = [10, 20, 30, 41]


def cells(number):
    return noise((8, 9, 10), seed=number) + np.float32(number)


def write(pool, name, numbers=NUMBERS, run="0", keep_if="step == 20", token=None, store=None, **options):
    with tidepool.connect(token or pool.file) as client:
        sim = client.open(name, run, writer=0, writers=1, keep_if=keep_if,
                          attributes={"time_units": "hours since 2000-01-01"})
        for number in numbers:
            with sim.step(number, time=number / 2) as step:
                step.put("u", cells(number), pictures=True, features_above=number + 1, **options)
                step.put("u", np.full((2, 2, 2), -number, "float32"), shape=(16, 18, 20), start=(0, 0, 0),
                         level=1)
                step.put("dt", 0.25)
                step.put("note", "a text")
                step.append("ions", {"x": np.arange(float(number))})
        sim.finish(number)
    found = closed_windows(store or pool.store, name)
    wait_for_steps(found, [number for number in numbers if number == 20 or not keep_if])
    return found


def test_a_summary_has_what_the_step_had(make_pool):
    pool = make_pool(3, "--plugin-dir", BUILD / "plugins")
    twin = write(pool, "twin", keep_if=None, plugins=["profile"])
    run = write(pool, "tg", plugins=["profile"])
    for number in NUMBERS:
        summary, step = run.summary(number), twin[number]
        assert (summary.number, summary.time, summary.kept) == (number, number / 2, number == 20)
        assert_equal(dict(summary), dict(step.analysis))
        assert summary.attachments("u") == dict(step["u"].attachments) != {}
        assert summary.analysis("u", level=1)["max"] == -number
    series = run.summaries("u")
    assert list(series["step"]) == NUMBERS and list(series["kept"]) == [False, True, False, False]
    for name, values in twin.statistics("u").items():
        assert_array_equal(series[name], values)
    analyses = [twin[number].analysis["u"] for number in NUMBERS]
    assert list(series["features"]) == [each["features"]["count"] for each in analyses]
    assert series["plugins"] == {"profile": [each["plugins"]["profile"]["result"] for each in analyses]}
    for missing in lambda: run[41], lambda: run.summary(42), lambda: run.summaries("v"):
        with pytest.raises(KeyError):
            missing()


@pytest.mark.parametrize("of_run, of_field", [({"keep_last": 1}, {}),
                                              ({}, {"mean_over": 2, "drop_snapshots": True})])
def test_keep_last_and_drop_snapshots_leave_summaries(shared_pool, of_run, of_field):
    name = f"left-{len(of_run)}"
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open(name, writer=0, writers=1, **of_run)
        for number in range(4):
            with sim.step(number) as step:
                step.put("u", cells(number), **of_field)
                if number == 0:
                    step.put("mask", np.ones((3, 3)), static=True, pictures=True)
        sim.finish(number)
    run = tidepool.results(shared_pool.store)[name]
    wait_for_steps(run, [0, 3] if of_run else [0])
    assert list(run.summaries("u")["max"]) == [cells(number).max() for number in range(4)]
    assert run.summary(2)["mask"]["count"] == 9
    assert run.summary(2).attachments("mask") == dict(run[0]["mask"].attachments)


@pytest.mark.parametrize("kind", ["bucket", "shards"])
def test_other_kinds_of_store_have_them(make_pool, monkeypatch, tmp_path, kind):
    with serve_bucket(monkeypatch) as bucket:
        shards = "shards://" + "|".join(str(tmp_path / name) for name in "abc")
        location = bucket.location if kind == "bucket" else shards
        pool = make_pool(3, "--store", location)
        run = write(pool, "tg", store=location)
        assert list(run.summaries("u")["max"]) == [cells(number).max() for number in NUMBERS]
        assert run.summary(41).attachments("u")["slice-z.png"].startswith(b"\x89PNG")
        pool.kill()


def test_xarray_the_exports_show_and_the_dashboard_have_them(shared_pool, tmp_path):
    run, store = write(shared_pool, "shown"), shared_pool.store
    opened = xarray.open_dataset(f"{store}/shown", engine="tidepool", summaries=True)
    assert list(opened.step) == NUMBERS and list(opened["kept"]) == [0, 1, 0, 0]
    assert list(opened["u_max"]) == [cells(number).max() for number in NUMBERS]
    assert list(opened["ions/x_count"]) == NUMBERS and opened.time[0] == np.datetime64("2000-01-01T05")
    assert {"u_features", "dt_mean"} <= set(opened.data_vars) and "dt_features" not in opened
    for option, read in ("--netcdf", xarray.open_dataset), ("--zarr", xarray.open_zarr):
        run_tidepool("export", store, "shown", "--summaries", "--from", 20, option, tmp_path / option[2:])
        exported = read(tmp_path / option[2:])
        assert len(exported.data_vars) >= len(opened.data_vars)
        for name in "step", "time", "u_max", "u_features", "kept":
            assert_array_equal(exported[name], opened[name][1:])

    shown = run_tidepool("show", store, "shown", "--step", 41, "--attachments", tmp_path / "pictures").stdout
    assert "this is its summary" in shown and "dt: 0.25" in shown
    picture = run.summary(41).attachments("u")["slice-z.png"]
    assert (tmp_path / "pictures/u/slice-z.png").read_bytes() == picture
    with running_dashboard(shared_pool.file) as dashboard:
        query = {"name": "shown", "run": "0", "index": 3, "field": "u"}
        assert json.loads(dashboard.request("/api/run", query).body)["kept"] == [[0, 3]]
        step = json.loads(dashboard.request("/api/step", query).body)
        assert step["fields"]["u"]["analysis"]["max"] == cells(41).max()
        assert dashboard.request("/api/picture", query | {"file": "slice-z.png"}).body == picture


def test_a_timeline_has_the_summaries_of_the_run_that_gives_each_step(shared_pool):
    write(shared_pool, "again")
    write(shared_pool, "again", [30, 35], run="1")
    opened = xarray.open_dataset(f"{shared_pool.store}/again", engine="tidepool", summaries=True,
                                 timeline=True)
    assert list(opened.step) == [10, 20, 30, 35]
    timeline = tidepool.results(shared_pool.store).timeline("again")
    assert timeline.summary(10)["u"]["max"] == cells(10).max()
    with pytest.raises(KeyError):
        timeline.summary(41)


def test_xarray_and_the_exports_tell_of_a_restart_and_of_changed_units(shared_pool, tmp_path):
    write(shared_pool, "moved", [10], units="m")
    write(shared_pool, "moved", [30], run="1", units="cm")
    for options, flags, words in [({}, [], "moved/1 is a restart"),
                                  ({"timeline": True}, ["--timeline"], "'u' changes its units at step 30")]:
        with pytest.warns(Warning, match=words):
            xarray.open_dataset(f"{shared_pool.store}/moved", engine="tidepool", summaries=True, **options)
        export = "export", shared_pool.store, "moved", "--summaries", *flags
        assert words in run_tidepool(*export, "--zarr", tmp_path / f"all{len(flags)}").stderr
        assert run_tidepool(*export, "--from", 30, "--zarr", tmp_path / f"late{len(flags)}").stderr == ""


@pytest.mark.parametrize("language", ["cpp", "fortran"])
def test_compiled_programs_read_summaries(shared_pool, language):
    run = write(shared_pool, language)
    printed = run_program(BUILD / f"bin/summaries_in_{language}", shared_pool.store, language).stdout
    time, median, series = printed.split(maxsplit=2)
    assert (float(time), float(median)) == (20.5, run.summary(41)["u"]["quantiles"][0.5])
    assert json.loads(series)["kept"] == [False, True, False, False]
    assert json.loads(series)["max"] == [cells(number).max() for number in NUMBERS]


def test_usage_counts_them_and_rm_frees_them(pool):
    def stored():
        return json.loads(pool.run("usage", "--json").stdout)["users"]["ann"]["stored_bytes"]

    def in_summaries():
        return sum(file.stat().st_size for file in RunPaths(pool.store, "tg", "0").folder.glob("summaries/*"))

    run = write(pool.up(), "tg", [10, 30, 41], token=pool.run("token", "ann").stdout.strip())
    pool.down()
    before, all_of_them = stored(), in_summaries()
    pool.run("rm", "tg", "--before", 31)
    assert list(run.summaries("u")["step"]) == [41] and run.summary(41).attachments("u")
    assert in_summaries() < all_of_them / 2 and before - stored() >= all_of_them - in_summaries()
    with pytest.raises(KeyError, match="deleted"):
        run.summary(30)
    pool.run("rm", "tg", "--all")
    assert in_summaries() == 0


def test_expiry_by_age_takes_them(shared_pool):
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open("aged", writer=0, writers=1, keep_if="max(u) > 50")
        with sim.step(0) as step:
            step.put("u", np.ones(3))
        sim.flush()
        run = tidepool.results(shared_pool.store).wait("aged", any_job=True)
        wait_until(lambda: list(run.summaries("u")["kept"]) == [False], timeout=120)
        shared_pool.run("expire", "aged", "--after", "1s")
        wait_until(lambda: len(run.summaries("u")["step"]) == 0, timeout=120)


def test_restore_copies_them_and_fsck_checks_them(pool, tmp_path):
    run = write(pool.up(), "tg")
    pool.down()
    shutil.copytree(pool.store / "tg/0", tmp_path / "backup")
    pool.run("restore", "copy", "--from", tmp_path / "backup")
    assert_equal(tidepool.results(pool.store)["copy"].summaries("u"), run.summaries("u"))
    run_tidepool("fsck", pool.store)
    for folder in pool.store / "tg", tmp_path / "backup":
        max(folder.glob("**/summaries/*"), key=lambda file: file.stat().st_size).unlink()
    for command in ("fsck", pool.store), ("restore", pool.file, "other", "--from", tmp_path / "backup"):
        done = run_tidepool(*command, check=False)
        assert done.returncode != 0 and "lost the summaries" in done.stdout + done.stderr
    with pytest.raises(tidepool.Corrupt):
        run.summaries("u")
