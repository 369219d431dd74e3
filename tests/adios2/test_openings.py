"""Files that are opened again and again: by other programs, other ranks, and readers."""

import random
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

import tidepool
from faults.rig.network import namespaces_unavailable
from support.adios2_site import WRITE, values_in
from support.build import TIDEPOOL
from support.layout import RunPattern
from support.processes import wait_until
from support.writing import published

# other(parameters, ...) writes from another program.
OTHER = WRITE + f"""
import subprocess, sys
def other(parameters, *arguments):
    start = "import adios2, numpy as np; adios = adios2.Adios('adios2.xml'); io = adios.declare_io('output')"
    rest = f"io.set_parameters({{parameters}}); write(*{{arguments}})"
    subprocess.run([sys.executable, "-c", start + {WRITE!r} + rest], check=True)
"""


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


def test_a_reader_gets_no_earlier_steps_of_a_file_that_is_being_written_anew(site):
    site.use_pool()
    writing = WRITE + """
import os, time
write("anew.bp", "w", 0, 1)
with adios2.Stream(io, "anew.bp", "w") as file:
    file.write("n", np.array(100))
    open("writing", "w").close()
    while not os.path.exists("asked"):
        time.sleep(0.05)"""
    with ThreadPoolExecutor() as threads:
        writer = threads.submit(site.python, writing)
        wait_until(lambda: (site.dir / "writing").exists() or writer.done(), timeout=120)
        read = site.python("""
with adios2.Stream(io, "anew.bp", "r") as file:
    print(file.begin_step(timeout=0.1).name)
    open("asked", "w").close()
    for _ in file.steps():
        print(file.read("n"))""").stdout
    assert read.split() == ["NotReady", "100"]


def test_a_reader_that_lags_gets_the_steps_of_a_restart(site):
    site.use_pool()
    assert site.python(OTHER + """
import time
other({}, "lag.bp", "w", 0, 1, 2)
with adios2.Stream(io, "lag.bp", "r") as file:
    for _ in file.steps():
        print(file.read("n"))
        if file.current_step() == 0:
            other({"AppendAfterSteps": "2"}, "lag.bp", "a", 102, 103)
            time.sleep(1)  # The longest rest between its looks.
""").stdout.split() == ["0", "1", "102", "103"]


def test_an_attribute_that_has_been_read_may_be_changed(site):
    site.use_pool()
    site.compiled("adios2_restart")
    assert published(site.pool, "restarts", 1).attributes["cycle"] == 2


def test_the_ranks_of_openpmd_may_differ_in_their_date(site):
    site.use_pool()
    site.python("""
from mpi4py import MPI
adios = adios2.Adios("adios2.xml", MPI.COMM_WORLD)
with adios2.Stream(adios.declare_io("output"), "dated.bp", "w", MPI.COMM_WORLD) as file:
    file.write_attribute("/openPMD", "1.1.0")
    file.write_attribute("/date", f"12:00:0{MPI.COMM_WORLD.rank}")""", ranks=2)
    assert published(site.pool, "dated", 0).attributes["/date"] == "12:00:00"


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


def test_an_attribute_is_read_in_its_latest_type(site):
    site.use_pool(Name="retyped", Finish="false")
    site.python("""
for number, time in enumerate([np.int32(0), 0.5, np.float32(0.5)]):
    io.remove_all_attributes()
    with adios2.Stream(io, f"out{number}.bp", "w") as file:
        file.write_attribute("times", np.array([time, time]))""")
    site.pool.run("close", "retyped")
    assert site.python("""
with adios2.Stream(io, "retyped", "r") as file:
    for _ in file.steps():
        print(file.read_attribute("times")[0], file.read_attribute("times").dtype)
""").stdout.splitlines() == ["0 int32", "0.5 float64", "0.5 float32"]


def test_appending_counts_the_steps_of_a_deleted_run(site):
    site.use_pool()
    site.python(WRITE + "write('expired.bp', 'w', 0, 1)")
    site.pool.run("close", "expired")
    site.pool.run("rm", "expired", "--all")
    site.python(WRITE + "write('expired.bp', 'a', 2)")
    assert published(site.pool, "expired", 0).number == 2


@pytest.mark.parametrize("name", ["died", "closed"])
def test_a_reader_stays_with_its_job_if_a_later_one_ends_without_a_step(site, name):
    site.use_pool(Name=name)
    close = [str(TIDEPOOL), "close", str(site.pool.dir), name, "--run", "stray"]
    assert site.python(OTHER + f"""
def write_on(*values):
    other({{"Run": "job", "Finish": "false"}}, "f", "a", *values)
write_on(0)
with adios2.Stream(io, "f", "r") as file:
    for _ in file.steps(timeout=60):
        print(file.read("n"))
        if file.current_step() == 0:
            stray = adios2.Adios("adios2.xml")
            its_io = stray.declare_io("output")
            its_io.set_parameter("Run", "stray")
            its_io.open("f", adios2.bindings.Mode.Write).current_step()
            subprocess.run({close if name == "closed" else ["true"]}, check=True, capture_output=True)
            write_on(1)
        elif file.current_step() == 1:
            write_on(2)
        else:
            break""").stdout.split() == ["0", "1", "2"]


def test_appending_waits_for_the_program_s_own_steps_too(site):
    """A file is in the way of its second step, for longer than an append would wait."""
    planned = RunPattern(site.pool.store, "own")
    site.use_pool(Run="r", OpenTimeoutSecs=5)
    done = site.python(WRITE + f"""
import glob, pathlib, subprocess
with adios2.Stream(io, "own.bp", "w") as file:
    for _ in file.steps(2):
        [folder] = glob.glob("{planned.folder}/")
        blocker = pathlib.Path(folder, "{planned.step(1).relative_to(planned.folder)}")
        blocker.parent.mkdir(exist_ok=True)
        blocker.touch()
        file.write("n", np.array(0))
    mender = subprocess.Popen(["sh", "-c", 'sleep 13; rm "$0"', blocker])
assert not blocker.is_file(), "Close has returned before its step was published"
write("own.bp", "a", 2)
mender.wait()""")
    assert "Still waiting" in done.stderr
    assert values_in(site, "own", 2) == [0, 0, 2]


def test_closing_outlasts_an_outage(site, make_pool):
    site.pool = make_pool(3)
    site.use_pool()
    site.python(f"""
import glob, os, signal, time
def signal_helpers(sent):
    for pid in {list(site.pool.helper_pids().values())}:
        os.kill(pid, sent)
with adios2.Stream(io, "outage.bp", "w") as file:
    file.write("n", np.array(0))
    file.end_step()
    while not glob.glob("{RunPattern(site.pool.store, 'outage').manifests}/*"):
        time.sleep(0.05)
    signal_helpers(signal.SIGSTOP)
    if os.fork() == 0:
        time.sleep(27)  # Two calls of finish.
        signal_helpers(signal.SIGCONT)
        os._exit(0)""")
    assert len(list(tidepool.results(site.pool.store)["outage"].follow(timeout=60))) == 1


def append_in_an_outage(site, pool, meanwhile, seconds=600, check=True):
    """The store is back once the append has returned, or after so many seconds."""
    site.pool = pool
    site.use_pool(Finish="false")
    return site.python(OTHER + f"""
import pathlib
write("f", "w", 0); {meanwhile}
store = pathlib.Path("{pool.store}")
away = store.rename(store.with_name("away"))
store.touch()
mender = subprocess.Popen(["bash", "-c", 'read -t {seconds}; rm "$0"; mv "$1" "$0"', store, away],
                          stdin=subprocess.PIPE)
write("f", "a", 9)
mender.communicate()""", check=check)


def test_a_run_that_is_left_open_takes_appends_while_the_store_is_down(site, make_pool):
    append_in_an_outage(site, make_pool(3), "")
    assert values_in(site, "f", 1) == [0, 9]


def test_an_append_waits_for_the_store_if_another_program_has_appended(site, make_pool):
    append_in_an_outage(site, make_pool(3), "other({'Finish': 'true'}, 'f', 'a', 1)", seconds=6)
    assert values_in(site, "f", 2) == [0, 1, 9]


def test_an_append_waits_for_the_store_if_another_program_has_rewritten_the_file(site, make_pool):
    append_in_an_outage(site, make_pool(3), "other({'Finish': 'true'}, 'f', 'w', 1)", seconds=6)
    assert values_in(site, "f", 1) == [1, 9]
    assert len(tidepool.results(site.pool.store).runs("f")) == 3


@pytest.mark.parametrize("other", ["a plain writer", "another pool"])
def test_a_job_fails_if_it_has_appended_in_an_outage_to_a_superseded_run(site, make_pool, other):
    """Neither tells the open run's ledger."""
    pool = make_pool(3)
    if other == "another pool":
        file = make_pool(3, "--store", pool.store).file
        meanwhile = f"other({{'Finish': 'true', 'Pool': '{file}'}}, 'f', 'w', 1)"
    else:
        writer = f"""import tidepool
sim = tidepool.connect('{pool.file}').open('f', writer=0, writers=1)
with sim.step(0) as step:
    step.put('n', 1)
sim.finish(0)"""
        words = ["env", f"PYTHONPATH={Path(tidepool.__file__).parents[1]}", sys.executable, "-c", writer]
        meanwhile = f"subprocess.run({words}, check=True)"
    done = append_in_an_outage(site, pool, meanwhile, check=False)
    first = tidepool.results(pool.store).runs("f")[0]
    assert done.returncode == 120
    assert f"f/{first.run} while the store was down may be missing from the timeline" in done.stderr
    assert first.wait(1, timeout=60)["n"][...] == 9


def test_a_job_that_ends_in_an_outage_waits_until_its_appends_are_checked(site, make_pool):
    site.pool = pool = make_pool(3)
    site.use_pool(Finish="false")
    away = pool.dir / "away"
    with ThreadPoolExecutor() as threads:
        job = threads.submit(site.python, WRITE + f"""
import pathlib
write("f", "w", 0)
pathlib.Path("{pool.store}").rename("{away}")
write("f", "a", 8); write("f", "a", 9)
pathlib.Path("appended").touch()""")
        wait_until(lambda: (site.dir / "appended").exists() or job.done(), 60, "the appends")
        has_waited = not wait([job], timeout=5).done
        away.rename(pool.store)
        assert has_waited and "waiting for the store" in job.result().stderr
    assert values_in(site, "f", 2) == [0, 8, 9]


def test_an_append_also_waits_for_the_store_if_its_run_was_idle_during_the_rewrite(site, make_pool):
    """An idle run's ledger takes no note. The run is woken before the outage."""
    pool = make_pool(3, "--idle-time", 2)

    def with_first_run(text):
        start = f"import time, tidepool; run = tidepool.results('{pool.store}').runs('f')[0]\n"
        path = f"PYTHONPATH={Path(tidepool.__file__).parents[1]}"
        words = ["env", path, sys.executable, "-c", start + text]
        return f"subprocess.run({words}, check=True, timeout=60)"

    rest = with_first_run("while run.state() != 'idle': time.sleep(0.1)")
    wake = with_first_run(f"tidepool.connect('{pool.file}').open('f', run.run, writer=0, writers=1, "
                          "attributes=run.attributes)")
    append_in_an_outage(site, pool, f"{rest}; other({{'Finish': 'true'}}, 'f', 'w', 1); {wake}", seconds=6)
    assert values_in(site, "f", 1) == [1, 9]


def test_a_run_that_is_left_open_follows_a_program_that_has_rewritten_its_file(site):
    site.use_pool(Finish="false")
    site.python(OTHER + "write('over', 'w', 0); other({}, 'over', 'w', 1, 2); write('over', 'a', 3)")
    assert values_in(site, "over", 2) == [1, 2, 3]


def test_a_reader_goes_on_with_a_run_that_is_restored_while_it_waits(site, make_pool, tmp_path):
    site.pool = pool = make_pool(3)
    site.use_pool()

    def write(number):
        with tidepool.connect(pool.file) as client:
            sim = client.open("f", "r", writer=0, writers=1)
            with sim.step(number) as step:
                step.put("n", number)
        published(pool, "f", number)

    write(0)
    pool.down()
    shutil.copytree(pool.store / "f/r", tmp_path / "backup")
    with ThreadPoolExecutor() as threads:
        reader = threads.submit(site.python, """
with adios2.Stream(io, "f", "r") as file:
    for _ in file.steps(timeout=60):
        print(file.read("n"))
        open("begun", "w")""")
        wait_until((site.dir / "begun").exists, 60, "the first step")
        pool.run("restore", "f", "--from", tmp_path / "backup")
        pool.up()
        write(1)
        pool.run("close", "f", "--run", "r")
        assert reader.result().stdout.split() == ["0", "1"]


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


def test_a_reader_finds_a_run_by_the_name_that_its_writer_gave(site):
    for run, value in ("case", 1), ("case", 2), ("case.2", 3):
        site.use_pool(Run=run)
        site.python(WRITE + f"write('named.bp', 'w', {value})")
    site.use_pool(Run="case")
    assert site.python("""
with adios2.Stream(io, "named.bp", "r") as file:
    print(*(file.read("n") for _ in file.steps()))""").stdout == "2\n"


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


def test_strings_may_have_control_characters(site):
    dumps = []
    for choose in lambda: site.use("BP5"), site.use_pool:
        choose()
        site.python(r"""
with adios2.Stream(io, "controls.bp", "w") as file:
    file.write("phase", "warm\0\0")
    file.write_attribute("banner", '\x1b[1m"Solver"')
    file.write_attribute("lines", ["a", "\x07"])""")
        dumps.append(site.dump("controls.bp"))
    assert dumps[0] == dumps[1] and "\x1b" in "".join(dumps[1])


def test_a_reader_counts_deleted_steps_as_an_append_does(site):
    site.use_pool()
    site.python(WRITE + "write('counted.bp', 'w', 0, 1, 2, 3)")
    site.pool.run("rm", "counted", "--before", 2)
    assert site.python("""
with adios2.Stream(io, "counted.bp", "r") as file:
    print(file.num_steps(), *(file.current_step() for _ in file.steps()))""").stdout == "4 2 3\n"


def test_a_disputed_attribute_does_not_keep_its_earlier_value(site):
    site.use_pool()
    site.python("""
from mpi4py import MPI
adios = adios2.Adios("adios2.xml", MPI.COMM_WORLD)
io = adios.declare_io("output")
with adios2.Stream(io, "stale.bp", "w", MPI.COMM_WORLD) as file:
    for _ in file.steps(2):
        io.remove_all_attributes()
        file.write_attribute("now", str(file.current_step() * (1 + MPI.COMM_WORLD.rank)))
""", ranks=2, check=False)
    assert "now" not in published(site.pool, "stale", 1).attributes
    assert site.python("""
with adios2.Stream(io, "stale.bp", "r") as file:
    print(*("now" in file.available_attributes() for _ in file.steps(2)))""").stdout == "True False\n"


@pytest.mark.parametrize("name, files", [("behind", [("w", 0, 1, 2)]), ("split", [("w", 0, 1), ("a", 2)])])
@pytest.mark.parametrize("skips", [False, True])
def test_a_reader_passes_over_a_deleted_step_only_if_it_is_told_to(site, name, files, skips):
    name += f"-{skips}"
    site.use_pool(Name=name, SkipDeleted=skips)
    site.python(WRITE + "".join(f"write('f', *{file})\n" for file in files))
    first = tidepool.results(site.pool.store).runs(name)[0].run
    done = site.python(f"""
import subprocess
with adios2.Stream(io, "f", "r") as file:
    for _ in file.steps():
        print(file.read("n"))
        subprocess.run({[str(TIDEPOOL), "rm", str(site.pool.dir), name, "--run", first, "--before", "2"]},
                       check=True, capture_output=True)""", check=skips)
    assert done.stdout.split() == (["0", "2"] if skips else ["0"])
    assert skips or "step 1 has expired or been deleted" in done.stderr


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
