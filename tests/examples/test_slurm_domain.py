"""The Slurm example passes a failure domain on to its helper."""

import json

from support import slurm
from support.build import ROOT
from support.processes import wait_until


def test_a_helper_under_slurm_takes_a_domain():
    with slurm.cluster() as cluster:
        def domains():
            status = json.loads(cluster.shell("tidepool status pool --json --brief").stdout)
            return [helper["domain"] for helper in status["helpers"] if helper["state"] == "active"]

        cluster.shell("mkdir disk; tidepool up pool --helpers 3")
        cluster.shell(f"sbatch -o job.out {ROOT}/examples/slurm/helper.sh $PWD/pool $PWD/disk --domain rack7")
        wait_until(lambda: len(domains()) == 4 or not cluster.jobs(), 60, "the job")
        assert "rack7" in domains(), (cluster.folder / "job.out").read_text()
