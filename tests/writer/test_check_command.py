"""`tidepool check` gives the verdict of `tidepool run` on a job that has ended."""

import pytest

import tidepool
from support.build import TIDEPOOL, run_program
from support.launchers import MPICH, MPICH_ON_TWO_HOSTS
from writer.jobs import ONE_STEP, job, launches
from writer.ranks import assert_passes, environment, in_slurm_job, judged, launch, run


def check(pool, *words, **variables):
    return run_program(TIDEPOOL, "check", pool.file, *words, env=environment(**variables), check=False)


def test_it_judges_the_newest_run_or_the_one_that_is_named(shared_pool):
    def write(text):
        assert_passes(launch(judged(MPICH_ON_TWO_HOSTS, "--exec"), 2, shared_pool, "jet", text))
        return tidepool.results(shared_pool.store)["jet"].run

    faulty = write("start(2); rank and os._exit(0); put([0], 0)")
    verdict = check(shared_pool, "jet")
    assert verdict.returncode == 120 and "block 1" in verdict.stderr, verdict.stderr
    whole = write("start(2); put([0], rank); sim.finish(0)")
    verdict = check(shared_pool, "jet")
    assert (verdict.returncode, verdict.stdout) == (0, f"Checking jet/{whole}.\n")
    assert check(shared_pool, "jet", "--run", faulty).returncode == 120


def test_it_finds_all_runs_of_a_batch_job_by_its_number(shared_pool):
    for name, blocks in ("air", 1), ("sea", 2):
        run(shared_pool, name, f"start({blocks}); put([0]); sim.flush(); os._exit(0)", RANK=0,
            **in_slurm_job())
    verdict = check(shared_pool, "--run", "41.")
    assert verdict.returncode == 120 and "of sea/41." in verdict.stderr and "air/41." in verdict.stdout
    assert check(shared_pool, "air", "--run", "41.").returncode == 0


def test_a_requeued_job_does_not_answer_for_its_earlier_attempt(shared_pool):
    for restarts, blocks in (0, 2), (1, 1):
        attempt = dict(SLURM_JOB_ID=52, SLURM_RESTART_COUNT=restarts)
        run(shared_pool, "requeued", f"start({blocks}); put([0])", judged([], "--exec"), RANK=0, **attempt)
        assert check(shared_pool, "--run", "52.", **attempt).returncode == (0 if restarts else 120)
    assert check(shared_pool, "--run", "52.").returncode == 120


@pytest.mark.parametrize("name, ending, status", [("outputs", "", 120), ("cases", "sim.finish({0})", 0)])
def test_it_too_tells_of_launches_that_have_split_a_simulation(shared_pool, name, ending, status):
    script = launches(shared_pool, name, MPICH, *((ONE_STEP + ending).format(step) for step in (0, 1)))
    assert_passes(job(*judged(script, "--exec")))
    for words in [name], [name, "--run", "run"]:
        verdict = check(shared_pool, *words)
        assert (verdict.returncode, "2 launches" in verdict.stderr) == (status, status != 0), verdict.stderr


@pytest.mark.parametrize("words", [[], ["none"], ["--run", "none"]])
def test_it_does_not_pass_a_job_that_it_cannot_find(shared_pool, words):
    assert check(shared_pool, *words).returncode == 1


def test_a_pool_that_does_not_answer_is_no_verdict(make_pool):
    pool = make_pool(3)
    pool.down()
    assert check(pool, "jet").returncode == 75


@pytest.mark.parametrize("words, status", [(["sh", "-c", "exit 7"], 7), (["no-such-launcher"], 127)])
def test_with_exec_the_job_keeps_its_status_and_leaves_no_folder(tmp_path, words, status):
    ended = run_program("env", f"TMPDIR={tmp_path}", *judged(words, "--exec"), check=False)
    assert ended.returncode == status and not list(tmp_path.iterdir())
