"""With defaults, a job on another machine reaches a pool whose machines have several networks."""

import json
import sys

import pytest

from support.build import ROOT, TIDEPOOL
from support.processes import wait_until
from support.small_run import assert_published

WRITE = (f"import sys; sys.path.append('{ROOT}/tests'); from support.small_run import open_run, save\n"
         "save(open_run(sys.argv[1]), 0)")
# The hosts, the seeds' host, the helpers' options, and the hosts that node1's and node2's helpers advertise.
# Only 192.0.2.* and 2001:db8::* are joined. Packets to 2001:db8::dead vanish.
SITES = {
    "second interface": ("10.1.0.1 node1\n10.1.0.2 node2\n192.0.2.1 node1-ib", "node1-ib", [],
                         {"node1-ib", "192.0.2.2"}),
    "IPv6 only": ("2001:db8::1 node1\n2001:db8::2 node2", "node1", [], {"node1", "node2"}),
    "silent first address": ("2001:db8::dead node1 node2\n192.0.2.1 node1\n192.0.2.2 node2", "node1", [],
                             {"node1", "node2"}),
    "chosen subnet": ("192.0.2.1 node1", "node1", ["--interface", "2001:db8::/64"],
                      {"[2001:db8::1]", "[2001:db8::2]"}),
}


@pytest.mark.parametrize("site", SITES)
def test_a_job_reaches_the_pool(make_machine, tmp_path, site):
    hosts, seed, options, advertised = SITES[site]
    first, second, compute = machines = [make_machine(f"node{n}", hosts + "\n") for n in (1, 2, 3)]
    for n, machine in enumerate(machines, 1):
        link = "hub" if machine is first else "wire"
        machine.shell(f"ip addr add 10.1.0.{n}/32 dev lo; ip addr add 2001:db8::{n}/64 dev {link} nodad; "
                      f"ip neigh add 2001:db8::dead lladdr 02:00:00:00:de:ad dev {link}")
    etcd = "http://192.0.2.1:2379"
    first.start("etcd", f"--listen-client-urls={etcd}", f"--advertise-client-urls={etcd}")
    store = tmp_path / "store"
    init = TIDEPOOL, "init", tmp_path, "--etcd", etcd, "--store", store, "--seeds", f"{seed}:7400"
    wait_until(lambda: first.run(*init, check=False).returncode == 0, what="etcd")
    for number, machine in enumerate([first, second, second]):
        machine.start(TIDEPOOL, "helper", tmp_path, "--dir", number, "--domain", number, *options)

    def all_helpers():
        status = compute.run(TIDEPOOL, "status", tmp_path, "--json", check=False)
        helpers = json.loads(status.stdout)["helpers"] if status.returncode == 0 else []
        return len(helpers) == 3 and helpers

    helpers = wait_until(all_helpers, 60, "the helpers to join")
    assert {helper["address"].rpartition(":")[0] for helper in helpers} == advertised
    compute.run(sys.executable, "-c", WRITE, tmp_path)
    assert_published(store, [0])


def test_a_helper_that_nobody_could_reach_refuses_to_start(make_machine, tmp_path):
    machine = make_machine("node1", "127.0.1.1 node1\n")
    machine.run(TIDEPOOL, "init", tmp_path, "--offline", "--etcd", "http://127.0.0.1:2379",
                "--store", tmp_path / "store", "--seeds", "unknown:7400")
    for options, cause in ([], "--interface or --advertise"), (["--interface", "ib0"], "hub (192.0.2.1)"):
        ended = machine.run(TIDEPOOL, "helper", tmp_path, "--dir", "helper", *options, check=False)
        assert ended.returncode and cause in ended.stderr
