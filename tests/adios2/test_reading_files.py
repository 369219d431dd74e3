"""Readers of files that are written anew, appended to, restored or partly deleted."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

import tidepool
from support.adios2_site import OTHER, WRITE
from support.build import TIDEPOOL
from support.processes import wait_until
from support.writing import published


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


def test_a_reader_finds_a_run_by_the_name_that_its_writer_gave(site):
    for run, value in ("case", 1), ("case", 2), ("case.2", 3):
        site.use_pool(Run=run)
        site.python(WRITE + f"write('named.bp', 'w', {value})")
    site.use_pool(Run="case")
    assert site.python("""
with adios2.Stream(io, "named.bp", "r") as file:
    print(*(file.read("n") for _ in file.steps()))""").stdout == "2\n"


def test_a_reader_counts_deleted_steps_as_an_append_does(site):
    site.use_pool()
    site.python(WRITE + "write('counted.bp', 'w', 0, 1, 2, 3)")
    site.pool.run("rm", "counted", "--before", 2)
    assert site.python("""
with adios2.Stream(io, "counted.bp", "r") as file:
    print(file.num_steps(), *(file.current_step() for _ in file.steps()))""").stdout == "4 2 3\n"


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
