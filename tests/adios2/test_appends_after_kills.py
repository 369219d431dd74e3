"""Jobs that open a file whose last job was killed."""

import random

import pytest

import tidepool
from support.adios2_site import WRITE, values_in
from support.build import TIDEPOOL
from support.layout import RunPattern


def steps_after_kills(site, name, jobs, **parameters):
    """Each job dies with its rank 0 a step ahead. In the next, rank 1 saves a step before rank 0 begins."""
    site.use_pool(Run="case", **parameters)
    for first in range(0, 2 * jobs, 2):
        site.python(f"""
import glob, os, subprocess, time
from mpi4py import MPI
world = MPI.COMM_WORLD
adios = adios2.Adios("adios2.xml", world)
file = adios2.Stream(adios.declare_io("output"), "{name}.bp", "a", world)
def write(*numbers):
    for number in numbers:
        file.begin_step()
        file.write("n", np.array([{first} + number]), [2], [world.rank], [1])
        file.end_step()
def is_published(number):
    return len(glob.glob("{RunPattern(site.pool.store, name).manifests}/*[0-9]")) > {first} + number
def lacks(number, writer):
    status = subprocess.getoutput("{TIDEPOOL} status {site.pool.file} --simulation {name}")
    return f"step {{{first} + number}}: 1 of 2 writers have ended it; missing writer {{writer}}" in status
if world.rank == 1:
    write(0)
    while not (is_published(0) or lacks(0, 0)):
        time.sleep(0.05)
world.Barrier()
write(*[(0, 1, 2), (1,)][world.rank])
while not (is_published(1) and lacks(2, 1)):
    time.sleep(0.05)
world.Barrier()
os._exit(0)""", ranks=2, check=False)
    return [values.tolist() for values in values_in(site, name, 2 * jobs - 1)]


def test_an_append_after_a_kill_keeps_its_ranks_in_step(site):
    assert steps_after_kills(site, "killed", 3) == [[number] * 2 for number in range(6)]
    assert [run.closed() for run in tidepool.results(site.pool.store).runs("killed")] == [True, True, False]
    again = site.run(TIDEPOOL, "run", "--", site.adios2 / "bin/mpiexec", "-n", 2, site.adios2 / "bin/python",
                     "-c", """import adios2, numpy as np
from mpi4py import MPI
adios = adios2.Adios("adios2.xml", MPI.COMM_WORLD)
with adios2.Stream(adios.declare_io("output"), "killed.bp", "w", MPI.COMM_WORLD) as file:
    file.write("n", np.array([9]), [2], [MPI.COMM_WORLD.rank], [1])""")
    assert "tidepool" not in again.stderr
    assert [values.tolist() for values in values_in(site, "killed", 0)] == [[9, 9]]


def timeline_after(site, name, jobs):
    """`Finish=false` leaves a run as a kill does."""
    for job, (ranks, mode, parameters) in enumerate(jobs):
        site.use_pool(Run="case", **parameters)
        site.python(f"""
from mpi4py import MPI
world = MPI.COMM_WORLD
adios = adios2.Adios("adios2.xml", world)
with adios2.Stream(adios.declare_io("output"), "{name}.bp", "{mode}", world) as file:
    for number in 0, 1:
        file.begin_step()
        file.write("n", np.array([{10 * job} + number]), [world.size], [world.rank], [1])
        file.end_step()""", ranks=ranks)
    timeline = tidepool.results(site.pool.store).timeline(name)
    return [timeline[number]["n"][0] for number in timeline.steps()]


def test_a_job_of_one_rank_passes_over_a_superseded_run(site):
    jobs = [(1, "w", {"Finish": "false"}), (2, "a", {}), (1, "a", {})]
    assert timeline_after(site, "superseded", jobs) == [0, 1, 10, 11, 20, 21]


@pytest.mark.parametrize("name, jobs, values", [
    ("rewound", [(1, "w", {"Finish": "false"}), (1, "a", {"AppendAfterSteps": 1})], [0, 10, 11]),
    ("rewritten", [(1, "w", {"Finish": "false"}), (1, "w", {})], [10, 11]),
    ("begun-anew", [(2, "w", {}), (2, "a", {"Finish": "false"}), (2, "w", {})], [20, 21])])
def test_a_job_passes_over_an_open_run_that_cannot_take_its_steps(site, name, jobs, values):
    assert timeline_after(site, name, jobs) == values


@pytest.mark.parametrize("name, killed, mode, values", [("stale", {}, "a", [1, 2]),
                                                        ("stale-anew", {"adios2_mode": "Write"}, "w", [2])])
def test_a_job_passes_over_a_run_that_was_killed_before_its_first_step(site, name, killed, mode, values):
    with tidepool.connect(site.pool.file) as pool:
        pool.open(name, "case", writer=0, writers=1, attributes=killed)
    site.use_pool(Run="case.2")
    site.python(WRITE + f"write('{name}.bp', 'w', 1)")
    site.use_pool(Run="case")
    site.python(WRITE + f"write('{name}.bp', '{mode}', 2)")
    timeline = tidepool.results(site.pool.store).timeline(name)
    assert [timeline[number]["n"][...] for number in timeline.steps()] == values


def test_an_append_after_a_kill_keeps_its_ranks_in_step_if_runs_are_left_open(site):
    steps = steps_after_kills(site, "left", 2, Finish="false")
    assert steps == [[number] * 2 for number in range(4)]


def test_jobs_that_are_killed_at_any_time_and_append_again_mix_no_step(site):
    """Each rank puts its job's number and its own count of steps, and dies at a time of its own."""
    choice = random.Random(1)
    for job in range(6):
        site.use_pool(Run="case", Finish=job % 2 == 0)
        site.python(f"""
import os, threading, time
from mpi4py import MPI
world = MPI.COMM_WORLD
adios = adios2.Adios("adios2.xml", world)
file = adios2.Stream(adios.declare_io("output"), "cut-short.bp", "a", world)
file.current_step()
threading.Timer({[choice.uniform(0, 0.3) for _ in range(2)]}[world.rank], os.kill, [os.getpid(), 9]).start()
for count in range(10**6):
    file.begin_step()
    file.write("n", np.array([[{job}, count]]), [2, 2], [world.rank, 0], [1, 2])
    file.end_step()
    time.sleep({[choice.uniform(0, 0.02) for _ in range(2)]}[world.rank])""", ranks=2, check=False)
    site.pool.run("close", "cut-short")
    results = tidepool.results(site.pool.store)
    timeline = results.timeline("cut-short")
    steps = [timeline[number]["n"][...].tolist() for number in timeline]
    assert steps and all(first == second for first, second in steps)
    assert timeline.steps() == [number for run in results.runs("cut-short") for number in run]
    assert timeline.steps() == list(range(len(steps)))
