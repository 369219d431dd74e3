"""Statistics over windows of steps, through a real pool."""

import shutil

import numpy as np
import pytest
import xarray
from numpy.testing import assert_array_equal

import tidepool
from support.build import BUILD, run_program
from support.exports import read_series, values_of
from support.layout import RunPaths, await_run
from support.processes import wait_until
from support.windows import all_over, check_window, closed_windows, steps_with_files, wait_for_steps
from support.writing import noise, published, uneven_blocks
from tidepool import Field


def write(pool, name, steps, put, finish=True, **options):
    with tidepool.connect(pool.file) as client:
        sim = client.open(name, "0", writer=0, writers=1, **options)
        for number in steps:
            with sim.step(number, time=number / 2) as step:
                put(step, number)
        if finish:
            sim.finish(number)
    if not finish:
        published(pool, name, number)
    return tidepool.results(pool.store)[name]


def put_number(step, number, **options):
    step.put("u", np.full(3, float(number)), **{"mean_over": 4, **options})


@pytest.mark.parametrize("dtype", ["float32", "float64"])
def test_every_statistic_keeps_its_bound_under_every_kind_of_bound(shared_pool, dtype):
    shape, random = (20, 30, 40), np.random.default_rng(1)
    plain = noise((11, *shape), dtype)
    sent = {"abs": plain, "rel": plain + 100, "exact": plain + 1e4, "signed": plain,
            "wide": np.exp(5 * plain)}
    bounds = {"abs": {"abs_error": 1e-2}, "rel": {"rel_error": 1e-3}, "exact": {"lossless": True},
              "signed": {"pointwise_error": 1e-2}, "wide": {"pointwise_error": 1e-2}}
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open(dtype, first_step=100, step_stride=10, fields={
            name: Field(shape, dtype, 27, **bound, **all_over(4)) for name, bound in bounds.items()})
        for index in range(11):
            for name, values in sent.items():
                for block in uneven_blocks(values[index], random):
                    sim.put(100 + 10 * index, name, *block)
        sim.finish(200)
    windows = closed_windows(shared_pool.store, f"{dtype}.over4")
    assert (windows.steps(), windows.state()) == ([100, 140, 180], "finished")
    for first in 0, 4, 8:
        for name, values in sent.items():
            check_window(windows[100 + 10 * first], name, values[first:first + 4])
    last = windows[180]
    assert last["last_step"][...] == 200 and "time_bounds" not in last
    assert last["abs_mean"].info.error < 0.0126 > last["wide_mean"].info.error
    assert last["abs_variance"].info.error < 0.1 and last["exact_max"].info.bound == "lossless"
    assert len(tidepool.results(shared_pool.store)[dtype].steps()) == 11


def test_values_without_data_are_passed_over_in_every_kind_of_field(shared_pool):
    random = np.random.default_rng(2)
    whole = random.integers(-3, 4, (5, 2, 3, 4, 5, 6, 2))
    holed = np.where(random.random(whole.shape) < 0.6, np.nan, whole)
    large = 2**62 + whole[:, 0, 0, 0, 0, :, 0]

    def put(step, n):
        step.put("nan", np.nan_to_num(holed[n], nan=np.inf) if n % 2 else holed[n], components=2,
                 **all_over(5))
        step.put("zero", np.float32(whole[n]), components=2, fill_value=0, abs_error=0.1, **all_over(5))
        step.put("int", np.int8(np.nan_to_num(holed[n], nan=99)), components=2, fill_value=99, **all_over(5))
        step.put("marked", np.nan_to_num(holed[n, 0], nan=1e20), attributes={"missing_value": 1e20},
                 **all_over(5))
        step.put("wet", whole[n, 0] > 0, mean_over=5)
        step.put("large", large[n], max_over=5)
        step.put("psi", whole[n, 0] * (1 + 2j), mean_over=5)
        step.put("phi", np.array([1, 4j, complex(np.nan, 9), 0] if n else [6 + 5j] * 4), fill_value=0,
                 abs_error=1e-3, mean_over=5)
        step.put("lit", np.ones(2, bool), (n,), (7,), holes=True, mean_over=5)
        step.put("dt", float(n), **all_over(5))
        step.put("mesh", np.ones(4), max_over=5)
        step.put("mesh", np.full(2, float(n)), (n * 10**12,), (10**13,), level=1, max_over=5)

    write(shared_pool, "kinds", range(5), put)
    window = closed_windows(shared_pool.store, "kinds.over5")[0]
    for name, sent in {"nan": holed, "zero": np.where(whole == 0, np.nan, whole), "int": holed,
                       "marked": holed[:, 0], "dt": range(5)}.items():
        check_window(window, name, sent)
    check_window(window, "wet", whole[:, 0] > 0, ["mean"])
    assert window["marked_mean"].info.error < 1e-12
    assert_array_equal(window["large_max"][...], large.max(axis=0))
    assert np.allclose(window["psi_mean"][...], whole[:, 0].mean(axis=0) * (1 + 2j), rtol=0, atol=1e-14)
    phi = window["phi_mean"]
    assert abs(phi[...] - [2 + 1j, 1.2 + 4.2j, 6 + 5j, 6 + 5j]).max() <= phi.info.error < 1.26e-3
    assert_array_equal(window["lit_mean"], [1] * 6 + [np.nan])
    assert_array_equal(window["mesh_max"].level(1)[3 * 10**12:3 * 10**12 + 3], [3, 3, np.nan])


@pytest.mark.parametrize("mark", [2**63 - 1, 2 - 2**63])  # The second is netCDF's default.
def test_a_missing_value_that_no_double_holds_is_passed_over(shared_pool, mark):
    name, cells = f"wide{mark}", np.array([[mark, mark], [4, mark], [6, mark]], "int64")
    write(shared_pool, name, range(3),
          lambda step, n: step.put("id", cells[n], attributes={"missing_value": mark}, **all_over(3)))
    window = closed_windows(shared_pool.store, f"{name}.over3")[0]
    assert_array_equal(window["id_mean"][...], [5, np.nan])
    assert [window[f"id_{extreme}"][...].tolist() for extreme in ("min", "max")] == [[4, mark], [6, mark]]


def test_exports_have_coordinates_cell_methods_and_time_bounds(shared_pool, tmp_path):
    sent, heights = noise((6, 3, 4, 5)), np.array([1.0, 2, 4])

    def put(step, n):
        if n == 0:
            step.put("z", heights, static=True, units="m")
        step.put("t", sent[n], abs_error=1e-3, units="K", attributes={"long_name": "Heat"}, **all_over(3))

    write(shared_pool, "cf", range(6), put, attributes={"time_units": "days since 2000-01-01"})
    means = closed_windows(shared_pool.store, "cf.over3")[3]["t_mean"][...]
    shared_pool.run("export", "cf.over3", "--netcdf", tmp_path / "cf.nc", "--field", "t_mean")
    shared_pool.run("export", "cf.over3", "--zarr", tmp_path / "cf.zarr")
    shared_pool.run("export", "cf.over3", "--vtk", tmp_path / "vtk")
    for dataset in (xarray.open_dataset(shared_pool.store / "cf.over3", engine="tidepool"),
                    xarray.open_zarr(tmp_path / "cf.zarr"), xarray.open_dataset(tmp_path / "cf.nc")):
        assert_array_equal(dataset["t_mean"][1], means)
        assert_array_equal(dataset["t_mean"]["z"], heights)
        assert dataset["t_mean"].attrs == {"cell_methods": "time: mean", "long_name": "Heat", "units": "K",
                                           "tidepool_abs_error": pytest.approx(1.25e-3, rel=1e-3)}
        assert_array_equal(dataset["time"], np.array(["2000-01-01T12", "2000-01-03"], "M8[ns]"))
        assert_array_equal(dataset["time_bounds"][1], np.array(["2000-01-02T12", "2000-01-03T12"], "M8[ns]"))
    assert "Bounds = true" in run_program("cdo", "sinfo", tmp_path / "cf.nc").stdout
    assert_array_equal(values_of(read_series(tmp_path / "vtk/cf.over3.pvd")[2], "t_mean"), means)
    assert "cf.over3" in shared_pool.run("ls").stdout
    assert "t_min" in shared_pool.run("show", "cf.over3").stdout


def test_fields_come_go_and_change_and_only_counted_snapshots_are_dropped(shared_pool):
    def put(step, n):
        step.put("dt", 0.1, drop_snapshots=n != 6)
        if n in (5, 6, 7, 12, 14):
            put_number(step, n, drop_snapshots=True)
        if n >= 16:
            step.put("u", np.zeros(3), origin=(n,), mean_over=4, drop_snapshots=True)

    snapshots = write(shared_pool, "fickle", range(18), put)
    windows = closed_windows(shared_pool.store, "fickle.over4")
    assert windows.steps() == [4, 12, 16]
    assert [windows[n]["u_steps"][...] for n in windows.steps()] == [3, 2, 0]
    assert [windows[n]["u_mean"][0] for n in (4, 12)] == pytest.approx([6, 13])
    assert "u_mean" not in windows[16]
    wait_for_steps(snapshots, [6, 16, 17])
    shared_pool.run("upkeep", "fickle")
    assert snapshots.steps() == [6, 16, 17]


def test_snapshots_wait_for_their_longest_window_and_other_fields_keep_theirs(shared_pool):
    fields = {"u": Field((3,), "int32", 1, mean_over=2, max_over=6, drop_snapshots=True),
              "mask": Field((3,), "int32", 1, static=True), "restart": Field((3,), "int32", 1, every=4)}
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open("thinned", "0", fields=fields)
        for n in range(11):
            for name in ["u"] + ["restart"] * (n % 4 == 0) + ["mask"] * (n == 0):
                sim.put(n, name, 0, (0,), np.full(3, n, "int32"))
        store = tidepool.results(shared_pool.store)
        store.wait("thinned.over2", timeout=60).wait(8, timeout=60)
        wait_for_steps(store["thinned"], [0, 4, 6, 7, 8, 9, 10])
    shared_pool.run("close", "thinned")
    wait_for_steps(store["thinned"], [0, 4, 8])
    windows = closed_windows(shared_pool.store, "thinned.over6")
    assert [windows[n]["u_max"][0] for n in windows.steps()] == [5, 10] and windows.state() == "closed"
    wait_until(lambda: steps_with_files(shared_pool, "thinned") == [0, 4, 8])


def test_a_window_has_the_steps_that_rm_has_left(shared_pool):
    write(shared_pool, "cut", range(3), put_number, finish=False)
    shared_pool.run("rm", "cut", "--before", 2)
    write(shared_pool, "cut", range(3, 5), put_number)
    window = closed_windows(shared_pool.store, "cut.over4")[0]
    assert (window["u_mean"][0], window["first_step"][...], window["last_step"][...]) == (2.5, 2, 3)
    shared_pool.run("rm", "cut.over4", "--all")
    shared_pool.run("upkeep", "cut")
    assert "cut.over4" not in tidepool.results(shared_pool.store)


def test_a_damaged_step_holds_its_window_and_snapshots_until_it_is_mended(shared_pool):
    def put(step, n):
        put_number(step, n, drop_snapshots=True)

    snapshots = write(shared_pool, "hurt", range(3), put, finish=False)
    packs = {pack: pack.read_bytes() for pack in RunPaths(shared_pool.store, "hurt").step(1).glob("*.pack")}
    for pack, contents in packs.items():
        pack.write_bytes(bytes(len(contents)))
    write(shared_pool, "hurt", [3], put, finish=False)
    assert ".pack" in shared_pool.refusal("upkeep", "hurt") and snapshots.steps() == [0, 1, 2, 3]
    for pack, contents in packs.items():
        pack.write_bytes(contents)
    wait_for_steps(snapshots, [])
    assert published(shared_pool, "hurt.over4", 0)["u_mean"][0] == 1.5


def test_closing_the_windows_ends_them_and_keeps_later_snapshots(shared_pool):
    def put(step, n):
        put_number(step, n, drop_snapshots=True)

    wait_for_steps(write(shared_pool, "ended", range(5), put, finish=False), [4])
    shared_pool.run("close", "ended.over4")
    snapshots = write(shared_pool, "ended", range(5, 9), put, finish=False)
    shared_pool.run("upkeep", "ended")
    assert snapshots.steps() == [4, 5, 6, 7, 8]
    assert closed_windows(shared_pool.store, "ended.over4").steps() == [0]


@pytest.mark.parametrize("how", ["away", "closed"])
def test_no_step_expires_while_its_windows_are_away_or_closed(pool, tmp_path, how):
    snapshots = write(pool, "sea", range(5), put_number, finish=False, keep_last=1)
    wait_for_steps(snapshots, [4])
    if how == "away":
        (pool.store / "sea.over4").rename(tmp_path / "away")
    else:
        pool.run("close", "sea.over4")
    write(pool, "sea", range(5, 9), put_number, keep_last=1)
    wait_until(lambda: "expiry of sea/0 must wait" in pool.run("status").stdout)
    assert "sea.over4" in pool.refusal("upkeep", "sea") and snapshots.steps() == [4, 5, 6, 7, 8]
    if how == "away":
        (tmp_path / "away").rename(pool.store / "sea.over4")
        wait_for_steps(snapshots, [8])
        assert closed_windows(pool.store, "sea.over4")[4]["u_mean"][0] == 5.5


def test_archived_windows_are_not_published_again(shared_pool, tmp_path):
    def put(step, n):
        put_number(step, n, drop_snapshots=n % 4 > 0)

    run = write(shared_pool, "shelved", range(8), put)
    wait_for_steps(run, [0, 4])
    closed_windows(shared_pool.store, "shelved.over4")
    shared_pool.run("upkeep", "shelved")
    (shared_pool.store / "shelved.over4").rename(tmp_path / "archive")
    shared_pool.run("expire", "shelved", "--keep-last", 1)
    wait_for_steps(run, [4])
    assert not (shared_pool.store / "shelved.over4").exists()


@pytest.mark.parametrize("name", ["sea", "s" * 80])
def test_windows_are_idle_when_their_run_is(pool, name):
    write(pool, name, range(4), put_number, finish=False)
    store = tidepool.results(pool.store)
    windows = store[wait_until(lambda: set(store) - {name}).pop()]
    windows.wait(0, timeout=60)
    assert windows.state() == "open"
    pool.down()
    assert [step.number for step in windows.follow(timeout=20, until_idle=True)] == [0]
    shutil.rmtree(RunPaths(pool.store, windows.name, "0").manifests)  # As if it were still due.
    assert windows.state() == "open"


def test_a_damaged_manifest_may_ask_for_any_window(shared_pool):
    run = write(shared_pool, "unread", range(4), lambda step, n: step.put("u", [n]))
    wait_until(run.closed)
    RunPaths(shared_pool.store, "unread", "0").manifest(1).write_text("damaged")
    shared_pool.run("expire", "unread", "--keep-last", 1)
    assert "manifests" in shared_pool.refusal("upkeep", "unread") and run.steps() == [0, 1, 2, 3]
    shared_pool.run("rm", "unread", "--before", 2)
    wait_for_steps(run, [3])


def test_a_static_field_does_not_pass_for_a_result(shared_pool):
    def put(step, n):
        if n == 0:
            step.put("u_mean", np.ones(3), static=True)
        step.put("u", np.ones(3 + n // 2), mean_over=4, drop_snapshots=True)

    snapshots = write(shared_pool, "posing", range(4), put)
    assert "u_mean" not in closed_windows(shared_pool.store, "posing.over4")[0]
    shared_pool.run("upkeep", "posing")
    assert snapshots.steps() == [0, 1, 2, 3]


def test_a_window_has_just_the_cells_of_its_steps(shared_pool):
    def put(step, n):
        step.put("cross", np.ones([(1, 4096), (1 << 14, 1)][n], bool), (0, 0), (1 << 24, 4096), holes=True,
                 max_over=2)
        step.put("mesh", np.full(4, float(n)), (2 * n,), (32,), level=1, mean_over=2)

    write(shared_pool, "sparse", range(2), put)
    window = closed_windows(shared_pool.store, "sparse.over2")[0]
    figures = window["cross_max"].analysis
    assert (figures["count"], figures["min"]) == ((1 << 14) + 4095, 1)
    assert [tuple(map(tuple, box)) for box in window["mesh_mean"].level(1).boxes()] == [((0,), (6,))]
    assert_array_equal(window["mesh_mean"].level(1)[:7], [0, 0, 0.5, 0.5, 1, 1, np.nan])


def test_a_negative_scale_keeps_the_extremes_apart(shared_pool):
    write(shared_pool, "packed", range(4), lambda step, n: step.put(
        "t", np.full(3, n, "int16"), min_over=4, max_over=4, attributes={"scale_factor": -0.5}))
    closed_windows(shared_pool.store, "packed.over4")
    window = xarray.open_dataset(shared_pool.store / "packed.over4", engine="tidepool")
    assert (window["t_min"][0, 0], window["t_max"][0, 0]) == (-1.5, 0)


@pytest.mark.parametrize("name, sent, options", [
    ("tiny", noise((4, 100), "float64") * 1e-42, {"as_float32": True, "lossless": True}),
    ("huge", np.array([[1.8e154], [-1.8e154], [0], [0]]), {})])
def test_extreme_values_keep_their_bounds(shared_pool, name, sent, options):
    write(shared_pool, name, range(4), lambda step, n: step.put("u", sent[n], **options, **all_over(4)))
    check_window(closed_windows(shared_pool.store, f"{name}.over4")[0], "u", sent)


def test_the_windows_of_a_removed_namesake_do_not_pass_for_a_new_run_s(pool):
    write(pool, "again", range(4), put_number)
    closed_windows(pool.store, "again.over4")
    pool.down()
    shutil.rmtree(pool.store / "again")
    write(pool.up(), "again", range(4), lambda step, n: put_number(step, n + 10))
    wait_until(lambda: len(tidepool.results(pool.store).runs("again.over4")) == 2)
    assert closed_windows(pool.store, "again.over4")[0]["u_mean"][0] == 11.5


def test_a_name_is_not_free_while_its_former_owners_windows_are_there(pool):
    def job(user):
        with tidepool.connect(pool.token(user)) as client:
            sim = client.open("sea", user, writer=0, writers=1)
            with sim.step(0) as step:
                put_number(step, 0)
            sim.finish(0)
        closed_windows(pool.store, "sea.over4")
        pool.run("upkeep", "sea")

    job("daemon")
    (pool.store / "sea").rename(pool.dir / "archived")
    with pytest.raises(tidepool.Error, match="sea.over4"):
        job("nobody")
    (pool.store / "sea.over4").rename(pool.dir / "archived-windows")
    job("root")


def test_a_run_s_name_gives_its_own_windows(pool):
    write(pool, "again", range(4), put_number)
    closed_windows(pool.store, "again.over4")
    pool.down()
    shutil.rmtree(pool.store / "again")
    wait_until(write(pool.up(), "again", range(4), lambda step, n: put_number(step, n + 10)).closed)
    pool.run("upkeep", "again")
    assert tidepool.results(pool.store).run("again.over4", "0")[0]["u_mean"][0] == 11.5
    assert [run[0]["u_mean"][0] for run in tidepool.results(pool.store).runs("again.over4")] == [1.5, 11.5]


def test_a_run_s_name_gives_its_own_windows_on_shards(make_pool, tmp_path):
    shards = f"shards://{tmp_path}/a|{tmp_path}/b"
    pool = make_pool(3, "--store", shards)
    pool.store = shards
    for first in 0, 10:
        for folder in tmp_path.glob("?/again"):
            shutil.rmtree(folder)
        wait_until(write(pool.up(), "again", range(4), lambda step, n: put_number(step, n + first)).closed)
        pool.down()
        pool.run("upkeep", "again")
    results = tidepool.results(shards)
    assert results.run("again.over4", "0")[0]["u_mean"][0] == 11.5
    earlier = results.runs("again.over4")[0].run
    assert earlier.startswith("0~") and results.run("again.over4", earlier)[0]["u_mean"][0] == 1.5
    pool.up().run("rm", "again.over4", "--run", earlier, "--all")
    assert [run.run for run in results.runs("again.over4")] == ["0"]


@pytest.mark.parametrize("language", ["cpp", "fortran"])
def test_every_language_declares_the_same(shared_pool, language):
    """Python declares the run first, so a program that declares it otherwise gets a conflict."""
    field = Field((2, 3), "int32", 1, periodic=(False, True), mean_over=2, variance_over=3, min_over=4,
                  max_over=5, drop_snapshots=True)
    with tidepool.connect(shared_pool.file) as client:
        client.open(language, "0", fields={"u": field}, expire_after=3600, keep_last=7)
        run_program(BUILD / f"bin/windows_in_{language}", shared_pool.file)
    assert_array_equal(closed_windows(shared_pool.store, f"{language}.over2")[0]["u_mean"], [[0.5] * 3] * 2)


@pytest.mark.parametrize("name, options, cause", [
    ("bad", {"mean_over": 0}, "mean_over is 0"), ("bad", {"max_over": True}, "number of steps"),
    ("bad", {"min_over": 2**32 + 1}, "100000"), ("bad", {"mean_over": 2, "static": True}, "static"),
    ("bad", {"dtype": "complex64", "min_over": 2}, "complex"), ("bad.over4", {}, "kept for the pool"),
    ("bad", {"drop_snapshots": True}, "no field has a window"),
    ("bad", {"drop_snapshots": "false"}, "True or False"),
    ("bad", {"mean_over": 2, "drop_snapshots": True}, "also hold 'v'")])
def test_bad_wishes_are_refused(shared_pool, name, options, cause):
    plain = {"shape": (3,), "dtype": "float32", "blocks": 1, "lossless": True}
    with tidepool.connect(shared_pool.file) as client, pytest.raises(tidepool.Invalid, match=cause):
        client.open(name, fields={"u": Field(**plain | options), "v": Field(**plain)})


def test_a_window_does_not_keep_an_attribute_that_its_steps_have_disputed(shared_pool):
    with pytest.raises(tidepool.InvalidBlock, match="disagree"), tidepool.connect(shared_pool.file) as client:
        for writer in 0, 1:
            sim = client.open("disputed", writer=writer, writers=2)
            for number, phase in enumerate([7, 7, writer, writer]):
                with sim.step(number, attributes={"phase": phase}) as step:
                    step.put("u", np.ones(1), (writer,), (2,), mean_over=2, attributes={"phase": phase})
    wait_until(await_run(shared_pool.store, "disputed.over2").published, what="a window")
    for number, phase in (0, 7), (2, None):
        step = published(shared_pool, "disputed.over2", number)
        assert step.attributes.get("phase") == step["u_mean"].attributes.get("phase") == phase
