"""ParaView shows a store in place as it shows the store's export. The plug-in is the installed one."""

import pickle
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import tidepool
from support import paraview, vtk_contents
from support.build import run_tidepool
from support.exports import read_series
from support.layout import RunPattern
from support.processes import wait_until
from support.writing import noise, published

pvpython = paraview.pvpython


@pytest.fixture
def write(shared_pool, tmp_path):
    """Writes steps 2 and 5, at half those times, and exports them."""
    def write_run(name, fill):
        with tidepool.connect(shared_pool.file) as pool:
            sim = pool.open(name, writer=0, writers=1)
            for number in 2, 5:
                with sim.step(number, time=number / 2) as step:
                    fill(step)
        published(shared_pool, name, 5)
        run_tidepool("export", shared_pool.store, name, "--vtk", tmp_path / "vtk")
        for pvd in tmp_path.glob("vtk/*.pvd"):
            exported = {time: vtk_contents.contents(grid) for time, grid in read_series(pvd).items()}
            pvd.with_suffix(".pvd.pickle").write_bytes(pickle.dumps(exported))

    return write_run


def test_grids(write, pvpython):
    def fill(step):
        def put(name, shape, dtype="float32", **options):
            step.put(name, (3 * noise(shape, seed=step.number)).astype(dtype), **options)

        grid = {"origin": (1, 2, 3), "spacing": (0.5, -2, 4)}
        put("rho", (4, 5, 6), abs_error=1e-2, units="kg", **grid)
        put("v", (4, 5, 6, 3), components=3, **grid)
        put("kind", (4, 5, 6), "int16", fill_value=0, **grid)
        put("wet", (4, 5, 6), bool, **grid)
        put("psi", (4, 5, 6), "complex64", **grid)
        put("f", (2, 2, 4, 5, 7))
        put("turned", (3, 4, 5), axes=("x", "y", "z"), spacing=(-1, 1, 2))
        put("plane", (3, 4, 2), components=2, axes=("z2", "x2"))
        put("line", (9,), "int64", attributes={"missing_value": 1})
        put("moving", (3, step.number), origin=(0, step.number))
        put("sea", (3, 4, 2), axes=("depth", "lat", "lon"))
        if step.number == 2:
            step.put("depth", np.array([0.0, -1, -5]), static=True)
            step.put("lat", np.array([3.0, 4, 1, 2]), static=True)
        step.put("dt", 0.25)
        step.set_attributes({"step": "taken"})

    write("grids", fill)
    assert not pvpython("""
for name in "f", "turned", "plane", "line", "moving", "sea":
    assert_as_exported(f"vtk/grids-{name}.pvd", FileName=STORE, Simulation="grids", Dataset=name)
reader = assert_as_exported("vtk/grids.pvd", FileName=STORE, Simulation="grids")
whole = arrays_in(shown(reader, 2.5).GetPointData())["rho"].reshape(4, 5, 6).copy()
reader.Fields = ["rho"]
np.testing.assert_equal(arrays_in(shown(reader, 2).GetFieldData()),
                        {"step": 2, "time": 1, "dt": 0.25, "rho.units": "kg", "step_": "taken"})
part = shown(ExtractSubset(reader, VOI=[1, 3, 0, 1, 2, 2]), 2.5)
np.testing.assert_equal(arrays_in(part.GetPointData()), {"rho": whole[2, :2, 1:4].ravel()})
assert reader.GetClientSideObject().GetOutputDataObject(0).GetNumberOfPoints() == 6
""")


@pytest.mark.parametrize("axes, spacing", [("zyx", 1), ("xyz", -2), ("xz", 0.5)])
def test_levels(write, pvpython, axes, spacing):
    def fill(step):
        boxes = [("a", 0, 0, 4), ("b", 0, 0, 4), ("a", 1, 0, 2), ("a", 1, 2, 4), ("b", 1, 2, 4),
                 ("a", 2, 6, 2)]
        for name, level, first, size in boxes[:2 if step.number == 2 else None]:
            step.put(name, noise([size] * len(axes), seed=first), [first] * len(axes),
                     [4 << level] * len(axes), level, axes=list(axes), spacing=[spacing] * len(axes))

    write(axes, fill)
    assert not pvpython(f"assert_as_exported('vtk/{axes}.pvd', FileName=STORE, Simulation='{axes}')")


def test_fields_that_are_refined_in_different_places(write, pvpython):
    def fill(step):
        for name, first in ("a", 0), ("b", 2):
            step.put(name, np.zeros((4, 4)))
            step.put(name, np.ones((4, 4)), (first, first), (8, 8), 1)

    write("apart", fill)
    assert not pvpython("""
amr = shown(TidepoolReader(FileName=STORE, Simulation="apart"), 1)
patches = [arrays_in(amr.GetDataSet(1, n).GetCellData()) for n in range(amr.GetNumberOfDataSets(1))]
for name in "ab":
    fine = np.concatenate([patch[name] for patch in patches])
    assert (fine.size, np.nansum(fine)) == (28, 16)
""")


def test_rows(write, pvpython):
    def fill(step):
        x, y = noise((2, step.number))
        step.append("ions", {"x": x, "position_Y": y, "id": np.arange(step.number),
                             "u": noise((step.number, 3))})
        if step.number == 5:
            step.append("log", {"value": x})

    write("rows", fill)
    assert not pvpython("""
reader = assert_as_exported("vtk/rows-log.pvd", FileName=STORE, Simulation="rows", Dataset="log")
assert shown(reader, 1).GetNumberOfPoints() == 0
reader = TidepoolReader(FileName=STORE, Simulation="rows", Fields=["ions/u"])
assert list(arrays_in(shown(reader, 1).GetPointData())) == ["ions/u"]
reader = assert_as_exported("vtk/rows.pvd", FileName=STORE, Simulation="rows").GetClientSideObject()
ids = []
for piece in range(3):
    reader.UpdateTimeStep(2.5, piece, 3, 0)
    ids += arrays_in(reader.GetOutputDataObject(0).GetPointData())["ions/id"].tolist()
assert ids == [0, 1, 2, 3, 4], ids
""")


def test_reloading_shows_new_steps_and_restarts(shared_pool, pvpython, tmp_path):
    script = """
import os, time
import glob
reader = TidepoolReader(FileName=STORE, Simulation="live")
for stage, values in enumerate([[1], [1, 1, 1], [1, 2]]):
    while not os.path.exists(f"written{stage}"):
        time.sleep(0.01)
    ReloadFiles(reader)
    times = np.atleast_1d(reader.TimestepValues).tolist()
    assert times == [0, 10, 20][:len(values)], times
    assert [shown(reader, time).GetPointData().GetScalars().GetValue(0) for time in times] == values
    open(f"seen{stage}", "w").close()
[declaration] = glob.glob(STORE + "/DECLARATION")
for file in declaration, STORE + "/live/1/declaration":
    assert list(OpenDataFile(file).TimestepValues) == [0, 10, 20]
""".replace("DECLARATION", str(RunPattern(name="live", run="1").declaration))
    fields = {"u": tidepool.Field((2, 2), "float32", 1, lossless=True)}
    with ThreadPoolExecutor() as threads, tidepool.connect(shared_pool.file) as pool:
        for stage, (run, first, steps) in enumerate([(1, 0, [0]), (1, 0, [10, 20]), (2, 10, [10])]):
            sim = pool.open("live", str(run), first_step=first, step_stride=10, fields=fields)
            for step in steps:
                sim.put(step, "u", 0, (0, 0), np.full((2, 2), run, "float32"))
            published(shared_pool, "live", steps[-1])
            (tmp_path / f"written{stage}").touch()
            if stage == 0:
                paraview = threads.submit(pvpython, script)
            wait_until(lambda: (tmp_path / f"seen{stage}").exists() or paraview.done(), timeout=180)
    assert not paraview.result()


def test_a_wrong_choice_is_named_and_can_be_put_right(write, pvpython):
    write("choice", lambda step: step.put("u", np.ones((2, 3))))
    errors = pvpython("""
reader = TidepoolReader(FileName="absent", Simulation="other", Dataset="w")
for name, value in ("FileName", STORE), ("Simulation", "choice"), ("Dataset", "u"):
    assert shown(reader, 1).GetNumberOfPoints() == 0
    setattr(reader, name, value)
assert shown(reader, 1).GetNumberOfPoints() == 6
""")
    assert all(cause in errors for cause in ("absent", "no simulation 'other'", "no grid or table 'w'"))
    assert "Traceback" not in errors


def test_paraview_opens_an_export_whatever_the_length_of_its_header(shared_pool, pvpython, tmp_path):
    with tidepool.connect(shared_pool.file) as pool:
        sim = pool.open("headers", writer=0, writers=1)
        for count in range(1, 61):
            with sim.step(count) as step:
                for field in range(count):
                    step.put(f"u{field}", np.full((30, 30), field))
        sim.finish(60)
    published(shared_pool, "headers", 60)
    run_tidepool("export", shared_pool.store, "headers", "--vtk", tmp_path / "vtk")
    assert not pvpython("""
reader = OpenDataFile("vtk/headers.pvd")
for count in range(1, 61):
    np.testing.assert_equal(arrays_in(shown(reader, count).GetPointData()),
                            {f"u{field}": np.full(900, field) for field in range(count)})
""")
