"""`tidepool run` gives the verdict on a job that none of its ranks can give."""

import pytest

from support.build import TIDEPOOL
from support.launchers import MPICH
from writer.jobs import IN_WORKERS, job, script, steps
from writer.ranks import assert_quiet, assert_told, judged, launch, run, slow_rank


def test_a_job_is_checked_if_tmpdir_does_not_exist(shared_pool, tmp_path):
    ended = run(shared_pool, "no tmp", "start(2); put([0])", judged(), RANK=0, TMPDIR=tmp_path / "no")
    assert ended.returncode == 120 and "block 1" in ended.stderr, ended.stderr


# What two ranks do that each end with 0, and what their job is told.
SILENT = {
    "a named run": ("start(3, run='r'); put([0], rank)", "step 0 of .*/r is missing .*block 2"),
    "a forgotten stride": ("start(); put([0, 2, 4][rank::2])", "step 1 of .* no blocks.*step_stride"),
    "a rank that never opens": ("rank or (start(2), put([0], 0))", "step 0 of .*block 1"),
    "workers": (IN_WORKERS, "step 1 of .*block 1"),
    "a rank that vanishes": ("start(2); rank and os._exit(0); put([0], 0)", "step 0 of .*block 1"),
    "an overlap that nobody awaits":
        ("start(2); put([0], rank, shift=-rank)\ntry: sim.flush()\nfinally: os._exit(0)", "overlap"),
    "an end that nobody reaches": ("start(2); put([0], rank); sim.finish(1)", "step 1 of .* has no blocks"),
}


@pytest.mark.parametrize("name", SILENT)
def test_a_job_whose_ranks_all_pass_fails_if_a_step_cannot_be_published(shared_pool, name):
    text, cause = SILENT[name]
    ended = launch(judged(MPICH), 2, shared_pool, name, text)
    assert ended.returncode == 120
    assert_told(ended, f"^tidepool run: .*{cause}.*\n$")


def test_a_launch_with_no_size_fails_if_a_step_cannot_be_published(shared_pool):
    text = "start(3); put([0], int(os.environ['PMI_ID']))"
    assert_told(launch(judged([*MPICH, "-pmi-port"]), 2, shared_pool, "sizeless", text, RANK=0), "block 2")


def test_it_asks_the_pool_for_the_runs_of_other_machines(make_pool):
    """Ranks there cannot see its folder. The run goes idle before the job ends."""
    pool = make_pool(3, "--idle-time", 1)
    token = pool.token("alice")
    elsewhere = ["env", "TIDEPOOL_JOB_NOTES=/nowhere"]
    text = "start(2); put([0], 0)"
    unchecked = run(pool, "unchecked", text, under=judged(elsewhere))
    assert unchecked.returncode == 0 and "pass --pool" in unchecked.stderr
    text = f"""sys.argv[1] = "{token}"; {text}; pool.close()
while tidepool.results("{pool.store}")["jet"].state() != "idle": time.sleep(0.1)"""
    assert_told(run(pool, "jet", text, under=judged(elsewhere, "--pool", token)), "step 0 of jet/.*block 1")


def test_a_run_that_it_cannot_find_does_not_end_in_silence(shared_pool):
    """The rank cannot see its folder, and names its own run."""
    elsewhere = judged(["env", "TIDEPOOL_JOB_NOTES=/nowhere"], "--pool", shared_pool.file)
    said = run(shared_pool, "unfound", "start(2, run='r'); put([0], 0)", under=elsewhere).stderr
    assert "nothing was checked" in said and "block 1" in said


def test_a_job_is_not_failed_for_the_block_of_another_that_has_the_run_open(shared_pool):
    opening = "start(2, run='r'); "
    with slow_rank(shared_pool, "coupled", opening + "pause(); put([0], 1)", judged(), RANK=0):
        first = run(shared_pool, "coupled", opening + "put([0], 0)", under=judged())
        assert first.returncode == 0 and "block 1" in first.stderr, first.stderr
    assert steps(shared_pool, "coupled") == [[0]]


def test_it_names_a_disputed_label_that_no_rank_has_waited_for(shared_pool):
    text = "start(2); put([0], 0, time=0); put([0], 1, time=1)\ntry: sim.flush()\nfinally: os._exit(0)"
    ended = run(shared_pool, "disputed", text, under=judged())
    assert ended.returncode == 0 and "disagree on the time" in ended.stderr, ended.stderr


def test_a_job_may_close_or_delete_its_run(shared_pool):
    def write(name, puts, *commands):
        then = "\n".join(f"{TIDEPOOL} {words} >/dev/null 2>&1" for words in commands)
        return job(*judged(), *script(shared_pool, name, f"start(2); {puts}", then=then), RANK=0)

    close = f"close {shared_pool.dir}"
    assert_quiet(write("whole", "put([0], 0); put([0], 1)", f"{close} whole"))
    assert_told(write("half", "put([0], 0)", f"{close} half"), "closed before its step 0 was published")
    assert_quiet(write("gone", "put([0], 0)", f"{close} gone", f"rm {shared_pool.dir} gone --all"))


def test_a_pool_that_does_not_answer_is_no_verdict(make_pool):
    pool = make_pool(3)
    stop = f"{TIDEPOOL} down {pool.dir}"
    ended = job(*judged(), *script(pool, "jet", "start(); put([0])", then=stop), RANK=0)
    assert ended.returncode == 75 and "cannot check that jet/" in ended.stderr, ended.stderr
