"""A member that is cut off from its pool takes a run to be at work, though it has left and been restored."""

import shutil
import subprocess
import sys

from faults.rig.shim import Call
from faults.rig.site import SEEDS
from support.build import run_program
from support.layout import RunPaths, RunPattern
from support.processes import wait_until

# It saves a step, and then keeps the run open until its input ends.
JOB = """
import select, sys, numpy, tidepool
fields = {"u": tidepool.Field((4,), "float32", 1, lossless=True)}
with tidepool.connect(sys.argv[1], uplink="private", open_timeout=120) as pool:
    sim = pool.open("jet", "r", fields=fields)
    while True:
        sim.put(int(sys.argv[2]), "u", 0, (0,), numpy.ones(4, "float32"))
        sim.flush(timeout=60)
        if select.select([sys.stdin], [], [], 0.1)[0]:
            break
"""


def test_a_member_that_is_cut_off_does_not_refuse_a_restored_run(make_drill, tmp_path):
    site = make_drill(3, namespaces=True, options=["--idle-time", "2"]).site
    home, job_host = site.store / "jet/r", SEEDS + 1

    def job(step):
        return [*site.network.on(job_host), sys.executable, "-c", JOB, site.file, str(step)]

    def let_leave():
        wait_until(lambda: not site.status("--brief")["simulations"], 60, "the run to leave")

    run_program(*job(0), input="")
    let_leave()
    shutil.copytree(home, tmp_path / "backup")
    stale, *others = site.running()
    hosts = [helper.host for helper in others]
    with subprocess.Popen(job(1), stdin=subprocess.PIPE) as abandoned:
        wait_until(RunPaths(site.store, "jet", "r").manifest(1).exists, 60, "the abandoned attempt's step")
        site.network.cut(stale.host, others=[0, *hosts])
    assert abandoned.returncode == 0
    let_leave()
    home.rename(tmp_path / "abandoned")
    (tmp_path / "backup").rename(home)
    site.run("restore", "jet", "--run", "r")

    site.network.cut(job_host, others=hosts)
    stale.shim.set(Call.OPEN, RunPattern(name="jet", run="r").epochs)  # It only counts.
    with subprocess.Popen(job(1), stdin=subprocess.DEVNULL) as restored:
        wait_until(lambda: stale.shim.has_struck() or restored.poll(), 60, "the member to look at the run")
        site.network.mend(job_host)
    assert restored.returncode == 0
    wait_until(RunPaths(site.store, "jet", "r").manifest(1).exists, 60, "the restored run's step")
