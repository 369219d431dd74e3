"""`tidepool run` finds each of its job's runs, and judges it, in whatever state the job has left it."""

import signal

import pytest

import tidepool
from faults.rig.network import namespaces_unavailable
from support.build import TIDEPOOL
from support.cluster import Cluster
from writer.ranks import assert_quiet, command, judged_job as job


def assert_loss(done):
    assert done.returncode == 120, done.stderr


@pytest.fixture
def elsewhere(tmp_path):
    """Starts a command with an empty tmp_path, as another machine has its own temporary folder."""
    if reason := namespaces_unavailable():
        pytest.skip(reason)
    return ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"', tmp_path]


def test_a_job_fails_for_a_faulty_step_of_a_run_that_it_has_closed(shared_pool):
    overlapping = "start(2); put([0], rank, shift=-rank); sim.flush(); os._exit(0)"
    ranks = (command(shared_pool, "closed", overlapping, ["env", f"RANK={rank}"]) for rank in (0, 1))
    done = job(*ranks, [TIDEPOOL, "close", shared_pool.dir, "closed"])
    assert tidepool.results(shared_pool.store)["closed"].steps() == []
    assert_loss(done)


def test_a_job_fails_for_a_missing_block_of_a_simulation_on_another_machine(shared_pool, elsewhere, tmp_path):
    assert_loss(job(command(shared_pool, "air", "start(); put([0])"),
                    command(shared_pool, "sea", "start(2); put([0])", elsewhere),
                    RANK=0, TMPDIR=tmp_path))


def idle_job(pool, elsewhere, tmp_path, *others):
    rank = f"""start(); put([0]); sim.finish(3); pool.close()
import json, subprocess
status = [{str(TIDEPOOL)!r}, "status", sys.argv[1], "--json"]
while any(each["ledger"] for each in json.loads(subprocess.check_output(status))["simulations"]):
    time.sleep(0.2)
time.sleep(5)"""
    return job(*others, command(pool, "idle", rank, elsewhere), options=["--pool", pool.file], RANK=0,
               TMPDIR=tmp_path)


def test_a_job_fails_for_unsent_steps_of_a_run_that_has_gone_idle(make_pool, elsewhere, tmp_path):
    assert_loss(idle_job(make_pool(3, "--idle-time", 2), elsewhere, tmp_path))


def test_a_job_fails_for_unsent_steps_beside_a_run_that_it_finds(make_pool, elsewhere, tmp_path):
    pool = make_pool(3, "--idle-time", 2)
    assert_loss(idle_job(pool, elsewhere, tmp_path, command(pool, "found", "start(); put([0])")))


def test_a_job_fails_for_unsent_steps_of_a_run_that_it_has_closed(shared_pool):
    rank = command(shared_pool, "unsent", "start(); put([0]); sim.finish(3)")
    assert_loss(job(rank, [TIDEPOOL, "close", shared_pool.dir, "unsent"], RANK=0))


def test_a_job_passes_though_the_seeds_have_not_heard_that_its_runs_are_finished(tmp_path):
    pool = Cluster(tmp_path / "pool")
    rank = f"""
pool = tidepool.connect(sys.argv[1])
sims = [pool.open(f"jet{{n}}", fields={{"u": tidepool.Field((4,), "float32", 1, lossless=True)}})
        for n in range(40)]
os.kill(int(os.environ["ETCD"]), {signal.SIGSTOP:d})
for sim in sims:
    put([0]); sim.finish(0)"""
    try:
        pool.start("s1", "s2", "s3", *(f"h{n}" for n in range(9)))
        assert_quiet(job(command(pool, "", rank), RANK=0, ETCD=pool.etcd.process.pid))
    finally:
        pool.kill()
        pool.etcd.kill()
