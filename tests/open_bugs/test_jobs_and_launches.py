"""Jobs whose runs are mixed up."""

import re
import shlex

import pytest

import tidepool
from open_bugs.expecting import expect, open_bug
from support.build import run_program
from support.launchers import MPICH
from support.processes import wait_until
from writer.ranks import PRELUDE, command, environment, judged, launch, run, under_srun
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


@open_bug("a program that has not loaded the library looks like any tool of a rank's script")
def test_a_solver_that_fails_before_it_loads_the_library_mixes_no_step_with_its_restart(shared_pool):
    """That is rank 1's first program. Rank 0's script does not try again."""
    dies = "import os; os.environ['PMI_RANK'] == '1' and exit(1)"
    first, second = (shlex.join(command(shared_pool, "restarted", f"start(2); put([0], rank, value={value})",
                                        first=before))
                     for value, before in [(1, dies), (2, "")])
    run_program(*judged(MPICH), "-n", 2, "sh", "-c", f"{first} || {second}", env=environment(), check=False)
    expect_no_mixed_step(shared_pool, "restarted")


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


def expect_published_or_failed(done, pool, name):
    assert done.stdout == "leaving\n", done.stderr
    expect(done.returncode != 0 or tidepool.results(pool.store)[name].steps(), "the step is lost in silence")
