"""The export to VTK and the reader for ParaView, on runs whose steps, levels and restarts differ."""

import numpy as np
import pytest

from support import whole_steps
from support import paraview
from support.exports import read_series
from support.vtk_contents import arrays_in
from support.writing import noise

simulation, pvpython = whole_steps.simulation, paraview.pvpython


def exported(simulation, suffix=""):
    return simulation.export("vtk") / f"{simulation.name}{suffix}.pvd"


def put_levels(step, coarse, fine, **options):
    """Both have 4 x 4 x 4 cells."""
    if coarse is not None:
        step.put("u", coarse, **options)
    step.put("u", fine, (2, 2, 2), (8, 8, 8), level=1, **options)


# For each finer level, its ratios to the coarsest along z, y and x, and its boxes' first and last faces.
REFINEMENTS = {
    "nest": [((1, 2, 2), [((4, 4, 8), (6, 10, 12))])],
    "layer": [((2, 1, 1), [((8, 2, 4), (12, 5, 6))])],
    "apart": [((2, 2, 2), [((8, 8, 8), (12, 12, 12))]), ((4, 4, 4), [((4, 4, 4), (8, 8, 12))])],
    "halves": [((2, 2, 2), [((1, 2, 2), (6, 6, 7))])],
    "split": [((2, 2, 2), [((2, 2, 2), (6, 6, 5)), ((2, 2, 5), (6, 6, 8))])]}


@pytest.mark.parametrize("kind", REFINEMENTS)
def test_exactly_the_covered_cells_are_hidden(simulation, pvpython, tmp_path, kind):
    numbers, hidden = np.arange(512.0).reshape(8, 8, 8), set()

    def fill(step):
        grid = {"spacing": (1, -1, 1), "axes": ("x", "y", "z") if kind == "layer" else ("z", "y", "x")}
        step.put("u", numbers, **grid)
        for level, (ratios, boxes) in enumerate(REFINEMENTS[kind] * step.number, 1):
            covered = np.zeros(8 * np.array(ratios), bool)
            for start, end in boxes:
                step.put("u", np.full(np.subtract(end, start), -1.0), start, covered.shape, level, **grid)
                covered[tuple(map(slice, start, end))] = True
            hidden.update(numbers[covered.reshape(np.ravel([(8, n) for n in ratios])).all((1, 3, 5))])

    simulation.write([0, 1], fill)
    assert not pvpython(f"""
from paraview.servermanager import Fetch
series = OpenDataFile({str(exported(simulation).with_suffix(".vthb.series"))!r})
series.DefaultNumberOfLevels = 3
visible = {sorted(set(range(512)) - hidden)}
for reader in series, TidepoolReader(FileName=STORE, Simulation={simulation.name!r}):
    assert shown(reader, 0).GetNumberOfCells() == 512
    amr = shown(reader, 1)
    assert amr.GetNumberOfLevels() == {1 + len(REFINEMENTS[kind])}
    assert amr.IsA("vtkOverlappingAMR") or {kind != "split"}
    coarse = amr.GetDataSet(0, 0)
    cells = arrays_in(coarse.GetCellData())["u"]
    assert sorted(cells[n] for n in range(512) if coarse.IsCellVisible(n)) == visible
    cut = Slice(reader)
    cut.SliceType.Origin, cut.SliceType.Normal = [4.1, -4.1, 4.1], [0, 1, 0]
    crossed = set(arrays_in(shown(MergeBlocks(cut), 1).GetCellData())["u"]) - {{-1}}
    uncovered = {{n for n in visible if n // 8 % 8 == 4}}
    # ParaView 5.11 slices the refined cells of any overlapping AMR too.
    assert crossed >= uncovered if amr.IsA("vtkOverlappingAMR") else crossed == uncovered
""")


def test_a_step_with_only_a_fine_level_has_it_in_its_place(simulation, pvpython):
    ones = np.ones((4, 4, 4))
    simulation.write(range(3), lambda step: put_levels(step, ones if step.number == 1 else None, ones))
    steps = read_series(exported(simulation)).values()
    assert [amr.GetDataSet(amr.GetNumberOfLevels() - 1, 0).GetBounds() for amr in steps] == [
        (0.5, 2.5) * 3] * 3
    assert not pvpython(f"""
reader = TidepoolReader(FileName=STORE, Simulation={simulation.name!r})
assert [shown(reader, time).GetDataSet(0, 0).GetBounds() for time in (0, 2)] == [(0.5, 2.5) * 3] * 2""")


@pytest.mark.parametrize("bounds", [[{"rel_error": 1e-3}] * 2, [{}, {"abs_error": 0.5}],
                                    [{"rel_error": 1e-3}, {"pointwise_error": 1e-3}]])
def test_vtk_states_a_bound_that_holds_on_all_levels(simulation, bounds):
    sent = noise((8, 8, 8))

    def fill(step):
        step.put("u", sent, **bounds[0])
        step.put("u", 1000 * sent, (4, 4, 4), (16, 16, 16), level=1, **bounds[1])

    simulation.write([0], fill)
    amr = read_series(exported(simulation))[0]
    notes = arrays_in(amr.GetDataSet(0, 0).GetFieldData())
    error = abs(arrays_in(amr.GetDataSet(1, 0).GetCellData())["u"] - 1000 * sent.ravel()).max()
    assert error <= notes["u.tidepool_abs_error"] < 4 * error
    assert ("u.tidepool_rel_error" in notes) == (bounds[0] == bounds[1])
    assert "u.tidepool_pointwise_error" not in notes


def test_scalars_and_a_fourth_axis_are_described(simulation, pvpython):
    def fill(step):
        step.put("f", np.ones((2, 2, 2, 2)), axes=("mu", "z", "y", "x"))
        step.put("mu", np.array([3.0, 7.0]), static=True)
        step.put("residual", -999, fill_value=-999, units="J", attributes={"scale_factor": 2})

    simulation.write([0], fill)
    check = """np.testing.assert_equal(
        [notes[name] for name in ("residual", "residual.units", "residual.scale_factor", "f.mu")],
        [[np.nan], "J", [2], [3, 7]])"""
    for reader in (f"OpenDataFile({str(exported(simulation))!r})",
                   f"TidepoolReader(FileName=STORE, Simulation={simulation.name!r})"):
        assert not pvpython(f"notes = arrays_in(shown({reader}, 0).GetFieldData())\n{check}")


def test_vtk_has_the_scalars_of_steps_that_put_no_array(simulation):
    def fill(step):
        step.put("energy", 100.0 + step.number)
        if step.number == 0:
            step.put("u", np.ones((4, 4)))

    simulation.write([0, 1], fill)
    energies = {energy for pvd in simulation.export("vtk").glob("*.pvd") for grid in read_series(pvd).values()
                for energy in arrays_in(grid.GetFieldData()).get("energy", [])}
    assert energies == {100, 101}


def test_vtk_has_no_particles_in_a_step_that_leaves_their_table_out(simulation):
    def fill(step):
        step.put("u", np.ones((4, 4)))
        step.append("ions", {"x": [1.0, 2.0] if step.number else []})

    simulation.write([0, 1], fill)
    series = read_series(exported(simulation, "-ions"))
    counts = {time: ions.GetNumberOfPoints() for time, ions in series.items()}
    assert counts == {0: 0, 1: 2}


def test_vtk_keeps_the_large_integers_of_a_fine_level(simulation):
    keys = np.arange(64).reshape(4, 4, 4)
    simulation.write([0], lambda step: put_levels(step, keys, keys + 2**60, fill_value=-1))
    fine = read_series(exported(simulation))[0].GetDataSet(1, 0)
    found = [int(key) - 2**60 for key in arrays_in(fine.GetCellData())["u"]]
    assert found == list(range(64))


@pytest.mark.parametrize("columns, place", [("x y z Z", (1, 2, 3)), ("x y X Y Z", (1, 2, 0)),
                                            ("Z pos_x pos_y pos_z", (2, 3, 4)), ("X Y Z", (1, 2, 3))])
def test_particles_are_placed_by_z_and_not_by_their_charge(simulation, pvpython, columns, place):
    table = {name: [float(value)] for value, name in enumerate(columns.split(), 1)}
    simulation.write([0], lambda step: step.append("ions", table))
    assert read_series(exported(simulation))[0].GetPoint(0) == place
    assert not pvpython(
        f"assert shown(TidepoolReader(FileName=STORE, Simulation={simulation.name!r}), 0).GetPoint(0) == "
        f"{place}")


def test_paraview_can_load_the_fine_levels_of_an_exported_series(simulation, pvpython, tmp_path):
    simulation.write([0], lambda step: put_levels(step, np.ones((4, 4, 4)), np.full((4, 4, 4), 2.0)))
    pvd = exported(simulation)
    pvpython(f"""
reader = OpenDataFile({str(next(pvd.parent.glob("*.series"), pvd))!r})
for name in reader.ListProperties():
    if "NumberOfLevels" in name:
        setattr(reader, name, 2)
reader.UpdatePipeline()
np.save("largest", reader.CellData["u"].GetRange()[1])""")
    assert np.load(tmp_path / "largest.npy") == 2


def test_paraview_shows_each_step_of_a_timeline_at_its_own_coordinates(simulation, pvpython, tmp_path):
    written = [[0.0, 1.0, 3.0], [0.0, 10.0, 30.0]]

    def fill(step):
        step.put("u", np.ones((2, 3)), axes=("y", "x"))
        step.put("x", np.array(written[step.number]), static=True)

    for number, run in enumerate("ab"):
        simulation.write([number], fill, run)
    pvpython(f"""
reader = TidepoolReader(FileName=STORE, Simulation={simulation.name!r})
np.save("points", [contents(shown(reader, time))[2] for time in (0, 1)])""")
    places = np.load(tmp_path / "points.npy")[:, :3, 0].tolist()
    assert places == written


def test_reloading_knows_a_new_run_of_the_same_name(simulation, make_pool, pvpython, tmp_path):
    again = whole_steps.Simulation(make_pool(), tmp_path)
    simulation.write([0, 1], lambda step: step.put("u", np.ones((2, 2))))
    again.write(range(4), lambda step: step.put("u", np.full((3, 3), step.number)), interval=0.1)
    assert not pvpython(f"""
import os
reader = TidepoolReader(FileName=STORE, Simulation={simulation.name!r})
assert shown(reader, 1).GetNumberOfPoints() == 4
os.rename({str(simulation.path)!r}, "removed")
os.rename({str(again.path)!r}, {str(simulation.path)!r})
ReloadFiles(reader)
assert list(reader.TimestepValues) == [0, 0.1, 0.2, 0.30000000000000004]
assert arrays_in(shown(reader, 0.3).GetPointData())["u"].tolist() == [3] * 9""")


def test_a_complex_value_lacks_data_only_if_both_parts_do(simulation, pvpython):
    simulation.write([0], lambda step: step.put("z", np.array([1, 0, 4j]), fill_value=0))
    assert not pvpython(f"""
for reader in OpenDataFile({str(exported(simulation))!r}), TidepoolReader(
        FileName=STORE, Simulation={simulation.name!r}):
    np.testing.assert_equal(arrays_in(shown(reader, 0).GetPointData())["z"], [[1, 0], [np.nan] * 2, [0, 4]])
""")


@pytest.mark.parametrize("kind, suffix", [
    ("image", ".pvd"), ("stretched", ".pvd"), ("levels", ".pvd"), ("levels", ".vthb.series")])
def test_a_step_without_a_grid_s_fields_shows_no_other_step_s(simulation, pvpython, kind, suffix):
    def fill(step):
        step.put("energy", 1.0)
        values = np.full((4, 4, 4), float(step.number))
        if kind == "stretched" and step.number == 0:
            step.put("x", np.array([0.0, 1, 3, 9]), static=True)
        if step.number in (1, 4):
            step.put("u", values, axes=("z", "y", "x"))
            if kind == "levels":
                put_levels(step, None, values)

    simulation.write(range(6), fill)
    arrays = "GetDataSet(0, 0).GetCellData()" if kind == "levels" else "GetPointData()"
    assert not pvpython(f"""
series = OpenDataFile({str(exported(simulation).with_suffix(suffix))!r})
for time in 0, 1, 2, 3, 4, 5, 1:
    grid = shown(series, time)
    if time in (1, 4):
        assert set(arrays_in(grid.{arrays})["u"]) == {{time}}
    else:
        assert grid.GetNumberOfPoints() == 0""")


def test_a_finer_level_has_the_directions_of_the_coarsest(simulation, pvpython):
    def fill(step):
        step.put("u", np.zeros((4, 6)), axes=("x", "y"))
        step.put("u", np.arange(8.0).reshape(2, 4), (0, 8), (8, 12), level=1)

    simulation.write([0], fill)
    assert not pvpython(f"""
series = OpenDataFile({str(exported(simulation).with_suffix(".vthb.series"))!r})
series.DefaultNumberOfLevels = 2
for reader in series, TidepoolReader(FileName=STORE, Simulation={simulation.name!r}):
    patch = shown(reader, 0).GetDataSet(1, 0)
    assert patch.GetBounds()[:4] == (-0.5, 0.5, 3.5, 5.5)
    assert list(arrays_in(patch.GetCellData())["u"]) == [0, 4, 1, 5, 2, 6, 3, 7]""")


def test_a_node_that_two_fine_boxes_share_has_the_value_that_readers_get(simulation):
    def fill(step):
        step.put("u", np.zeros((5, 5)), nodal=True)
        for x in 0, 4:
            step.put("u", np.full((5, 5), float(x)), (0, x), (9, 9), level=1, nodal=True)

    simulation.write([0], fill)
    patch = read_series(exported(simulation))[0].GetDataSet(1, 0)
    assert list(arrays_in(patch.GetCellData())["u"]) == [0, 0, 0, 0, 4] * 5
