"""Programs that work with BP5, and die with the engine."""

import pytest

from open_bugs.expecting import expect, open_bug
from support import adios2_site

site = adios2_site.site
APPEND = """
import os
from mpi4py import MPI
def write(ranks, mode):
    library = adios2.Adios("adios2.xml", ranks)
    with adios2.Stream(library.declare_io("output"), "appended.bp", mode, ranks) as file:
        file.write("u", np.ones(1), [ranks.size], [ranks.rank], [1])
if MPI.COMM_WORLD.rank == 0:
    write(MPI.COMM_SELF, "w")
MPI.COMM_WORLD.Barrier()
try:
    write(MPI.COMM_WORLD, "a")
except Exception as error:
    os.write(2, str(error).encode())
    os._exit(1)
"""
CALLS = {"write-before-steps": """
    file.write("mesh", np.ones(3), [3], [0], [3])
    for _ in file.steps(2):
        file.write("u", np.ones(3), [3], [0], [3])
""", "shape-grows-in-a-step": """
    x = io.define_variable("x", np.ones(2), [2], [0], [2])
    file.write(x, np.ones(2))
    x.set_shape([4])
    x.set_selection([[2], [2]])
    file.write(x, np.ones(2))
""", "value-put-twice": """
    file.write("residual", np.array(0.5))
    file.write("residual", np.array(0.25))
"""}


def expect_to_run_as_with_bp5(site, script, **options):
    site.use("BP5")
    site.python(script, **options)
    site.use_pool()
    done = site.python(script, check=False, **options)
    expect(done.returncode == 0, done.stderr)


@open_bug("each process names the run by its own count of opens")
def test_all_ranks_may_append_to_a_file_that_one_rank_began(site):
    expect_to_run_as_with_bp5(site, APPEND, ranks=2)


@open_bug("the engine throws")
@pytest.mark.parametrize("name", CALLS)
def test_the_engine_takes_the_ordinary_calls_that_bp5_takes(site, name):
    expect_to_run_as_with_bp5(site, f"with adios2.Stream(io, '{name}.bp', 'w') as file:" + CALLS[name])
