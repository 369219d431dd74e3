"""Any index, over one step or many, and the requests that many steps take."""

import collections
import itertools
import threading
import tracemalloc

import numpy as np
import pytest
import xarray
from numpy.testing import assert_array_equal

import tidepool
from reader import sample
from support.bucket import serve_bucket
from support.build import run_tidepool
from support.layout import RunPaths
from support.writing import noise, uneven_blocks

MANY = 65  # One more than are read at once.


def random_key(random, shape):
    mixed = [(), (3,), (2, 1), (1, 3), (2, 3), (2, 1, 1), (0,), (1,)]
    items = []
    for size in shape:
        items.append([slice(None), slice(*random.integers(-size, size, 2), random.choice([-2, 1, 3])),
                      int(random.integers(-size, size)),
                      *(random.integers(-size, size, mixed[random.integers(8)]) for _ in range(2))
                      ][random.integers(5)])
    low, high = sorted(random.integers(0, len(shape) + 1, 2))
    if random.random() < 0.3:
        items[low:high] = [Ellipsis]
    elif low < high and random.random() < 0.3:
        items[low:high] = [random.random(shape[low:high]) < random.choice([0.005, 0.5])]
    if random.random() < 0.3:
        items.insert(random.integers(len(items) + 1), None)
    return items[0] if len(items) == 1 else tuple(items)


@pytest.mark.parametrize("shape", [(20, 21, 22), (3, 2, 30, 4, 25, 3)])
def test_every_index_gives_what_numpy_does(shared_pool, shape):
    random, grid, name = np.random.default_rng(1), shape[:5], f"indexed{len(shape)}"
    values = noise((2, *shape))
    with tidepool.connect(shared_pool.file) as client:
        field = tidepool.Field(grid, "float32", 27, lossless=True, components=(*shape[5:], 1)[0])
        sim = client.open(name, fields={"u": field})
        for step in 0, 1:
            for number, start, part in uneven_blocks(np.empty(grid[-3:]), random):
                box = [slice(None)] * (len(grid) - 3) + [slice(a, a + n) for a, n in zip(start, part.shape)]
                sim.put(step, "u", number, [0] * (len(grid) - 3) + start, values[step][tuple(box)])
    run = tidepool.results(shared_pool.store)[name]
    last = run.wait(1, timeout=60)["u"]
    for key in (random_key(random, shape) for _ in range(600)):
        try:
            expected = [step[key] for step in values]
        except IndexError:
            with pytest.raises(IndexError):
                last[key]
            continue
        found, series = last[key], run.series("u", key).values
        assert (type(found), found.shape, series.shape[1:]) == (type(expected[1]), *[expected[1].shape] * 2)
        assert np.array_equal(found, expected[1]) and np.array_equal(series, expected), key


@pytest.mark.filterwarnings("ignore::tidepool.LeftOutWarning")
def test_scattered_cells_need_no_room_for_those_between_them(store):
    points = tuple(np.random.default_rng(0).integers(0, size, 20) for size in sample.WIDE)
    field, = tidepool.results(store)["wide"].latest().values()
    array = xarray.open_dataset(store / "wide", engine="tidepool")[field.name]
    chosen = array[(0, *(xarray.DataArray(along, dims="point") for along in points))]
    tracemalloc.start()
    found = field[points], chosen.values
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak < 1 << 20
    assert_array_equal(found, [field[...][points]] * 2)


def test_xarray_takes_points_in_all_steps_or_along_a_path(store):
    lazy = xarray.open_dataset(store / "jet", engine="tidepool", timeline=True, cache=False)
    along = {"y": ("point", [14, 0, 3]), "x": ("point", [1, 19, 1])}
    for name, more in itertools.product(["rho", "slow"], [{}, {"z": 2}, {"step": ("point", [4, 1, 4])}]):
        key = {axis: xarray.Variable(*at) if axis != "z" else at for axis, at in {**along, **more}.items()}
        xarray.testing.assert_equal(lazy[name].isel(key), lazy[name].compute().isel(key))


def test_a_series_has_the_steps_with_the_field_across_restarts(store):
    timeline = tidepool.results(store).timeline("jet")
    steps, _, values = timeline.series("slow", (3, -1, slice(2)))
    expected = sample.jet_timeline("slow")[::2]
    assert steps.tolist() == [0, 100, 200]
    assert_array_equal(values, expected[:, 3, -1, :2])
    assert_array_equal(timeline.statistics("slow")["max"], expected.max(axis=(1, 2, 3)))
    assert timeline.statistics("rho", steps=[150, 0])["step"].tolist() == [150, 0]
    for call in timeline.series, timeline.statistics:
        for field, steps in ("nope", None), ("rho", [7]), ("slow", [50]):
            with pytest.raises(KeyError):
                call(field, steps=steps)


@pytest.fixture(scope="module")
def many(shared_pool):
    with tidepool.connect(shared_pool.file) as client:
        declared = client.open("declared", "0", fields={"u": tidepool.Field((2, 3), "int32", 1)})
        whole = client.open("whole", "0", writer=0, writers=1)
        for number in range(MANY):
            u = np.arange(6, dtype="int32").reshape(2, 3) + number
            declared.put(number, "u", 0, (0, 0), u, time=number / 2)
            with whole.step(number, time=number / 2) as step:
                step.put("u", u)
        changing = client.open("changing", "0", writer=0, writers=1)
        for number in 1, 2, 3:
            with changing.step(number) as step:
                step.put("dt", number / 4)
                step.put("phase", "é" * (3 - number))
                step.append("ions", {"id": np.arange(number) + number})
                if number < 3:
                    step.put("rho", np.array([[8.0, number]]), (3, 4), (8, 8), level=2)
        for sim, last in (declared, MANY - 1), (whole, MANY - 1), (changing, 3):
            sim.finish(last, 60)
    for name in "declared", "whole", "changing":
        assert list(tidepool.results(shared_pool.store)[name].follow(timeout=60))
    return shared_pool.store


def test_series_of_scalars_texts_rows_and_levels(many):
    run = tidepool.results(many)["changing"]
    assert run.series("dt").values.tolist() == [0.25, 0.5, 0.75]
    assert run.series("phase").values.tolist() == ["éé", "é", ""]
    assert run.series("ions/id", 0).values.tolist() == [1, 2, 3]
    assert_array_equal(run.series("rho", (3, [5, 6]), level=2).values, [[1, np.nan], [2, np.nan]])
    assert run.statistics("rho", level=2)["min"].tolist() == [1, 2]
    for key in Ellipsis, -1, 1:
        with pytest.raises(IndexError, match="in step 1"):
            run.series("ions/id", key)
    with pytest.raises(KeyError, match="level 1"):
        run.series("rho", level=1)


@pytest.fixture
def served(many, monkeypatch):
    """Those runs on a server that notes the keys `asked` for."""
    with serve_bucket(monkeypatch) as server:
        server.socket.listen(128)
        for name in "declared", "whole":
            run = RunPaths(many, name, "0")
            found = [path for part in ("*", "[mn]*/*", "steps/*/*") for path in run.folder.glob(part)]
            files = [path for path in [*run.identity, *found] if path.name[0] != "."]
            server.objects.update({str(path.relative_to(many)): path.read_bytes()
                                   for path in files if path.is_file()})
        server.asked = []
        server.before_answer = lambda method, key: server.asked.append(key)
        yield server


READS = {
    "series": lambda store, name, _: tidepool.results(store)[name].series("u", (1, 2)).values,
    "xarray": lambda store, name, _: xarray.open_dataset(store, engine="tidepool", simulation=name)
    .u[:, 1, 2].values,
    **{form: lambda store, name, path, form=form: run_tidepool("export", store, name, f"--{form}", path)
       for form in ("zarr", "netcdf", "vtk")},
}


@pytest.mark.parametrize("name", ["declared", "whole"])
@pytest.mark.parametrize("how", READS)
def test_many_steps_are_read_at_once_in_a_few_requests_each(served, tmp_path, name, how):
    packs, enough, late = itertools.count(1), threading.Event(), []

    def hold_packs(method, key):
        served.asked.append(key)
        if key.endswith(".pack") and next(packs) < MANY - 1:
            late.append(not enough.wait(30))
        if key.endswith(".pack"):
            enough.set()

    served.before_answer = hold_packs
    found = READS[how](served.location, name, tmp_path / "out")
    assert late == [False] * (MANY - 2)
    if how in ("series", "xarray"):
        assert_array_equal(found, np.arange(MANY) + 5)
    each = 2 + (name == "whole") + (how != "series")
    # Whether the folder still has the same run.
    looks = served.asked.count(str(RunPaths(served, name, "0").declaration))
    assert looks <= 16
    assert len(served.asked) - looks < each * MANY + 30, collections.Counter(served.asked).most_common(5)


@pytest.mark.parametrize("name", ["declared", "whole"])
def test_statistics_read_no_values(served, name):
    figures = tidepool.results(served.location)[name].statistics("u")
    assert_array_equal([figures["time"] * 2, figures["mean"] - 2.5], [np.arange(MANY)] * 2)
    assert not [key for key in served.asked if key.endswith(".pack")]
