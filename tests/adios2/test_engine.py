"""What the engine does beyond BP5: bounds, runs, streams and refusals."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import tidepool
from support.adios2_site import WRITE, values_in
from support.build import BUILD
from support.layout import RunPaths, RunPattern
from support.processes import wait_until
from support.writing import published


def test_what_cannot_be_stored_is_refused(site):
    site.use_pool(Name="refused")
    errors = site.compiled("adios2_write_all", "refused").splitlines()
    causes = ("span", "memory selection", "long double", "6 axes", "slowest", "global value", "Flush",
              "not ended")
    for error, cause in zip(errors, causes, strict=True):
        assert cause in error
    assert set(published(site.pool, "refused", 0)) == {"adios2", "kept"}


@pytest.mark.parametrize("parameters, cause", [
    ({"Pool": ""}, "needs the parameter Pool"),
    ({"Pool": "absent.toml"}, "absent.toml"),
    ({"AbsError": "u:1e-3x"}, 'but has "1e-3x"'),
    ({"AbsError": "1", "RelError": "0.1"}, "already have a bound"),
    ({"AbsError": "1 u:0,v:1e-3"}, "spaces between"),
    ({"Codec": "zip"}, "one of fast, small, best, wave"),
])
def test_a_bad_parameter_is_named(site, parameters, cause):
    site.use_pool(**parameters)
    done = site.python(WRITE + "write('bad.bp', 'w', 1)", check=False)
    assert done.returncode == 1 and cause in done.stderr


def test_bounds(site):
    site.use_pool(abserror="fields/*:1e-2  fields/exact:0", RelError="rho:1e-3", Codec="Small")
    site.python("""
values = np.sin(np.arange(4096.0))
with adios2.Stream(io, "bounds.bp", "w") as file:
    for name in "fields/u", "fields/exact", "rho", "other":
        file.write(name, values, [4096], [0], [4096])
    file.write("zfp", values, [4096], [0], [4096], [("zfp", {"accuracy": "0.25"})])
    file.write("fields/id", np.arange(9), [9], [0], [9])
""")
    step = published(site.pool, "bounds", 0)
    assert {name: (each.info.bound, each.info.error) for name, each in step.items() if each.info.error} == {
        "fields/u": ("absolute", 1e-2), "rho": ("range-relative", 1e-3), "zfp": ("absolute", 0.25)}
    assert 1e-6 < abs(step["fields/u"][...] - step["other"][...]).max() <= 1e-2


def test_writers_are_the_ranks_of_the_files_communicator(site):
    site.use_pool()
    site.python("""
from mpi4py import MPI
world = MPI.COMM_WORLD
parallel = adios2.Adios("adios2.xml", world)
group = world.Split(world.rank % 2, -world.rank)
with adios2.Stream(parallel.declare_io("output"), f"group{world.rank % 2}.bp", "w", group) as file:
    file.write("who", np.array([world.rank]), [], [], [1])
""", ranks=3)
    assert published(site.pool, "group0", 0)["who/local"][...].tolist() == [2, 0]
    assert published(site.pool, "group1", 0)["who/local"][...].tolist() == [1]


def test_files_of_one_io_stay_apart(site):
    site.use_pool()
    site.python("""
files = [io.open(f"{name}.bp", adios2.bindings.Mode.Write) for name in ("right", "left")]
variable = io.define_variable("n", np.array(0))
for value, file in enumerate(files):
    file.put(variable, np.array(value))
for file in files:
    file.close()
""")
    assert values_in(site, "right", 0) == [0] and values_in(site, "left", 0) == [1]


def test_appending_and_writing_anew(site):
    site.use_pool()
    site.python(WRITE + "write('log.bp', 'w', 9, 9, 9, 9); write('log.bp', 'w', 1); write('log.bp', 'a', 2)")
    assert values_in(site, "log", 1) == [1, 2]
    site.python(WRITE + "write('log.bp', 'a', 3, 4); write('fresh.bp', 'a', 7)")
    assert values_in(site, "log", 3) == [1, 2, 3, 4] and values_in(site, "fresh", 0) == [7]
    site.use_pool(AppendAfterSteps=2)
    site.python(WRITE + "write('log.bp', 'a', 5)")
    assert values_in(site, "log", 2) == [1, 2, 5]


def test_a_file_for_each_step(site):
    script = WRITE + "for n in range(3): write(f'out{n}.bp', 'w', n)"
    site.use_pool(Name="clash")
    assert '"out1.bp" would replace "out0.bp"' in site.python(script, check=False).stderr
    assert values_in(site, "clash", 0) == [0]
    site.use_pool(Name="joined", Finish="false")
    site.python(script)
    assert values_in(site, "joined", 2) == [0, 1, 2]
    assert len(tidepool.results(site.pool.store).runs("joined")) == 1


def test_overlapping_blocks_fail_the_program(site):
    site.use_pool()
    done = site.python("""
with adios2.Stream(io, "twice.bp", "w") as file:
    for start in 0, 2:
        file.write("u", np.ones(4), [6], [start], [4])
""", check=False)
    assert done.returncode != 0 and "overlap" in done.stderr


def test_a_reader_follows_a_run_of_the_native_interface(site):
    site.use_pool()
    velocity = np.arange(24.0).reshape(2, 4, 3)
    script = """
from adios2.bindings import StepStatus
with adios2.Stream(io, "native", "r") as file:
    assert file.begin_step(timeout=0.01) == StepStatus.NotReady
    open("seen", "w").close()
    while file.begin_step() == StepStatus.OK:
        print(file.read("v", [1, 2, 1], [1, 2, 2]).tolist(), file.read("level1/v").shape,
              file.read("ions/x").tolist(), file.read_attribute("v/long_name"))
        open(f"seen{file.current_step()}", "w").close()
        file.end_step()
"""
    with ThreadPoolExecutor() as threads, tidepool.connect(site.pool.file) as pool:
        reader = threads.submit(site.python, script)
        for number, sign in (10, "seen"), (25, "seen0"):
            wait_until(lambda: (site.dir / sign).exists() or reader.done(), timeout=60, what=sign)
            if number == 10:
                sim = pool.open("native", writer=0, writers=1)
            with sim.step(number) as step:
                step.put("v", velocity, components=3, attributes={"long_name": "Velocity"})
                step.put("v", velocity, start=(0, 0), shape=(4, 8), components=3, level=1)
                step.append("ions", {"x": [number / 2]})
        sim.finish(25)
    assert reader.result().stdout.splitlines() == [
        f"{velocity[1:, 2:, 1:].tolist()} (4, 8, 3) [{x}] Velocity" for x in (5.0, 12.5)]


def test_appending_waits_for_steps_that_are_saved_and_unpublished(site):
    site.use_pool(Finish="false")
    site.python(WRITE + "write('behind.bp', 'w', 0)")
    first = published(site.pool, "behind", 0).run
    blocker = RunPaths(site.pool.store, "behind", first).step(1)
    blocker.write_text("A file in the place of a step's folder keeps it from being published.")
    with tidepool.connect(site.pool.file) as pool:
        sim = pool.open("behind", first, writer=0, writers=1, attributes={"adios2_mode": "Write"})
        for number in 1, 2:
            with sim.step(number) as step:
                step.put("n", number)
        sim.flush()
        site.use_pool(OpenTimeoutSecs=5)
        refused = site.python(WRITE + "write('behind.bp', 'a', 9)", check=False)
        blocker.unlink()
        assert refused.returncode == 1 and "has yet to publish" in refused.stderr
        site.use_pool(OpenTimeoutSecs=120)
        site.python(WRITE + "write('behind.bp', 'a', 3)")
    assert values_in(site, "behind", 3) == [0, 1, 2, 3]


def test_appending_counts_deleted_steps(site):
    site.use_pool()
    site.python(WRITE + "write('thinned.bp', 'w', 0, 1)")
    published(site.pool, "thinned", 1)
    site.pool.run("rm", "thinned", "--before", 2)
    site.python(WRITE + "write('thinned.bp', 'a', 2)")
    assert tidepool.results(site.pool.store)["thinned"].wait(0, timeout=120).number == 2


def test_a_reader_passes_steps_that_are_deleted_before_it_reaches_them(site):
    site.use_pool(SkipDeleted=True)
    site.python(WRITE + "write('passed.bp', 'w', 0, 1, 2, 3)")
    published(site.pool, "passed", 3)
    remove = [str(BUILD / "bin/tidepool"), "rm", str(site.pool.store), "passed", "--before", "3"]
    assert site.python(f"""
import subprocess
with adios2.Stream(io, "passed.bp", "r") as file:
    for _ in file.steps():
        print(file.read("n"))
        subprocess.run({remove}, check=True, capture_output=True)
""").stdout.split() == ["0", "3"]


def test_a_reader_gets_the_steps_that_a_run_publishes_after_its_restart_has_opened(site):
    site.use_pool()
    script = """
with adios2.Stream(io, "late", "r") as file:
    for _ in file.steps():
        print(file.read("n"))
        open("seen", "w").close()
"""

    def write(sim, number):
        with sim.step(number) as step:
            step.put("n", number)
        tidepool.results(site.pool.store).run("late", sim.run).wait(number, timeout=120)

    with ThreadPoolExecutor() as threads, tidepool.connect(site.pool.file) as pool:
        first, second = (pool.open("late", run, writer=0, writers=1) for run in "ab")
        write(first, 0)
        reader = threads.submit(site.python, script)
        wait_until(lambda: (site.dir / "seen").exists() or reader.done(), timeout=120)
        write(first, 1)
        write(second, 2)
        second.finish(2)
    assert reader.result().stdout.split() == ["0", "1", "2"]


def test_appending_keeps_what_another_program_has_appended_meanwhile(site):
    site.use_pool()
    other = "import adios2, numpy as np; adios = adios2.Adios('adios2.xml'); io = adios.declare_io('output')"
    other += WRITE + "io.set_parameter('Run', 'other'); write('turns.bp', 'a', 2, 3)"
    site.python(WRITE + f"""
import subprocess, sys
write("turns.bp", "w", 0, 1)
subprocess.run([sys.executable, "-c", {other!r}], check=True)
write("turns.bp", "a", 4)
""")
    assert values_in(site, "turns", 4) == [0, 1, 2, 3, 4]


def test_appending_keeps_all_steps_if_there_are_fewer_than_it_is_told_to_keep(site):
    site.use_pool(AppendAfterSteps=100)
    for value in range(3):
        site.python(WRITE + f"write('few.bp', 'a', {value})")
    assert values_in(site, "few", 2) == [0, 1, 2]


def test_a_deferred_array_is_read_at_a_data_write(site):
    site.use_pool()
    site.python("""
io, Mode = io.impl, adios2.bindings.Mode
file, buffer = io.Open("reused.bp", Mode.Write), np.zeros(1 << 19)
file.BeginStep()
for value, name in enumerate("abc", 1):
    file.Put(io.DefineVariable(name, buffer, [buffer.size], [0], [buffer.size], True), buffer, Mode.Deferred)
    buffer[:] = value
    file.PerformDataWrite()
file.Close()
""")
    step = published(site.pool, "reused", 0)
    assert [set(step[name][...]) for name in "abc"] == [{1}, {2}, {3}]


def test_a_name_beats_a_pattern_and_of_equal_patterns_the_tighter_wins(site):
    script = """
with adios2.Stream(io, "named.bp", "w") as file:
    for name in "T", "ux", "uy", "vy", "w[0]":
        file.write(name, np.ones(4), [4], [0], [4])
"""
    site.use_pool(AbsError="*:1 *T*:2 T:0 u*:3 ux:5 *y:4 v*:6 w[0]:7")
    site.python(script)
    assert {name: field.info.error for name, field in published(site.pool, "named", 0).items()} == {
        "adios2": 0, "T": 0, "ux": 5, "uy": 3, "vy": 4, "w[0]": 7}
    site.use_pool(AbsError="u*:3", RelError="*y:0.1")
    assert '"uy" has bounds of two kinds' in site.python(script, check=False).stderr


def test_a_run_outlasts_a_failed_step_and_a_dispute(site):
    site.use_pool()
    done = site.python("""
import contextlib, glob, time
from mpi4py import MPI
adios = adios2.Adios("adios2.xml", MPI.COMM_WORLD)
io, Mode = adios.declare_io("output").impl, adios2.bindings.Mode
io.DefineAttribute("title", "jet")
io.DefineAttribute("date", str(MPI.COMM_WORLD.rank))
file, large = io.Open("troubled.bp", Mode.Write), "x" * (4 << 20)
io.DefineAttribute("large", large)
for _ in range(2):
    file.BeginStep()
    with contextlib.suppress(RuntimeError):
        file.EndStep()
    io.RemoveAttribute("large")
while not glob.glob("{MANIFESTS}/*"):
    time.sleep(0.05)
file.BeginStep()
file.Close()
""".replace("{MANIFESTS}", str(RunPattern(site.pool.store, "troubled").manifests)), ranks=2, check=False)
    assert "disagree on attribute 'date'" in done.stderr
    steps = list(tidepool.results(site.pool.store)["troubled"].follow(timeout=20))
    assert [step.attributes for step in steps] == [{"title": "jet", "adios2_mode": "Write"}] * 2
