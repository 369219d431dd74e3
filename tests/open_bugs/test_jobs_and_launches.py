"""Jobs whose runs are mixed up."""

import re

import pytest

import tidepool
from open_bugs.expecting import expect, open_bug
from support.launchers import MPICH
from support.processes import wait_until
from writer.ranks import PRELUDE, command, judged_job, launch, run, slow_rank, under_mpich, under_srun
from writer.test_ways_out import program

ONE_WRITER = """
pool = tidepool.connect(sys.argv[1])
sim = pool.open(sys.argv[2], writer=0, writers=1)
"""


def expect_no_mixed_step(pool, name):
    wait_until(lambda: not any(each["backlog"] for each in pool.status()["simulations"]
                               if each["name"] == name), what="complete steps to be published")
    for each in tidepool.results(pool.store).runs(name):
        for number in each.steps():
            values = each[number]["u"][...]
            expect(len(set(values)) == 1, f"step {number} of {each.run} holds {values}")


@open_bug("the pool hears the same as from the two machines of one launch")
def test_mpich_launches_whose_heads_have_one_name_share_no_step(shared_pool):
    def rank(value, then=""):
        return shared_pool, "namesakes", f"start(2); put([0], rank, value={value}); sim.flush(); {then}"

    with slow_rank(*rank(1, "pause(); os._exit(0)"), **under_mpich(0, 2)):
        if run(*rank(2), **under_mpich(1, 2)).returncode == 0:  # A refusal mixes nothing.
            expect_no_mixed_step(shared_pool, "namesakes")


@open_bug("all processes under one `tidepool run` get one run")
def test_a_script_that_restarts_its_solver_mixes_no_step(shared_pool):
    judged_job(*(command(shared_pool, "restarted", f"start(2); put([0], rank, value={attempt})",
                         under=["env", f"RANK={rank}"]) for attempt, rank in [(1, 0), (2, 0), (2, 1)]))
    expect_no_mixed_step(shared_pool, "restarted")


@open_bug("the launches give their ranks the same variables")
def test_two_launches_with_one_job_number_and_port_share_no_step(shared_pool):
    def rank(number, value):
        text = f"start(2); put([0], rank, value={value}); sim.flush(); os._exit(0)"
        return run(shared_pool, "renumbered", text, SLURM_SRUN_COMM_PORT=40000, **under_srun(number, 2))

    assert rank(0, 1).returncode == 0
    if rank(1, 2).returncode == 0:  # A refusal mixes nothing.
        expect_no_mixed_step(shared_pool, "renumbered")


UNSENT = {
    "named": "start(3, run='r'); put([0], rank)",
    "stride": "start(run='r'); put([0, 2, 4][rank::2])",
    "absent": "rank or (start(2), put([0], 0))",
    "vanished": "start(2); rank and os._exit(0); put([0], 0)",
    "pmi-port": "start(3); put([0], int(os.environ['PMI_ID']))",
    "forked": program("worker", "put(range(2 - rank), rank)"),
    "spawned": f"""import multiprocessing
text = {PRELUDE + "start(2); put(range(2 - rank), rank); pool.close()"!r}
worker = multiprocessing.get_context("spawn").Process(target=exec, args=(text, {{}}))
worker.start(); worker.join(); sys.exit(worker.exitcode)""",
}


@open_bug("no rank knows that the others will send no more")
@pytest.mark.parametrize("name", UNSENT)
def test_a_plain_launch_fails_for_a_block_that_is_never_sent(shared_pool, name):
    if name == "pmi-port":
        ranks = [launch([*MPICH, "-pmi-port"], 2, shared_pool, name, UNSENT[name], RANK=0)]
    else:
        ranks = [run(shared_pool, name, UNSENT[name], **under_srun(rank, 2)) for rank in (1, 0)]
    if name in ("named", "absent", "pmi-port"):
        assert re.search(rf"step 0 of {name}/\S+ is missing", ranks[-1].stderr)
    statuses = {rank.returncode for rank in ranks}
    assert statuses <= {0, 120}
    expect(120 in statuses, "every rank passed")


@open_bug("a launch shows life only while a rank is connected")
def test_a_late_mpich_machine_joins_a_living_rank_that_has_closed_its_connection(shared_pool):
    first = "start(2); put([0]); pool.close(); time.sleep(2); pause(); os._exit(0)"
    quiet = "os.dup2(os.open(os.devnull, os.O_WRONLY), 2); "
    with slow_rank(shared_pool, "late", quiet + first, **under_mpich(0, 2)):
        late = run(shared_pool, "late", "start(2, open_timeout=10); put([0], 1)", **under_mpich(1, 2))
    expect("earlier launch" not in late.stderr, late.stderr)
    assert late.returncode == 0, late.stderr


def expect_published_or_failed(done, pool, name):
    assert done.stdout == "leaving\n", done.stderr
    expect(done.returncode != 0 or tidepool.results(pool.store)[name].steps(), "the step is lost in silence")
