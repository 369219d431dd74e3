"""What the export to VTK and the reader for ParaView lose or misplace."""

import sys

import numpy as np

from open_bugs.expecting import expect, open_bug
from support import whole_steps
from support import paraview
from support.build import ROOT, run_program
from support.exports import read_series
from support.vtk_contents import arrays_in

simulation, pvpython = whole_steps.simulation, paraview.pvpython
PRINT_HIDDEN = """
import pathlib, sys, numpy
from support.exports import read_series
from support.vtk_contents import arrays_in
coarse = read_series(pathlib.Path(sys.argv[1]))[0].GetDataSet(0, 0)
print(*numpy.flatnonzero(arrays_in(coarse.GetCellData()).get("vtkGhostType", [])))
"""


def exported(simulation, suffix=""):
    return simulation.export("vtk") / f"{simulation.name}{suffix}.pvd"


def put_levels(step, coarse, fine, **options):
    """Both have 4 x 4 x 4 cells."""
    if coarse is not None:
        step.put("u", coarse, **options)
    step.put("u", fine, (2, 2, 2), (8, 8, 8), level=1, **options)


def expect_only_covered_cells_hidden(simulation):
    """Level 1 covers [4:6] of 8 cells along each axis. VTK may crash, so it has a process of its own."""
    done = run_program(sys.executable, "-c", PRINT_HIDDEN, exported(simulation), cwd=ROOT / "tests",
                       check=False)
    assert done.returncode <= 0, done.stderr
    expect(done.returncode == 0, f"VTK died of signal {-done.returncode}")
    hidden = set(map(int, done.stdout.split()))
    expect(hidden <= set(np.arange(512).reshape(8, 8, 8)[4:6, 4:6, 4:6].flat), f"VTK hides {hidden}")


@open_bug("VTK takes the ratio along x for all axes")
def test_a_level_with_unequal_ratios_hides_only_the_cells_that_it_covers(simulation):
    def fill(step):
        step.put("u", np.ones((8, 8, 8)))
        step.put("u", np.ones((2, 4, 4)), (4, 8, 8), (8, 16, 16), level=1)

    simulation.write([0], fill)
    expect_only_covered_cells_hidden(simulation)


@open_bug("VTK needs each level inside the one before")
def test_vtk_reads_levels_that_are_not_nested(simulation):
    def fill(step):
        step.put("u", np.ones((8, 8, 8)))
        step.put("u", np.ones((4, 4, 4)), (8, 8, 8), (16, 16, 16), level=1)
        step.put("u", np.ones((4, 4, 4)), (4, 4, 4), (32, 32, 32), level=2)

    simulation.write([0], fill)
    expect_only_covered_cells_hidden(simulation)


@open_bug("a field counts as present only in steps that have its coarsest level")
def test_vtk_has_the_steps_that_put_only_a_fine_level(simulation):
    ones = np.ones((4, 4, 4))
    simulation.write([0, 1], lambda step: put_levels(step, None if step.number else ones, ones))
    times = list(read_series(exported(simulation)))
    expect(times == [0, 1], times)


@open_bug("no file is written for a step that has no array")
def test_vtk_has_the_scalars_of_steps_that_put_no_array(simulation):
    def fill(step):
        step.put("energy", 100.0 + step.number)
        if step.number == 0:
            step.put("u", np.ones((4, 4)))

    simulation.write([0, 1], fill)
    energies = {energy for pvd in simulation.export("vtk").glob("*.pvd") for grid in read_series(pvd).values()
                for energy in arrays_in(grid.GetFieldData()).get("energy", [])}
    expect(energies == {100, 101}, energies)


@open_bug("a step without the table has no entry, so ParaView shows the nearest one")
def test_vtk_has_no_particles_in_a_step_that_leaves_their_table_out(simulation):
    def fill(step):
        step.put("u", np.ones((4, 4)))
        step.append("ions", {"x": [1.0, 2.0] if step.number else []})

    simulation.write([0, 1], fill)
    series = read_series(exported(simulation, "-ions"))
    counts = {time: ions.GetNumberOfPoints() for time, ions in series.items()}
    expect(counts == {0: 0, 1: 2}, counts)


@open_bug("only the coarsest level is searched for integers that a float64 cannot hold")
def test_vtk_keeps_the_large_integers_of_a_fine_level(simulation):
    keys = np.arange(64).reshape(4, 4, 4)
    simulation.write([0], lambda step: put_levels(step, keys, keys + 2**60, fill_value=-1))
    fine = read_series(exported(simulation))[0].GetDataSet(1, 0)
    found = [int(key) - 2**60 for key in arrays_in(fine.GetCellData())["u"]]
    expect(found == list(range(64)), found)


@open_bug("position columns are matched without regard to case")
def test_vtk_places_particles_by_z_and_not_by_their_charge(simulation):
    simulation.write([0], lambda step: step.append("ions", {"x": [1.0], "y": [2.0], "z": [3.0], "Z": [26]}))
    place = read_series(exported(simulation))[0].GetPoint(0)
    expect(place == (1, 2, 3), place)


@open_bug("ParaView's reader of .pvd files loads level 0 alone")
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
    expect(np.load(tmp_path / "largest.npy") == 2, "level 1 is not loaded")


@open_bug("coordinates are no part of a grid's key, so the newest run's are used for all steps")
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
    expect(places == written, places)
