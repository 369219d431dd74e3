"""Which run a consumer gets, if earlier jobs have written its simulation."""

import os
import sys

import pytest

import tidepool
from open_bugs.expecting import expect, open_bug
from support.build import TIDEPOOL, run_program
from writer.ranks import through_ssh

PRODUCER = """
import sys, tidepool
with tidepool.connect(sys.argv[1] + "/pool.toml") as pool:
    sim = pool.open(sys.argv[2], *sys.argv[4:], writer=0, writers=1)
    with sim.step(0) as step:
        step.put("day", sys.argv[3])
    sim.finish(0)
"""
# If the producer comes last, the consumer starts it once it has had a look.
CONSUMER = """
import subprocess, sys, tidepool
results, name = tidepool.results(sys.argv[1]), sys.argv[2]
if sys.argv[3] == "consumer":
    try:
        sys.exit(f"it got {results.wait(name, timeout=0)}")
    except TimeoutError as error:
        assert "this job has opened no run" in str(error), error
    assert results.wait(name, timeout=0, any_job=True).run == results[name].run
producer = subprocess.Popen(sys.argv[4:])
if sys.argv[3] == "producer":
    producer.wait()
print(*(step["day"][...] for step in results.wait(name, timeout=60).follow(timeout=60)))
sys.exit(producer.wait())
"""
SLURM_JOB = {"SLURM_JOB_ID": "77"}
# For each way: the words before the consumer, the variables of Monday's job and of Tuesday's, and the run.
JOBS = {"run": ([TIDEPOOL, "run", "--"], {}, {}, []),
        "run-named-by-program": ([TIDEPOOL, "run", "--"], {}, {}, ["mine"]),
        "variable": ([], {"TIDEPOOL_RUN": "day-1"}, {"TIDEPOOL_RUN": "day"}, []),
        "slurm-named-by-program": ([], {"TIDEPOOL_RUN": "old"}, SLURM_JOB, ["mine"]),
        "slurm": ([], SLURM_JOB, {"SLURM_JOB_ID": "7"}, []),
        "requeued": ([], SLURM_JOB, SLURM_JOB | {"SLURM_RESTART_COUNT": "1"}, []),
        "pbs": ([], {"PBS_JOBID": "8.server"}, {"PBS_JOBID": "9.server"}, [])}


@pytest.mark.parametrize("first", ["consumer", "producer"])
@pytest.mark.parametrize("job", JOBS)
def test_a_consumer_follows_the_job_that_it_was_started_with(shared_pool, monkeypatch, job, first):
    monkeypatch.delenv("TIDEPOOL_RUN")
    words, monday, tuesday, run = JOBS[job]
    name = f"{job}-{first}"
    producer = sys.executable, "-c", PRODUCER, shared_pool.dir, name
    run_program(*words, *producer, "monday", env=os.environ | monday)
    done = run_program(*words, sys.executable, "-c", CONSUMER, shared_pool.dir, name, first, *producer,
                       "tuesday", *run, env=os.environ | tuesday)
    assert done.stdout == "tuesday\n"


@pytest.mark.parametrize("variable, own, other", [("TIDEPOOL_RUN", "a", "b"),
                                                  ("SLURM_JOB_ID", "42", "41.0.0-5f0c2a91be34")])
def test_a_consumer_passes_over_another_job_s_open_run(shared_pool, monkeypatch, variable, own, other):
    monkeypatch.delenv("TIDEPOOL_RUN")
    opener = "import sys, tidepool; tidepool.connect(sys.argv[1]).open(*sys.argv[2:], writer=0, writers=1)"
    run_program(sys.executable, "-c", opener, shared_pool.file, variable, other)
    monkeypatch.setenv(variable, own)
    results = tidepool.results(shared_pool.store)
    with pytest.raises(TimeoutError, match="this job has opened no run"):
        results.wait(variable, timeout=0)
    assert results.wait(variable, timeout=0, run=other).run == other
    with tidepool.connect(shared_pool.file) as pool:
        pool.open(variable, "mine", writer=0, writers=1)
        assert results.wait(variable, timeout=0).run == "mine"


@open_bug("nothing ties two such processes together")
def test_a_consumer_in_no_job_waits_for_a_producer_that_has_yet_to_begin(shared_pool, monkeypatch):
    monkeypatch.delenv("TIDEPOOL_RUN")
    producer = sys.executable, "-c", PRODUCER, shared_pool.dir, "jobless"
    run_program(*producer, "monday")
    done = run_program(sys.executable, "-c", CONSUMER, shared_pool.dir, "jobless", "consumer", *producer,
                       "tuesday", check=False)
    expect(done.stdout == "tuesday\n", done.stderr)


@pytest.mark.parametrize("variable", ["SLURM_JOB_ID", "PBS_JOBID", "LSB_JOBID"])
def test_a_consumer_passes_over_a_run_that_a_neighbouring_batch_job_has_named(shared_pool, monkeypatch,
                                                                              variable):
    monkeypatch.delenv("TIDEPOOL_RUN")
    monkeypatch.setenv("SLURM_JOB_START_TIME", "1")
    name, results = f"beside {variable}", tidepool.results(shared_pool.store)
    for job in "41", "42":
        monkeypatch.setenv(variable, job)
        with pytest.raises(TimeoutError):
            results.wait(name, timeout=0)
        run_program(sys.executable, "-c", PRODUCER, shared_pool.dir, name, job, f"case-{job}")
    monkeypatch.setenv(variable, "41")
    assert results.wait(name, timeout=0).run == "case-41"


@open_bug("no rank knows the job, so none leaves its note in the run")
def test_a_batch_consumer_finds_a_run_whose_ranks_were_all_started_by_ssh(shared_pool, monkeypatch, tmp_path):
    monkeypatch.delenv("TIDEPOOL_RUN")
    monkeypatch.setenv("LSB_JOBID", "61")
    run_program(*through_ssh(tmp_path)[:-1], "127.0.0.2:1", "-n", 1, sys.executable, "-c", PRODUCER,
                shared_pool.dir, "remote", "today", "case")
    results = tidepool.results(shared_pool.store)
    assert results["remote"].run == "case"
    try:
        results.wait("remote", timeout=0)
    except TimeoutError as error:
        expect(False, str(error))


def test_a_job_that_goes_on_with_a_run_has_it_and_its_windows_too(shared_pool, monkeypatch):
    monkeypatch.delenv("TIDEPOOL_RUN")
    writer = """import sys, numpy, tidepool
sim = tidepool.connect(sys.argv[1]).open("resumed", "case", writer=0, writers=1)
with sim.step(int(sys.argv[2])) as step:
    step.put("u", numpy.ones(2), mean_over=2)"""
    results = tidepool.results(shared_pool.store)
    for job in "51", "52":
        monkeypatch.setenv("SLURM_JOB_ID", job)
        run_program(sys.executable, "-c", writer, shared_pool.file, job)
    assert results.wait("resumed", timeout=0).run == results.wait("resumed.over2", timeout=60).run == "case"
    monkeypatch.setenv("SLURM_JOB_ID", "53")
    with pytest.raises(TimeoutError, match="this job has opened no run"):
        results.wait("resumed.over2", timeout=0)


@pytest.mark.parametrize("name, options, elsewhere", [("exec", ["--exec"], ""),
                                                      ("far", [], "TIDEPOOL_JOB_NOTES=/absent")])
def test_a_consumer_finds_a_run_that_its_producer_has_named(shared_pool, name, options, elsewhere):
    look = "import sys, tidepool; print(tidepool.results(sys.argv[1]).wait(sys.argv[2], timeout=0).run)"
    script = f'{elsewhere} "$0" -c "$1" "$3" "$4" tuesday "$5" && "$0" -c "$2" "$3" "$4"'
    for run in "mine", "another":
        done = run_program(TIDEPOOL, "run", *options, "--", "sh", "-c", script, sys.executable, PRODUCER,
                           look, shared_pool.dir, name, run)
        assert done.stdout == f"{run}\n"


def test_a_consumer_in_no_job_is_told_if_its_run_was_over_before_it_began(shared_pool, monkeypatch):
    monkeypatch.delenv("TIDEPOOL_RUN")
    consumer = sys.executable, "-c", CONSUMER, shared_pool.dir, "told", "producer"
    quick = run_program(*consumer, sys.executable, "-c", PRODUCER, shared_pool.dir, "told", "monday")
    assert (quick.stdout, quick.stderr) == ("monday\n", "")
    late = run_program(*consumer, "true")
    assert late.stdout == "monday\n" and "began before this program and is finished" in late.stderr


def test_a_consumer_in_no_job_follows_a_producer_that_begins_just_after_it(shared_pool, monkeypatch):
    monkeypatch.delenv("TIDEPOOL_RUN")
    run_program(sys.executable, "-c", PRODUCER, shared_pool.dir, "soon", "monday")
    consumer = """import subprocess, sys, threading
producer = subprocess.Popen(sys.argv[2:], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
producer.stdout.readline()
import numpy, tidepool
threading.Timer(0.3, producer.stdin.close).start()
print(*(step["day"][...] for step in tidepool.results(sys.argv[1]).wait("soon").follow(timeout=60)))
sys.exit(producer.wait())"""
    ready = "import sys, tidepool; print(flush=True); sys.stdin.read()"
    done = run_program(sys.executable, "-c", consumer, shared_pool.dir, sys.executable, "-c",
                       ready + PRODUCER, shared_pool.dir, "soon", "tuesday")
    assert (done.stdout, done.stderr) == ("tuesday\n", "")
