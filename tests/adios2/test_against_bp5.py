"""A program gives the same result through the pool as in its own BP5 file."""

import difflib
import json
import os
import pickle

import numpy as np

import tidepool
from support import conda
from support.build import ROOT
from support.writing import published

EXAMPLES = ROOT / "examples/adios2"
SEEDS = int(os.environ.get("TIDEPOOL_ADIOS2_SEEDS", 16))

TO_PICKLE = """
import pickle
with adios2.Stream(io, {path!r}, "r") as file:
    steps = [{{name: file.read(name) for name in file.available_variables()}} for _ in file.steps()]
steps = [{{name: (a.shape, a.dtype.name, a.tobytes()) for name, a in step.items()}} for step in steps]
with open("steps.pickle", "wb") as file:
    pickle.dump(steps, file)
"""


def arrays_in_bp5(site, path):
    site.use("BP5")
    site.python(TO_PICKLE.format(path=path))
    return [{name: np.ndarray(*array) for name, array in step.items()}
            for step in pickle.loads((site.dir / "steps.pickle").read_bytes())]


def assert_stored(site, simulation, expected):
    """By Tidepool's own reader, so that a fault in writing cannot be undone by one in reading."""
    steps = list(tidepool.results(site.pool.store)[simulation].follow(timeout=60))
    assert [step.number for step in steps] == [0, 1, 2]
    for step, arrays in zip(steps, expected, strict=True):
        assert set(step) == {*arrays, "adios2"}
        for name, array in arrays.items():
            stored = step[name][...]
            assert stored.dtype == array.dtype
            np.testing.assert_array_equal(np.nan_to_num(stored), array, name)  # A hole reads as 0 from BP5.


def assert_dumps_agree(site, path, script, **options):
    dumps = []
    for choose in lambda: site.use("BP5"), site.use_pool:
        choose()
        site.python(script, **options)
        dumps.append(site.dump(path))
    assert dumps[0] == dumps[1] != []


def test_every_type_and_kind(site):
    dumps = []
    for choose in lambda: site.use("BP5"), site.use_pool:
        choose()
        site.compiled("adios2_write_all")
        dumps.append(site.dump("all.bp"))
    assert len(dumps[0]) > 1000
    assert not "\n".join(difflib.unified_diff(*dumps))
    step = published(site.pool, "all", 1)
    memory = (np.arange(3, 3 + 4 * 6 * 9) % 101).reshape(4, 6, 9)
    np.testing.assert_array_equal(step["float/global"][2:], memory[1:3, 2:5, 3:6])
    assert step.attributes["float/three"] == [1, 2, 3] and step["text"][...] == "step 1"
    assert step["int32_t/local.blocks/count0"][...].tolist() == [3, 4]
    # Version 1 of the layout, which stored runs have.
    assert step["adios2"][...] == 1 and step.attributes["~units~b0bb9855ef068f13"] == "m"
    assert step["adios2"].attributes["attribute_b02801f49ec417b9"] == ["units", "string", "value"]


def test_fortran_with_ghost_layers(site):
    site.run("gfortran", ROOT / "tests/adios2/ghosts.f90", "-o", "ghosts", "-Wl,--allow-shlib-undefined",
             f"-I{site.adios2}/include/adios2/fortran", site.adios2 / "lib/libadios2_fortran.so")
    dumps = []
    for choose in lambda: site.use("BP5"), site.use_pool:
        choose()
        site.compiled(site.dir / "ghosts")
        dumps.append(site.dump("ghosts.bp") + site.dump("ghosts.bp", "column-major"))
    k, j, i = np.ogrid[1:4, 1:5, 1:6]
    np.testing.assert_array_equal(published(site.pool, "ghosts", 0)["u"][...], i + 10 * j + 100 * k)
    assert dumps[0] == dumps[1]


def test_adios2s_own_mpi_program(site):
    dumps = []
    for choose in lambda: site.use("BP5"), site.use_pool:
        choose()
        site.run(site.adios2 / "bin/adios2_iotest", "-a", 1, "-c", EXAMPLES / "iotest.txt",
                 "-x", "adios2.xml", "-w", "-d", "2,2,1", ranks=4)
        dumps.append(site.dump("iotest.bp"))
    assert dumps[0] == dumps[1]
    assert_stored(site, "iotest", arrays_in_bp5(site, "iotest.bp"))


def test_warpx_writes_and_openpmd_reads(site):
    programs = conda.environment("warpx") / "bin"
    warpx = programs / "warpx.3d", EXAMPLES / "warpx.inputs"
    parameters = site.parameters(Name="slab")
    site.run(*warpx)
    expected = arrays_in_bp5(site, "diags/diag/openpmd.bp5")
    assert expected[2]["/data/fields/E_lvl1/x"].any() and expected[2]["/data/particles/electrons/id"].any()

    site.run(*warpx, "diag.file_prefix=unused", "diag.adios2_engine.type=plugin",
             *(f"diag.adios2_engine.parameters.{key}={value}" for key, value in parameters.items()),
             OPENPMD_ADIOS2_PRETEND_ENGINE="bp5")
    assert_stored(site, "slab", expected)

    engine = {"type": "plugin", "pretend_engine": "sst", "parameters": parameters}
    site.run(programs / "python", programs / "openpmd-pipe", "--infile", "slab.sst", "--outfile", "copy.bp5",
             "--inconfig", json.dumps({"adios2": {"engine": engine}}),
             "--outconfig", json.dumps({"iteration_encoding": "variable_based"}))
    assert_stored(site, "slab", arrays_in_bp5(site, "copy.bp5"))


def test_a_value_may_be_put_twice_in_a_step(site):
    assert_dumps_agree(site, "twice.bp", """
with adios2.Stream(io, "twice.bp", "w") as file:
    file.write("residual", np.array(0.5))
    file.write("residual", np.array(0.25))""")


def test_a_shape_may_grow_in_a_step(site):
    assert_dumps_agree(site, "grown.bp", """
with adios2.Stream(io, "grown.bp", "w") as file:
    x = io.define_variable("x", np.ones(2), [2], [0], [2])
    file.write(x, np.array([1.0, 2.0]))
    x.set_shape([4])
    x.set_selection([[2], [2]])
    file.write(x, np.array([3.0, 4.0]))""")
    assert published(site.pool, "grown", 0)["x"][...].tolist() == [1, 2, 3, 4]


def test_all_ranks_may_append_to_a_file_that_one_rank_began(site):
    assert_dumps_agree(site, "begun.bp", """
import os
from mpi4py import MPI
def write(ranks, mode):
    library = adios2.Adios("adios2.xml", ranks)
    with adios2.Stream(library.declare_io("output"), "begun.bp", mode, ranks) as file:
        file.write("u", np.ones(1), [ranks.size], [ranks.rank], [1])
if MPI.COMM_WORLD.rank == 0:
    write(MPI.COMM_SELF, "w")
MPI.COMM_WORLD.Barrier()
try:
    write(MPI.COMM_WORLD, "a")
except Exception as error:
    os.write(2, str(error).encode())
    os._exit(1)""", ranks=2)
    published(site.pool, "begun", 1)
    timeline = tidepool.results(site.pool.store).timeline("begun")
    assert [timeline[number]["u"][...].tolist() for number in timeline.steps()] == [[1], [1, 1]]


def test_random_calls(site):
    printed = []
    for choose in lambda: site.use("BP5"), site.use_pool:
        choose()
        program = site.adios2 / "bin/python", "-m", "mpi4py", ROOT / "tests/adios2/random_calls.py"
        printed.append(site.run(*program, 0, SEEDS, ranks=2).stdout.splitlines())
    assert len(printed[0]) > 30 * SEEDS
    assert not "\n".join(difflib.unified_diff(*printed))
