"""Random pairs of real launches of one simulation, of which some ranks are absent or killed, mix no step."""

import os
import random
import shlex

import pytest

import tidepool
from support.build import run_program
from support.launchers import MPICH, MPICH_ON_TWO_HOSTS, OPEN_MPI
from support.processes import wait_until
from writer.ranks import command, environment, judged, through_ssh

RANKS = 2
STEPS = 2
# What a rank does. It ends well after "all" or "none".
FATES = {
    "all": f"start({RANKS}); put(range({STEPS}), rank, value=value); sim.flush()",
    "none": "pass",
    "killed": f"start({RANKS}); put([0], rank, value=value); sim.flush(); os.kill(os.getpid(), 9)",
    "stillborn": "time.sleep(0.5); os.kill(os.getpid(), 9)",
}
KINDS = ["open-mpi", "open-mpi through ssh", "mpich", "mpich on two hosts", "plain"]
JOBS = ["none", "one each", "one for both"]


def launch_line(pool, name, kind, value, fates, tmp_path):
    text = f"value = {value}; exec({[FATES[fate] for fate in fates]!r}[rank])"
    if kind == "plain":
        ranks = (shlex.join(command(pool, name, text, ["env", f"RANK={rank}"])) for rank in range(RANKS))
        return ["sh", "-c", " & ".join(ranks) + " & wait"]
    launcher = {"open-mpi": OPEN_MPI, "open-mpi through ssh": through_ssh(tmp_path), "mpich": MPICH,
                "mpich on two hosts": MPICH_ON_TWO_HOSTS}[kind]
    return [*launcher, "-n", RANKS, *command(pool, name, text)]


def shell_line(words):
    return shlex.join(map(str, words))


@pytest.mark.parametrize("seed", range(int(os.environ.get("TIDEPOOL_PAIRS", len(KINDS) * len(JOBS)))))
def test_two_launches_mix_no_step(shared_pool, tmp_path, seed):
    chance, name = random.Random(seed), f"pair-{seed}"
    kind, jobs = KINDS[seed % len(KINDS)], JOBS[seed % len(JOBS)]
    kinds = [kind, chance.choice([kind, kind, chance.choice(KINDS)])]
    # The first leaves a block unsent, and the second sends it.
    absent = chance.randrange(RANKS)
    fates = [[chance.choice(choices if rank == absent else others) for rank in range(RANKS)]
             for choices, others in [(["none", "stillborn"], ["all", "killed"]),
                                     (["all", "all", "killed"], ["all", *FATES])]]
    lines = [launch_line(shared_pool, name, kinds[n], n + 1, fates[n], tmp_path) for n in (0, 1)]
    # Plain processes of one job that live at the same time are one launch.
    at_once = chance.random() < 0.4 and (kinds, jobs) != (["plain"] * 2, "one for both")
    first, second = (shell_line(judged(line) if jobs == "one each" else line) for line in lines)
    script = ["sh", "-c", f"{first} {'&' if at_once else ';'} {second}; wait"]
    print(kinds, jobs, fates, at_once)
    ended = run_program(*judged(script) if jobs == "one for both" else script, env=environment(), check=False)
    print(ended.stderr)

    wait_until(lambda: not any(each["backlog"] for each in shared_pool.status()["simulations"]
                               if each["name"] == name), what="complete steps to be published")
    results = tidepool.results(shared_pool.store)
    found = [run[number]["u"][...].tolist() for run in (results.runs(name) if name in results else [])
             for number in run.steps()]
    assert all(values == [2] * 4 * RANKS for values in found), found
    has_no_run = jobs == "none" and kinds[1] in ("plain", "mpich on two hosts")
    is_second_attempt = (kinds, jobs) == (["plain"] * 2, "one for both")
    if fates[1] == ["all"] * RANKS and not has_no_run and not is_second_attempt:
        assert len(found) == STEPS
