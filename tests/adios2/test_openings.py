"""Files that are opened again and again: by other programs and other ranks."""

import pytest

from faults.rig.network import namespaces_unavailable
from support.adios2_site import OTHER, WRITE, values_in
from support.build import TIDEPOOL
from support.writing import published


def test_appending_needs_no_sight_of_the_store(site):
    if reason := namespaces_unavailable():
        pytest.skip(reason)
    hidden = "unshare", "--mount", "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"', site.pool.store
    site.use_pool()
    site.python(OTHER + """
write("blind.bp", "w", 0); write("blind.bp", "a", 1, 9)
other({"AppendAfterSteps": "2"}, "blind.bp", "a", 2)
other({}, "blind.bp", "a", 3)""", under=hidden)
    assert values_in(site, "blind", 3) == [0, 1, 2, 3]


@pytest.mark.parametrize("name, own, others", [("alike", {"Run": "case"}, {"Run": "case.1"}),
                                               ("same", {"Run": "case"}, {"Run": "case"}),
                                               ("unfinished", {"Finish": "false"}, {})])
def test_appending_keeps_another_program_s_steps(site, name, own, others):
    site.use_pool(Name=name, **own)
    site.python(OTHER + f"write('f', 'w', 0, 1); other({others}, 'f', 'a', 2, 3); write('f', 'a', 4)")
    assert values_in(site, name, 4) == [0, 1, 2, 3, 4]


def test_a_run_that_is_left_open_drops_the_steps_that_it_is_told_to(site):
    site.use_pool(Finish="false", AppendAfterSteps=2)
    site.python(WRITE + "write('cut.bp', 'w', 0, 1, 9); write('cut.bp', 'a', 2, 3)")
    assert values_in(site, "cut", 3) == [0, 1, 2, 3]


def test_a_stream_may_write_before_its_loop_over_steps(site):
    dumps = []
    for choose in lambda: site.use("BP5"), site.use_pool:
        choose()
        site.python("""
with adios2.Stream(io, "early.bp", "w") as file:
    file.write("mesh", np.ones(3), [3], [0], [3])
    for number, _ in enumerate(file.steps(3)):
        file.write("n", np.array(number))""")
        dumps.append(site.dump("early.bp"))
    assert dumps[0] == dumps[1] != []


def test_appending_counts_the_steps_of_a_deleted_run(site):
    site.use_pool()
    site.python(WRITE + "write('expired.bp', 'w', 0, 1)")
    site.pool.run("close", "expired")
    site.pool.run("rm", "expired", "--all")
    site.python(WRITE + "write('expired.bp', 'a', 2)")
    assert published(site.pool, "expired", 0).number == 2


def test_a_run_that_is_left_open_follows_a_program_that_has_rewritten_its_file(site):
    site.use_pool(Finish="false")
    site.python(OTHER + "write('over', 'w', 0); other({}, 'over', 'w', 1, 2); write('over', 'a', 3)")
    assert values_in(site, "over", 2) == [1, 2, 3]


@pytest.mark.parametrize("finishes", [False, True])
def test_other_ranks_of_a_program_append_in_their_turn(site, finishes):
    site.use_pool(Name=f"pairs-{finishes}", Run="case", Finish=finishes)
    site.python("""
from mpi4py import MPI
world = MPI.COMM_WORLD
for number, partner in enumerate([1, 2, 1, 1]):
    pair = world.Split(world.rank in (0, partner))
    if world.rank in (0, partner):
        adios = adios2.Adios("adios2.xml", pair)
        with adios2.Stream(adios.declare_io("output"), "pairs.bp", "a", pair) as file:
            file.write("n", np.array([number]), [2], [pair.rank], [1])
    world.Barrier()""", ranks=3)
    steps = values_in(site, f"pairs-{finishes}", 3)
    assert [values.tolist() for values in steps] == [[number] * 2 for number in range(4)]


@pytest.mark.parametrize("finishes", [False, True])
def test_one_rank_s_append_follows_the_steps_that_another_has_yet_to_end(site, finishes):
    site.use_pool(Name=f"lagging-{finishes}", Finish=finishes)
    site.python("""
import time
from mpi4py import MPI
world = MPI.COMM_WORLD
def write(ranks, mode, *numbers):
    adios = adios2.Adios("adios2.xml", ranks)
    with adios2.Stream(adios.declare_io("output"), "f", mode, ranks) as file:
        for number in numbers:
            time.sleep(2 * ranks.rank * (number == 1))
            file.begin_step()
            file.write("n", np.array([number]), [ranks.size], [ranks.rank], [1])
            file.end_step()
write(world, "w", 0, 1)
if world.rank == 0:
    write(MPI.COMM_SELF, "a", 2)""", ranks=2)
    assert [values.tolist() for values in values_in(site, f"lagging-{finishes}", 2)] == [[0, 0], [1, 1], [2]]


@pytest.mark.parametrize("launcher, options", [([], []), (["-n", 2], []), (["-n", 2], ["--share"])],
                         ids=["plain", "launches", "shared"])
def test_the_programs_of_one_job_append_in_their_turn(site, request, launcher, options):
    name = request.node.callspec.id
    site.use_pool(Name=name)
    (site.dir / "solver.py").write_text("""import sys, adios2, numpy as np
from mpi4py import MPI
world = MPI.COMM_WORLD
adios = adios2.Adios("adios2.xml", world)
with adios2.Stream(adios.declare_io("output"), "f", "a", world) as file:
    file.write("n", np.array([int(sys.argv[1])]), [world.size], [world.rank], [1])""")
    command = [site.adios2 / "bin/mpiexec", *launcher] if launcher else []
    command += site.adios2 / "bin/python", "solver.py"
    done = site.run(TIDEPOOL, "run", *options, "--", "sh", "-ec", '"$@" 0; "$@" 1', "sh", *command)
    assert "tidepool" not in done.stderr
    assert [set(values) for values in values_in(site, name, 1)] == [{0}, {1}]


def test_a_program_may_change_its_folder_respell_its_file_and_fork(site):
    (site.dir / "pool").symlink_to(site.pool.dir)
    site.use_pool(Pool="pool")
    site.python(WRITE + """
import os
os.mkdir("case")
with adios2.Stream(io, "moving.bp", "w") as file:
    os.chdir("case")
    file.write("n", np.array(0))
write("../moving.bp/", "a", 1)
for value in 2, 3:
    if os.fork() == 0:
        write("../moving.bp", "a", value)
        os._exit(0)
    assert os.wait()[1] == 0""")
    assert values_in(site, "moving", 3) == [0, 1, 2, 3]
