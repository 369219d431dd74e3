"""Files that are appended to or closed while the store or the pool is down."""

import sys
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

import tidepool
from support.adios2_site import OTHER, WRITE, values_in
from support.layout import RunPattern
from support.processes import wait_until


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
