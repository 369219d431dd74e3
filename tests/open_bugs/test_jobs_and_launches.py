"""Jobs whose runs are mixed up, and wrong verdicts of `tidepool run`."""

import shlex

import pytest

import tidepool
from faults.rig.network import namespaces_unavailable
from open_bugs.expecting import expect, open_bug
from support.build import TIDEPOOL, run_program
from support.processes import wait_until
from writer.ranks import command, environment, judged, run, slow_rank, through_ssh, under_mpich

ONE_WRITER = """
pool = tidepool.connect(sys.argv[1])
sim = pool.open(sys.argv[2], writer=0, writers=1)
"""


def job(*commands, options=(), **variables):
    """Runs the commands in turn, under one `tidepool run`."""
    script = "\n".join(shlex.join(map(str, words)) for words in commands)
    return run_program(*judged(["sh", "-c", script], *options), env=environment(**variables), check=False)


def expect_verdict_of_loss(done):
    expect(done.returncode != 0, f"the job passed: {done.stderr}")
    assert done.returncode == 120, done.stderr


def expect_no_mixed_step(pool, name):
    wait_until(lambda: not any(each["backlog"] for each in pool.status()["simulations"]
                               if each["name"] == name), what="complete steps to be published")
    for each in tidepool.results(pool.store).runs(name):
        for number in each.steps():
            values = each[number]["u"][...]
            expect(len(set(values)) == 1, f"step {number} of {each.run} holds {values}")


@pytest.fixture
def elsewhere(tmp_path):
    """Starts a command with an empty tmp_path, as another machine has its own temporary folder."""
    if reason := namespaces_unavailable():
        pytest.skip(reason)
    return ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"', tmp_path]


@open_bug("a machine joins the newest living launch whose head has that host name and port")
def test_mpich_launches_whose_heads_have_one_name_share_no_step(shared_pool):
    def program(value, then=""):
        return shared_pool, "namesakes", f"start(2); put([0], rank, value={value}); sim.flush(); {then}"

    stay = "pause(); os._exit(0)"
    with slow_rank(*program(1, stay), **under_mpich(0, 2)), slow_rank(*program(2, stay), **under_mpich(0, 2)):
        if run(*program(1), **under_mpich(1, 2)).returncode == 0:  # A refusal mixes nothing.
            wait_until(lambda: any(each.steps() for each in
                                   tidepool.results(shared_pool.store).runs("namesakes")))
    expect_no_mixed_step(shared_pool, "namesakes")


@open_bug("all processes under one `tidepool run` get one run")
def test_a_script_that_restarts_its_solver_mixes_no_step(shared_pool):
    job(*(command(shared_pool, "restarted", f"start(2); put([0], rank, value={attempt})",
                  under=["env", f"RANK={rank}"]) for attempt, rank in [(1, 0), (2, 0), (2, 1)]))
    expect_no_mixed_step(shared_pool, "restarted")


@open_bug("ranks that lack the script's TIDEPOOL_RUN fall back on the job's name")
def test_a_name_that_reaches_only_some_ranks_of_a_job_does_not_split_their_launch(shared_pool, tmp_path):
    launcher = ["env", "TIDEPOOL_RUN=case-1", *through_ssh(tmp_path), "-n", 2]
    done = job(command(shared_pool, "split", "start(2); os.write(1, f'{sim.run} '.encode())", launcher))
    runs = done.stdout.split()
    expect(len(set(runs)) < 2, f"one launch opened {runs}")
    assert len(runs) == 2 or "TIDEPOOL_RUN" in done.stderr, done.stderr


@open_bug("a launch shows life only while a rank is connected")
def test_a_late_mpich_machine_joins_a_living_rank_that_has_closed_its_connection(shared_pool):
    first = "start(2); put([0]); pool.close(); time.sleep(2); pause(); os._exit(0)"
    quiet = "os.dup2(os.open(os.devnull, os.O_WRONLY), 2); "
    with slow_rank(shared_pool, "late", quiet + first, **under_mpich(0, 2)):
        late = run(shared_pool, "late", "start(2, open_timeout=10); put([0], 1)", **under_mpich(1, 2))
    expect("earlier launch" not in late.stderr, late.stderr)
    assert late.returncode == 0, late.stderr


@open_bug("a closed run passes if its unpublished steps have all their blocks")
def test_a_job_fails_for_a_faulty_step_of_a_run_that_it_has_closed(shared_pool):
    overlapping = "start(2); put([0], rank, shift=-rank); sim.flush(); os._exit(0)"
    ranks = (command(shared_pool, "closed", overlapping, ["env", f"RANK={rank}"]) for rank in (0, 1))
    done = job(*ranks, [TIDEPOOL, "close", shared_pool.dir, "closed"])
    assert tidepool.results(shared_pool.store)["closed"].steps() == []
    expect_verdict_of_loss(done)


@open_bug("the rank leaves the verdict to `tidepool run`, which never hears of its run")
def test_a_job_fails_for_a_missing_block_of_a_simulation_on_another_machine(shared_pool, elsewhere, tmp_path):
    expect_verdict_of_loss(job(command(shared_pool, "air", "start(); put([0])"),
                               command(shared_pool, "sea", "start(2); put([0])", elsewhere),
                               RANK=0, TMPDIR=tmp_path))


@open_bug("--pool finds an idle run only if it holds unpublished blocks")
def test_a_job_fails_for_unsent_steps_of_a_run_that_has_gone_idle(make_pool, elsewhere, tmp_path):
    pool = make_pool(3, "--idle-time", 2)
    rank = f"""start(); put([0]); sim.finish(3); pool.close()
import json, subprocess
status = [{str(TIDEPOOL)!r}, "status", sys.argv[1], "--json"]
while any(each["ledger"] for each in json.loads(subprocess.check_output(status))["simulations"]):
    time.sleep(0.2)
time.sleep(5)"""
    expect_verdict_of_loss(job(command(pool, "idle", rank, elsewhere), options=["--pool", pool.file],
                               RANK=0, TMPDIR=tmp_path))


def expect_published_or_failed(done, pool, name):
    assert done.stdout == "leaving\n", done.stderr
    expect(done.returncode != 0 or tidepool.results(pool.store)[name].steps(), "the step is lost in silence")


@open_bug("SystemExit abandons the step, and an abandoned step is no loss")
def test_an_exit_inside_a_step_does_not_lose_it_in_silence(shared_pool):
    done = run(shared_pool, "exited", ONE_WRITER + """
with pool, sim.step(0) as step:
    step.put("residual", 0.1)
    print("leaving")
    sys.exit(0)""", judged())
    expect_published_or_failed(done, shared_pool, "exited")
