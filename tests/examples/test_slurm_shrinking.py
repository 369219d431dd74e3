"""The Slurm hook beside helpers that it cannot drain."""

import json

from support import slurm
from support.build import ROOT
from support.processes import wait_until

HELPER_JOB = ROOT / "examples/slurm/helper.sh"


def active_helpers(cluster):
    status = json.loads(cluster.shell("tidepool status pool --json --brief").stdout)
    return [helper for helper in status["helpers"] if helper["state"] == "active"]


def test_a_pool_of_lasting_helpers_and_slurm_jobs_shrinks_to_its_maximum():
    etcd = "http://127.0.0.1:2379"
    with slurm.cluster() as cluster:
        def await_line(log, text):
            wait_until(lambda: text in cluster.shell(f"cat {log}", check=False).stdout, 60, text)

        cluster.shell(f"etcd --listen-client-urls {etcd} --advertise-client-urls {etcd} >etcd.log 2>&1 &")
        await_line("etcd.log", "ready to serve client requests")
        cluster.shell(f"""mkdir disk
            tidepool init pool --etcd {etcd} --store store \
                --seeds 127.0.0.1:7400,127.0.0.1:7410,127.0.0.1:7420
            for n in {{0..2}}{{0..2}}; do
                tidepool helper pool --dir h$n --domain d${{n%?}} --listen 127.0.0.1:74$n >h$n.log 2>&1 &
            done""")
        await_line("h00.log", "serving as")
        cluster.shell(f"sbatch {HELPER_JOB} $PWD/pool/pool.toml $PWD/disk")
        wait_until(lambda: len(active_helpers(cluster)) == 10, 60, "all helpers to join")
        cluster.shell(f"LOCAL_DISK=$PWD/disk tidepool autoscale pool --min 9 --max 9 --hold 1 "
                      f"--hook {HELPER_JOB.with_name('autoscale-hook.sh')} >autoscale.log 2>&1 &")
        await_line("autoscale.log", "from 10 to 9")
        wait_until(lambda: len(active_helpers(cluster)) == 9, 10, "the job to drain")
