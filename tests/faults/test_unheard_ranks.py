"""What `status` says of what the pool has lost touch with."""

import subprocess
import sys

from faults.test_frozen_view import RANK, RANKS_HOST
from support.processes import wait_until


def test_a_run_whose_ranks_reach_no_helper_is_unknown(make_drill):
    site = make_drill(3, namespaces=True).site

    def run():
        return site.status()["simulations"][0]

    command = [*site.network.on(RANKS_HOST), sys.executable, "-c", RANK, site.file]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as rank:
        try:
            assert rank.stdout.readline() == "SAVED\n"
            assert run()["state"] == "running"
            site.network.cut(RANKS_HOST)
            print(file=rank.stdin, flush=True)
            wait_until(lambda: run()["state"] == "unknown", timeout=10)
            assert run()["stall_s"] is None and not site.status()["healthy"]
            site.network.mend(RANKS_HOST)
            wait_until(lambda: not run()["stall_unknown"], timeout=60)
        finally:
            rank.kill()


def test_a_lost_member_of_etcd_shows_though_the_pool_file_does_not_name_it(make_drill):
    site = make_drill(0, etcd_members=3).site
    urls = [member.url for member in site.etcd]
    site.file.write_text(site.file.read_text().replace(urls[1], urls[0]).replace(urls[2], urls[0]))
    site.grow(3)
    wait_until(lambda: site.status()["healthy"])
    site.etcd[2].kill()
    status = wait_until(lambda: (status := site.status())["etcd"]["ok"] and status)
    assert urls[2] in status["etcd"]["members_error"] and not status["healthy"]
