"""A default run takes the blocks of one launch, and of no other."""

import shlex

import pytest

import tidepool
from support.build import run_program
from support.launchers import MPICH, MPICH_ON_TWO_HOSTS, OPEN_MPI
from support.processes import free_port, wait_until
from support.writing import published
from writer.ranks import (PRELUDE, assert_passes, assert_quiet, command, environment, in_slurm_job, judged,
                          launch, run, slow_rank, through_ssh, under_mpich, under_srun)


def test_a_job_does_not_complete_the_step_of_one_that_died(shared_pool):
    run(shared_pool, "plain", "start(2); put([0], 0, value=1); sim.flush(); os._exit(1)")
    assert_quiet(run(shared_pool, "plain", "start(2); put([0], 1, value=2); put([0], 0, value=2)"))
    assert published(shared_pool, "plain", 0)["u"][...].tolist() == [2] * 8
    assert [each.steps() for each in tidepool.results(shared_pool.store).runs("plain")] == [[], [0]]


@pytest.mark.parametrize("name, launcher", [("open-mpi", OPEN_MPI), ("mpich", MPICH)])
def test_the_ranks_of_an_mpirun_share_a_run_and_the_next_gets_another(shared_pool, name, launcher):
    launch(launcher, 2, shared_pool, name, "start(2); put([0] * rank, 1, value=1); sim.flush(); os._exit(0)")
    assert_passes(launch(launcher, 2, shared_pool, name, "start(2); put([0], rank, value=2); pool.close()"))
    assert published(shared_pool, name, 0)["u"][...].tolist() == [2] * 8
    assert [each.steps() for each in tidepool.results(shared_pool.store).runs(name)] == [[], [0]]


def test_launches_on_several_machines_that_have_one_address_get_a_run_each(shared_pool):
    def mpiexec(text):
        return launch(judged(MPICH_ON_TWO_HOSTS), 4, shared_pool, "one port", text, MPIEXEC_PORT_RANGE=ports)

    ports = "{0}:{0}".format(free_port())
    mpiexec("start(4); put([0] * (rank > 0), rank, value=1); sim.flush(); os._exit(0)")
    for value in 2, 3:
        assert_passes(mpiexec(f"start(4); put([0], rank, value={value}); pool.close()"))
        assert published(shared_pool, "one port", 0)["u"][...].tolist() == [value] * 16
    assert [each.steps() for each in tidepool.results(shared_pool.store).runs("one port")] == [[], [0], [0]]


def test_without_tidepool_run_a_range_of_ports_is_refused_on_several_machines(shared_pool):
    """MPICH takes the first free port, so the launches of a batch job would all have one address."""
    def mpiexec(launcher):
        return launch([*launcher, "-rmk", "user"], 2, shared_pool, "range", "start(2); put([0], rank)",
                      MPIEXEC_PORT_RANGE=ports, **in_slurm_job())

    ports = f"{free_port()}:65535"
    assert_asks_for_a_name(mpiexec(MPICH_ON_TWO_HOSTS), "cannot tell which launch")
    for launcher in MPICH, MPICH, judged(MPICH_ON_TWO_HOSTS):
        assert_passes(mpiexec(launcher))
    assert [each.steps() for each in tidepool.results(shared_pool.store).runs("range")] == [[0]] * 3


@pytest.mark.parametrize("variable", ["PBS_JOBID", "LSB_JOBID"])
def test_machines_that_lack_the_batch_job_s_variables_share_the_run(shared_pool, tmp_path, variable):
    text = "start(2); put([0], rank)"
    assert_passes(launch(through_ssh(tmp_path), 2, shared_pool, variable, text, **{variable: 47}))
    assert [each.steps() for each in tidepool.results(shared_pool.store).runs(variable)] == [[0]]


@pytest.mark.parametrize("late", [0, 1])
def test_a_launch_fails_unless_every_machine_has_the_run_s_name(shared_pool, tmp_path, late):
    name, text = f"partly-{late}", f"time.sleep(rank == {late}); start(2); put([0], rank)"
    refused = launch(through_ssh(tmp_path), 2, shared_pool, name, text, TIDEPOOL_RUN="ours")
    assert refused.returncode != 0 and "mpirun -x TIDEPOOL_RUN" in refused.stderr
    passed_on = [*through_ssh(tmp_path), "-x", "TIDEPOOL_RUN"]
    assert_passes(launch(passed_on, 2, shared_pool, name, text, TIDEPOOL_RUN="again"))
    assert tidepool.results(shared_pool.store).run(name, "again").steps() == [0]


def test_a_launch_fails_if_its_line_only_mentions_the_run_s_variable(shared_pool, tmp_path):
    text = "start(2); put([0], rank)  # In TIDEPOOL_RUN"
    refused = launch(through_ssh(tmp_path), 2, shared_pool, "mentioned", text, TIDEPOOL_RUN="ours")
    assert refused.returncode != 0 and "mpirun -x TIDEPOOL_RUN" in refused.stderr


def test_a_launch_fails_if_only_one_of_its_programs_gets_the_run_s_name(shared_pool, tmp_path):
    def launch_both(*for_second):
        program = ["-n", 1, *command(shared_pool, "coupled", "start(2); put([0], rank)")]
        return run_program(*through_ssh(tmp_path)[:-2], "--host", "localhost", "-x", "TIDEPOOL_RUN", *program,
                           ":", "--host", "127.0.0.2", "-x", "PYTHONPATH", *for_second, *program,
                           env=environment(TIDEPOOL_RUN="ours"), check=False)

    assert "mpirun -x TIDEPOOL_RUN" in launch_both().stderr
    assert_passes(launch_both("-x", "TIDEPOOL_RUN"))
    assert tidepool.results(shared_pool.store).run("coupled", "ours").steps() == [0]


def assert_asks_for_a_name(rank, cause):
    assert rank.returncode != 0 and cause in rank.stderr and "tidepool run --" in rank.stderr, rank.stderr


def under_flux(rank, job="f1"):
    return dict(under=["sh", "-c", f'FLUX_JOB_ID={job} FLUX_TASK_RANK={rank} "$@"; exit', "flux-shell"],
                RANK=rank, FLUX_JOB_SIZE=2, FLUX_JOB_NNODES=2)


def under_pals(rank, job="a1"):
    return dict(under=["sh", "-c", f'PALS_APID={job} PALS_RANKID={rank} "$@"; exit', "palsd"], RANK=rank,
                PMI_SIZE=2, PALS_LOCAL_SIZE=1)


@pytest.mark.parametrize("name, rank", [
    ("mpich", under_mpich(0, 2)), ("old slurm", under_srun(0, 2, started="")), ("flux", under_flux(0)),
    ("pals", under_pals(0))], ids=["mpich", "old slurm", "flux", "pals"])
def test_a_launch_on_several_machines_that_may_look_like_an_earlier_one_is_refused(shared_pool, name, rank):
    refused = run(shared_pool, f"alike {name}", "start(2); put([0], rank)", **rank)
    assert_asks_for_a_name(refused, "nothing that tells their launch from an earlier one")
    assert not (shared_pool.store / f"alike {name}").exists()


@pytest.mark.parametrize("under", [under_flux, under_pals], ids=["flux", "pals"])
def test_launches_of_one_batch_job_share_no_step(shared_pool, under):
    def rank(number, launch, value):
        text = f"start(2); put([0], rank, value={value}); sim.flush(); os._exit(0)"
        assert_quiet(run(shared_pool, under.__name__, text, **under(number, launch), **in_slurm_job()))

    for each in (0, "first", 1), (1, "second", 2), (0, "second", 2):
        rank(*each)
    assert published(shared_pool, under.__name__, 0)["u"][...].tolist() == [2] * 8


@pytest.mark.parametrize("name, under", [
    ("heads of one name", lambda rank, started: under_mpich(rank, 2) | in_slurm_job(started)),
    ("one job number", lambda rank, started: under_srun(rank, 2, started=started))], ids=["mpich", "srun"])
def test_launches_that_look_alike_but_for_their_jobs_share_no_step(shared_pool, name, under):
    first = "start(2); put([0], rank, value=1); sim.flush(); pause(); os._exit(0)"
    with slow_rank(shared_pool, name, first, **under(0, 1)):
        for rank in 1, 0:
            assert_passes(run(shared_pool, name, "start(2); put([0], rank, value=2)", **under(rank, 2)))
    assert published(shared_pool, name, 0)["u"][...].tolist() == [2] * 8


def machine(rank):
    return under_mpich(rank, 2) | in_slurm_job()


def test_a_late_machine_joins_a_living_rank_that_has_closed_its_connection(shared_pool):
    with slow_rank(shared_pool, "late", "start(2); put([0]); pool.close(); pause()", **machine(0)):
        assert_passes(run(shared_pool, "late", "start(2); put([0], 1)", **machine(1)))
    assert published(shared_pool, "late", 0)


def test_a_machine_joins_its_launch_after_the_others_have_gone_and_the_pool_has_crashed(make_pool):
    pool = make_pool(3)
    assert_passes(run(pool, "jet", "start(2); put([0], 0)", **machine(0)))
    pool.kill()
    pool.up()
    assert_quiet(run(pool, "jet", "start(2); put([0], 1)", **machine(1)))
    assert published(pool, "jet", 0)


def after_exec(pool, name, text):
    return f"os.execve(sys.executable, {command(pool, name, text)!r}, os.environ)"


@pytest.mark.parametrize("execs", [0, 1])
def test_ranks_that_exec_a_second_simulation_keep_it_from_the_first(shared_pool, execs):
    name, text = f"execs-{execs}", "start(2); put([0], rank, value=rank)"
    first, second = (run(shared_pool, name, after_exec(shared_pool, name, text) if rank == execs else text,
                         **under_srun(rank, 2)) for rank in (0, 1))
    assert_passes(first)
    assert_asks_for_a_name(second, "another program has opened")


def test_ranks_that_all_exec_their_simulation_share_its_run(shared_pool):
    text = after_exec(shared_pool, "all exec", "start(2); put([0], rank)")
    assert_passes(launch(MPICH, 2, shared_pool, "all exec", text))
    assert published(shared_pool, "all exec", 0)


def test_ranks_that_exec_share_a_run_if_the_stacks_of_only_some_move(shared_pool):
    text = """
if os.environ["PHASE"] == "1":
    os.execve(sys.executable, sys.orig_argv, os.environ | {"PHASE": "2" * (1 + 99 * rank)})
start(2); put([0], rank)"""
    assert_passes(launch(["setarch", "-R", *MPICH], 2, shared_pool, "fixed stacks", text, PHASE=1,
                         LC_ALL="C.UTF-8"))


def go_idle(pool):
    wait_until(lambda: tidepool.results(pool.store)["jet"].state() == "idle", what="the run to go idle")


@pytest.mark.parametrize("meanwhile", [lambda pool: None, lambda pool: (pool.kill(), pool.up()), go_idle],
                         ids=["nothing", "crash", "idle"])
def test_simulations_of_one_name_that_one_launch_runs_in_turn_are_kept_apart(make_pool, meanwhile):
    pool = make_pool(3, "--idle-time", 2)
    run(pool, "jet", "start(2); put([0], value=1); sim.flush(); os._exit(1)", **under_srun(0, 2))
    run(pool, "jet", "start(2); os._exit(1)", **under_srun(1, 2))
    meanwhile(pool)
    second = run(pool, "jet", "start(2); put([0], 1, value=2)", **under_srun(1, 2))
    assert_asks_for_a_name(second, "as rank 1 of this launch")
    assert tidepool.results(pool.store)["jet"].steps() == []


IN_A_WORKER = """
import multiprocessing
worker = multiprocessing.get_context("fork").Process(target=exec, args=({!r}, globals()))
worker.start(); worker.join()
os._exit(worker.exitcode)"""
CRASHES = {
    "in mid-step": "start(3); put([1], 0); sim.flush(); os._exit(9)",
    "in a worker": IN_A_WORKER.format("start(3); put([1], 0); sim.flush(); os._exit(9)"),
    "after its first output": "os._exit(9)",
    "between two outputs": "start(3); put([0], 0); pool.close(); os._exit(9)"}


@pytest.mark.parametrize("name", CRASHES)
def test_a_program_that_connects_for_each_output_and_crashes_is_kept_from_its_restart(shared_pool, name):
    first = "start(3); put([0], 0); put([0], 2); pool.close()\n"
    crashed = run(shared_pool, name, first + CRASHES[name], **under_srun(0, 2))
    assert crashed.returncode == 9, crashed.stderr
    run(shared_pool, name, "start(3); put([0, 1], 1); sim.flush(); os._exit(9)", **under_srun(1, 2))
    restart = run(shared_pool, name, "start(3); put([1], 2, value=2)", **under_srun(0, 2))
    assert_asks_for_a_name(restart, "another program has opened")


def test_a_seat_is_not_free_once_its_program_has_ended_well(shared_pool):
    assert_passes(run(shared_pool, "in turn", "start(2); put([0], 0)", **under_srun(0, 2)))
    second = run(shared_pool, "in turn", "start(2); put([1], 0)", **under_srun(0, 2))
    assert_asks_for_a_name(second, "another program has opened")
    assert_quiet(run(shared_pool, "in turn", "start(2); put([0], 1)", **under_srun(1, 2)))


def test_a_seat_is_not_free_for_the_program_that_its_process_runs_next(shared_pool):
    second = command(shared_pool, "exec", "start(2); put([0], 1, value=2)")
    text = f"start(2); put([0], 0); sim.flush(); os.execv(sys.executable, {second!r})"
    assert_asks_for_a_name(run(shared_pool, "exec", text, **under_srun(0, 2)), "another program has opened")
    assert tidepool.results(shared_pool.store)["exec"].steps() == []


def test_a_program_keeps_its_seat_though_another_has_asked_for_it(shared_pool):
    text = "start(2); put([0], 0); pool.close(); pause(); start(2); put([0], 1)"
    with slow_rank(shared_pool, "kept", text, **under_srun(0, 2)):
        assert_asks_for_a_name(run(shared_pool, "kept", "start(2)", **under_srun(0, 2)), "another program")
    assert published(shared_pool, "kept", 0)


@pytest.mark.parametrize("name, launcher, variables", [
    ("open-mpi", OPEN_MPI, {}), ("mpich", MPICH, {}), ("srun", [], under_srun(1, 2))])
def test_a_simulation_that_dies_before_all_its_ranks_have_opened_is_kept_from_the_next(
        shared_pool, name, launcher, variables):
    """Rank 1's first program ends before it can open the run."""
    name = f"unopened {name}"
    texts = ["rank and os._exit(1)\nstart(2); put([0], 0, value=1); sim.flush(); os._exit(1)",
             "start(2); put([0], rank, value=2)"]
    script = "".join(shlex.join(command(shared_pool, name, text)) + "; " for text in texts) + "exit"
    job = run_program(*launcher, *(["-n", 2] if launcher else []), "sh", "-c", script,
                      env=environment(**variables), check=False)
    assert_asks_for_a_name(job, "a script or wrapper has started this rank")
    assert not (shared_pool.store / name).exists()


def test_a_wrapper_that_ends_with_exec_is_no_other_program(shared_pool):
    wrapper = ["sh", "-c", 'mkdir -p .; exec env A=1 "$@"', "wrapper"]
    ranks = command(shared_pool, "wrapped", "start(2); put([0], rank)", wrapper)
    assert_passes(run_program(*MPICH, "-n", 2, *ranks, env=environment(), check=False))
    assert published(shared_pool, "wrapped", 0)


def test_a_group_that_mpich_has_spawned_must_name_its_run(shared_pool):
    spawned = dict(under_mpich(0, 2), MPI_LOCALNRANKS=2, PMI_SPAWNED=1)
    assert_asks_for_a_name(run(shared_pool, "spawned", "start(1); put([0])", **spawned), "MPI_Comm_spawn")
    assert_passes(run(shared_pool, "spawned", "start(1, run='first'); put([0])", **spawned))
    assert published(shared_pool, "spawned", 0)


@pytest.mark.parametrize("name, rank", [
    ("srun", under_srun(0, 2)), ("mpich", dict(under_mpich(0, 2), MPI_LOCALNRANKS=2))], ids=["srun", "mpich"])
def test_a_forked_worker_may_outlive_its_rank(shared_pool, name, rank):
    assert_passes(run(shared_pool, f"outlived-{name}", """
parent = os.getpid()
if os.fork() == 0:
    while os.getppid() == parent: time.sleep(0.01)
    start(2); put([0], 1)
else:
    start(2); put([0], 0)""", **rank))
    assert [each.steps() for each in tidepool.results(shared_pool.store).runs(f"outlived-{name}")] == [[0]]


def test_a_launch_that_does_not_give_its_size_has_a_run_too(shared_pool):
    text = "start(2); put([0], int(os.environ['PMI_ID']))"
    assert_passes(launch([*MPICH_ON_TWO_HOSTS, "-pmi-port"], 2, shared_pool, "no size", text, RANK=0))
    assert tidepool.results(shared_pool.store)["no size"].steps() == [0]


def test_the_writers_of_a_launch_with_no_size_stand_for_its_ranks(shared_pool):
    text = """
rank = int(os.environ["PMI_ID"])
sim = tidepool.connect(sys.argv[1]).open(sys.argv[2], writer=rank, writers=2)
for number in range(1 + rank):
    with sim.step(number) as step: step.put("t", 1)"""
    ended = launch([*MPICH, "-pmi-port"], 2, shared_pool, "no size but writers", text, RANK=0)
    assert ended.returncode != 0 and "has not been ended by" in ended.stderr, ended.stderr


@pytest.mark.parametrize("method", ["fork", "spawn", "forkserver"])
def test_the_workers_of_a_rank_are_one_program(shared_pool, method):
    text = f"""
import multiprocessing
for step in 0, 1:
    code = os.environ["PRELUDE"] + f"start(2); put([{{step}}], rank); pool.close()"
    worker = multiprocessing.get_context("{method}").Process(target=exec, args=(code, {{}}))
    worker.start(); worker.join()
    assert worker.exitcode == 0"""
    for rank in 0, 1:
        assert_passes(run(shared_pool, method, text, PRELUDE=PRELUDE, **under_srun(rank, 2)))
    assert tidepool.results(shared_pool.store)[method].steps() == [0, 1]


def test_programs_in_one_batch_job_have_runs_of_their_own(shared_pool):
    def run_of(**variables):
        return run(shared_pool, "batch", "start(); print(sim.run)", **variables).stdout.strip()

    of_step = run_of(**under_srun(0, 2, step=3))
    assert of_step == run_of(**under_srun(1, 2, step=3))
    assert tidepool.results(shared_pool.store).run("batch", "41.3.0").run == of_step
    run_of(**under_srun(0, 2, step=3, started=1))
    with pytest.raises(Exception, match="2 runs of 'batch' begin with"):
        tidepool.results(shared_pool.store).run("batch", "41.3.0")
    assert run_of(SLURM_JOB_ID=41, RANK=0) != run_of(SLURM_JOB_ID=41, RANK=0)


@pytest.mark.parametrize("ending", ["pool.close()", "sim.flush()"])
def test_plain_processes_that_forget_to_name_their_run_are_told(shared_pool, ending):
    for rank in 0, 1:
        forgetful = run(shared_pool, "forgetful", f"start(2); put([0], rank); {ending}", RANK=rank)
        assert forgetful.returncode != 0
        assert f"block {1 - rank} of field 'u'" in forgetful.stderr
        assert "start the job with `tidepool run -- COMMAND`" in forgetful.stderr


def test_plain_processes_share_a_run_that_they_name(shared_pool):
    first = run(shared_pool, "named", "start(2); put([0], 0)", RANK=0, TIDEPOOL_RUN="ours")
    assert (first.returncode, first.stderr) == (0, (
        "tidepool: step 0 of named/ours is missing 1 of its 2 blocks, the first being block 1 of field 'u'. "
        "No later step is published until another process sends the rest\n"))
    assert_quiet(run(shared_pool, "named", "start(2, run='ours'); put([0], 1)", RANK=0, TIDEPOOL_RUN="other"))
    assert tidepool.results(shared_pool.store)["named"].steps() == [0]


def test_threads_share_their_process_s_run_and_a_forked_child_does_not(shared_pool):
    assert_quiet(run(shared_pool, "threads", """
import threading
def write(block):
    start(2); put([0], block); pool.close()
for block in 0, 1:
    thread = threading.Thread(target=write, args=[block]); thread.start(); thread.join()
parents = sim.run
if os.fork() == 0:
    start(2)
    os._exit(sim.run == parents)
assert os.wait()[1] == 0
"""))
    assert [each.steps() for each in tidepool.results(shared_pool.store).runs("threads")] == [[0], []]


def test_connect_expands_a_tilde(shared_pool, monkeypatch):
    monkeypatch.setenv("HOME", str(shared_pool.dir.parent))
    with tidepool.connect("~/pool") as client:
        client.open("home", fields={"u": tidepool.Field((1,), "float32", 1, lossless=True)})
    assert (shared_pool.store / "home").is_dir()
