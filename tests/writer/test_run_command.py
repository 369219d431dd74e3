"""`tidepool run` starts a job as it was given, and gives it a fresh run."""

import os
import shlex
import subprocess
import sys

import pytest

import tidepool
from support.launchers import MPICH, MPICH_ON_TWO_HOSTS, OPEN_MPI
from writer.jobs import IN_WORKERS, ONE_STEP, job, launches, script, steps
from writer.ranks import assert_quiet, assert_told, command, judged, launch, run, through_ssh


@pytest.mark.parametrize("name, launcher", [("open-mpi", OPEN_MPI), ("mpich", MPICH)])
def test_ranks_may_start_a_program_for_each_output_and_each_job_has_its_own_run(shared_pool, name, launcher):
    """Rank 1 sends all its steps before rank 0's second program begins."""
    outputs = script(shared_pool, name, "start(2); put([0, 1, 2] if rank else [0], rank)",
                     "time.sleep(0.5); rank or (start(2), put([1], 0))",
                     "start(2); rank or put([2], 0); sim.finish(2)")
    for _ in 0, 1:
        assert_quiet(job(*judged(launcher, "--share"), "-n", 2, *outputs, TIDEPOOL_RUN="stale"))
    assert steps(shared_pool, name) == [[0, 1, 2]] * 2


@pytest.mark.parametrize("name, launcher", [("open-mpi", OPEN_MPI), ("mpich", MPICH)])
def test_without_share_a_rank_s_second_program_is_refused(shared_pool, name, launcher):
    outputs = script(shared_pool, f"two {name}", "start(2); put([0], rank)", "start(2); put([1], rank)")
    assert_told(job(*judged(launcher), "-n", 2, *outputs), "another program has opened .* --share")


def test_a_wrapper_may_start_the_ranks(shared_pool):
    ranks = command(shared_pool, "timed", "start(2); put([0], rank)", ["timeout", "60"])
    assert_quiet(job(*judged(MPICH), "-n", 2, *ranks))
    assert steps(shared_pool, "timed") == [[0]]


def test_plain_processes_share_its_run_in_any_order_if_it_is_told_so(shared_pool):
    programs = script(shared_pool, "plain", "start(); put([1, 2, 3])", "start(); put([0])")
    assert_quiet(job(*judged(programs, "--share"), RANK=0))
    assert steps(shared_pool, "plain") == [[0, 1, 2, 3]]


def plain_rank(pool, name, rank, text):
    return shlex.join(command(pool, name, text, ["env", f"RANK={rank}"]))


def test_plain_processes_that_are_started_together_share_its_run(shared_pool):
    """One has ended before the other opens the run."""
    ranks = (plain_rank(shared_pool, "together", rank, "time.sleep(2 * rank); start(2); put([0], rank)")
             for rank in (0, 1))
    assert_quiet(job(*judged(), "sh", "-c", " & ".join(ranks) + "; wait"))
    assert steps(shared_pool, "together") == [[0]]


def test_a_plain_program_s_workers_share_the_job_s_run_in_turn(shared_pool):
    assert_quiet(run(shared_pool, "in turn", IN_WORKERS.replace("start(2)", "start()"), judged(), RANK=0))
    assert steps(shared_pool, "in turn") == [[0, 1]]


@pytest.mark.parametrize("options", [[], ["--exec"]], ids=["judged", "exec"])
@pytest.mark.parametrize("ending", ["pass", "sim.flush(); os.kill(os.getpid(), 9)"], ids=["exit", "kill"])
def test_a_script_that_restarts_its_solver_mixes_no_step(shared_pool, options, ending):
    name = f"restarted {len(options)} {len(ending)}"
    ranks = (plain_rank(shared_pool, name, rank, f"start(2); put([0], rank, value={attempt}); {ending}")
             for attempt, rank in [(1, 0), (2, 1)])
    ended = job(*judged(["sh", "-c", "; ".join(ranks)], *options))
    assert_told(ended, "ended before this one began.*tidepool run --share")
    assert steps(shared_pool, name) == [[]]


@pytest.mark.parametrize("name, options, end", [("exit", [], "sys.exit(1)"), ("kill", [], "os.abort()"),
                                                ("exec", ["--exec"], "os._exit(1)")])
def test_scripts_of_ranks_that_restart_their_solver_mix_no_step(shared_pool, tmp_path, name, options, end):
    """Rank 1's first program dies before it opens the run, and rank 0's script does not try again."""
    name = f"scripts {name}"
    first, second = (shlex.join(command(shared_pool, name, text)) for text in (
        f"rank and {end}\nstart(2); put([0], rank, value=1)", "start(2); put([0], rank, value=2)"))
    ended = job(*judged(MPICH, *options), "-n", 2, "sh", "-c", f"ulimit -c 0; {first} || {second}",
                TMPDIR=tmp_path)
    if not options:
        assert_told(ended, "each restart a `tidepool run` of its own")
    assert steps(shared_pool, name) == [[], []]


@pytest.mark.parametrize("name, second", [("refused", "start(2)"), ("early", "sys.exit(1)")])
def test_a_rank_s_third_attempt_completes_no_step_of_its_peer_s_second(shared_pool, tmp_path, name, second):
    """In the first attempt only rank 0 opens the run, so each rank has one failure before its last open."""
    name = f"third {name}"
    attempts = [shlex.join(command(shared_pool, name, text)) for text in (
        "rank or start(2); os._exit(1)", f"rank or {second}\nstart(2); put([0], rank, value=2)",
        "start(2); put([0], rank, value=3)")]
    ended = job(*judged(MPICH), "-n", 2, "sh", "-c", " || ".join(attempts), TMPDIR=tmp_path)
    assert ended.returncode != 0 and not any(steps(shared_pool, name))


def test_ranks_may_run_tools_that_load_the_library(shared_pool, tmp_path):
    """One fails in every rank, as a look for a checkpoint may, and another runs in only one."""
    fails, passes, solver = (shlex.join(command(shared_pool, "tools", text))
                             for text in ("sys.exit(1)", "", "start(2); put([0], rank)"))
    text = f'{fails}; [ "$PMI_RANK" = 1 ] || {passes}; {solver}'
    assert_quiet(job(*judged(MPICH), "-n", 2, "sh", "-c", text, TMPDIR=tmp_path))
    assert steps(shared_pool, "tools") == [[0]] and not list(tmp_path.glob("tidepool-r*"))


def test_a_shell_that_becomes_the_second_attempt_mixes_no_step(shared_pool):
    first, second = (plain_rank(shared_pool, "become", rank, f"start(2); put([0], rank, value={rank})")
                     for rank in (0, 1))
    assert_told(job(*judged(), "sh", "-c", f"{first}; exec {second}"), "ended before this one began")
    assert steps(shared_pool, "become") == [[]]


def test_a_shell_may_become_a_slow_peer(shared_pool):
    first, second = (plain_rank(shared_pool, "peer", rank, "time.sleep(2 * rank); start(2); put([0], rank)")
                     for rank in (0, 1))
    assert_quiet(job(*judged(), "sh", "-c", f"{first} & exec {second}"))
    assert steps(shared_pool, "peer") == [[0]]


@pytest.mark.parametrize("name, launcher", [("open-mpi", OPEN_MPI), ("mpich", MPICH_ON_TWO_HOSTS)])
def test_two_launches_of_one_job_share_no_step(shared_pool, name, launcher):
    texts = (f"rank == {rank} and (start(2), put([0], rank, value={rank}))" for rank in (0, 1))
    assert job(*judged(launches(shared_pool, f"halves {name}", launcher, *texts))).returncode == 120
    assert steps(shared_pool, f"halves {name}") == [[], []]


def test_a_launch_for_each_output_does_not_split_the_run_in_silence(shared_pool):
    outputs = launches(shared_pool, "outputs", MPICH, ONE_STEP.format(0), ONE_STEP.format(1))
    split = job(*judged(outputs))
    assert split.returncode == 120 and "2 launches" in split.stderr and "--share" in split.stderr
    assert_quiet(job(*judged(outputs, "--share")))
    assert steps(shared_pool, "outputs") == [[0], [1], [0, 1]]


def test_launches_that_finish_their_runs_are_separate_simulations(shared_pool):
    case = ONE_STEP.format(0) + "sim.finish(0)"
    assert_quiet(job(*judged(launches(shared_pool, "cases", MPICH, case, case))))
    assert steps(shared_pool, "cases") == [[0], [0]]


def test_the_job_s_script_finds_the_run_by_the_variable(shared_pool):
    writing = launches(shared_pool, "found", MPICH, ONE_STEP.format(0))[-1]
    reading = command(shared_pool, "found", f"""
print(tidepool.results("{shared_pool.store}").run("found", os.environ["TIDEPOOL_RUN"]).steps())""")
    assert job(*judged(), "sh", "-c", f"{writing}; RANK=0 {shlex.join(reading)}").stdout == "[0]\n"


def test_open_mpi_passes_the_name_to_other_machines(shared_pool, tmp_path):
    assert_quiet(launch(judged(through_ssh(tmp_path)), 2, shared_pool, "ssh", "start(2); put([0], rank)"))
    assert steps(shared_pool, "ssh") == [[0]]


def test_open_mpi_passes_a_name_that_the_user_has_chosen(shared_pool, tmp_path):
    name = 'case 1; $(exit) "@'
    assert_quiet(launch(judged(through_ssh(tmp_path), "--name", name), 2, shared_pool, "case",
                        "start(2); put([0], rank)"))
    [its_run] = tidepool.results(shared_pool.store).runs("case")
    assert (its_run.run, its_run.steps()) == (name, [0])


def test_a_name_that_the_job_s_script_has_set_does_not_split_a_launch_in_silence(shared_pool, tmp_path):
    launcher = judged(["env", "TIDEPOOL_RUN=case-1", *through_ssh(tmp_path)])
    assert_told(launch(launcher, 2, shared_pool, "set", "start(2); put([0], rank)"), "mpirun -x TIDEPOOL_RUN")


@pytest.mark.parametrize("name", ["", "x" * 81])
def test_a_bad_name_is_refused_before_the_job_starts(tmp_path, name):
    refused = job(*judged([], "--name", name), "touch", tmp_path / "started")
    assert refused.returncode != 0 and not (tmp_path / "started").exists()


@pytest.mark.parametrize("name, before, after", [
    ("slurm", {"SLURM_JOB_ID": 1, "ENVIRONMENT": "BATCH"}, ["ENVIRONMENT=BATCH", "SLURM_JOB_ID=2"]),
    ("pbs", {}, ["ENVIRONMENT=BATCH", "PBS_JOBID=2"]),
    ("lsf", {"LSB_JOBID": 1}, ["LSB_JOBID=2"]),
    ("lsf-login", {}, ["LSB_JOBID=2", "LSB_QUEUE=normal"])])
def test_a_job_that_the_command_submits_gets_its_own_run(shared_pool, tmp_path, name, before, after):
    launcher = judged(["env", *after, *through_ssh(tmp_path)])
    assert launch(launcher, 2, shared_pool, name, "start(2); put([0], rank)", **before).returncode == 0
    [its_run] = tidepool.results(shared_pool.store).runs(name)
    assert "mpi" in its_run.run and its_run.steps() == [0]


def test_a_submitted_launch_that_inherits_a_shared_run_is_refused(shared_pool, tmp_path):
    launcher = judged(["env", "ENVIRONMENT=BATCH", "PBS_JOBID=2", *through_ssh(tmp_path)], "--share")
    assert_told(launch(launcher, 2, shared_pool, "heir", "start(2); put([0], rank)"), "inherited the shared")


def test_a_job_runs_if_tmpdir_does_not_exist(shared_pool, tmp_path):
    assert job(*judged(), "true", TMPDIR=tmp_path / "no").returncode == 0
    assert_quiet(run(shared_pool, "tmpless", "start(); put([0])", judged(), RANK=0, TMPDIR=tmp_path / "no"))
    assert steps(shared_pool, "tmpless") == [[0]]


@pytest.mark.parametrize("words, status", [(["sh", "-c", "exit 7"], 7), (["sh", "-c", "kill -9 $$"], 137),
                                           (["no-such-launcher"], 127), (["/dev/null"], 126)])
def test_a_failing_job_keeps_its_status_and_leaves_no_folder(tmp_path, words, status):
    assert job(*judged(), *words, TMPDIR=tmp_path).returncode == status
    assert not list(tmp_path.iterdir())


def test_the_command_gets_its_arguments_and_input_as_they_are():
    words = ["--pool", "", "[a,b]", "x y", "-n", "007", "--", "--help"]
    echo = [sys.executable, "-c", "import sys; print(sys.argv[1:], input())", *words]
    ended = subprocess.run([*judged(), *echo], input="typed\n", capture_output=True, text=True, check=True)
    assert ended.stdout == f"{words} typed\n"


def test_a_bad_pool_file_is_refused_before_the_job_starts(tmp_path):
    refused = job(*judged([], "--pool", tmp_path / "none"), "touch", tmp_path / "started")
    assert refused.returncode == 1 and not (tmp_path / "started").exists()


def test_open_mpi_may_be_given_a_list_of_variables(tmp_path):
    (tmp_path / ".openmpi").mkdir()
    (tmp_path / ".openmpi/mca-params.conf").write_text("mca_base_env_list = A=2\n")
    assert job(*judged(OPEN_MPI), "-n", 1, "printenv", "A", HOME=tmp_path).stdout == "2\n"
    listing = [*OPEN_MPI, "--mca", "mca_base_env_list", "A=1", "-n", 1, "printenv", "A"]
    assert job(*judged(listing)).stdout == "1\n"


@pytest.mark.parametrize("option", ["--mca mca_base_env_list A=1", '--tune "$0.tune"'])
def test_open_mpi_may_be_given_a_list_of_variables_by_a_script(tmp_path, option):
    (tmp_path / "job.tune").write_text("-x A=1\n")
    (tmp_path / "job").write_text(f"{shlex.join(OPEN_MPI)} {option} -n 1 printenv A")
    assert job(*judged(), "sh", tmp_path / "job").stdout == "1\n"


def test_open_mpi_may_be_given_a_list_of_variables_by_a_script_s_file(tmp_path):
    (tmp_path / "job.site").write_text("export OMPI_MCA_mca_base_env_list=A=1")
    (tmp_path / "job").write_text(f'. "$0.site"; {shlex.join(OPEN_MPI)} -n 1 printenv A')
    assert job(*judged(), "sh", tmp_path / "job").stdout == "1\n"


@pytest.mark.parametrize("place", ["file", "variable"])
def test_a_submitted_job_has_its_own_run_beside_a_site_s_list(shared_pool, tmp_path, place):
    settings = {"mca_base_env_list": "A=1:2,PYTHONPATH", "mca_base_env_list_delimiter": ","}
    variables = {f"OMPI_MCA_{name}": value for name, value in settings.items() if place == "variable"}
    if place == "file":
        (tmp_path / ".openmpi").mkdir()
        (tmp_path / ".openmpi/mca-params.conf").write_text("".join(f"{n}={v}\n" for n, v in settings.items()))
    mpirun = [word for word in through_ssh(tmp_path) if word not in ("-x", "PYTHONPATH")]
    ended = launch(judged(["env", "ENVIRONMENT=BATCH", "PBS_JOBID=2", *mpirun]), 2, shared_pool, place,
                   "assert os.environ['A'] == '1:2'; start(2); put([0], rank)", HOME=tmp_path, **variables)
    assert ended.returncode == 0 and steps(shared_pool, place) == [[0]], ended.stderr


def test_a_script_with_no_first_line_runs_as_in_a_shell(tmp_path):
    plain = tmp_path / "plain job"
    plain.write_text('printf "%s|" "$@" "${TIDEPOOL_RUN:+named}"; exit 7\n')
    plain.chmod(0o755)
    for name in plain, plain.name:
        ended = job(*judged(), name, "a b", "$HOME", PATH=f"{tmp_path}:{os.defpath}")
        assert (ended.returncode, ended.stdout) == (7, "a b|$HOME|named|")
    plain.write_bytes(b"\x7fELF" + bytes(60))
    assert job(*judged(), plain).returncode == 126
