"""Machines with a name, a network and an /etc of their own, from which nothing else can be reached."""

import subprocess

import pytest

from faults.rig.network import TIED, Namespaces, namespaces_unavailable
from support.build import run_program


class Machine:
    def __init__(self, name, folder, network, hosts):
        self.name, self.dir = name, folder
        (folder / "layer").mkdir(parents=True)
        script = f"""set -e
            hostname {name}
            mount -t tmpfs none layer; mkdir layer/upper layer/work
            mount -t overlay none -o lowerdir=/etc,upperdir=layer/upper,workdir=layer/work /etc
            printf 'hosts: files\\npasswd: files\\ngroup: files\\nshadow: files\\n' >/etc/nsswitch.conf
            printf '127.0.0.1 localhost\\n%s' "$0" >/etc/hosts
            echo ready; exec sleep infinity"""
        self._holder = subprocess.Popen([*network, "unshare", "--mount", "--uts", "sh", "-c", script, hosts],
                                        cwd=folder, stdout=subprocess.PIPE, text=True)
        self.processes = [self._holder]
        assert self._holder.stdout.readline() == "ready\n"
        self._prefix = [*TIED, "nsenter", f"--target={self._holder.pid}", "--net", "--mount", "--uts", "--wd"]

    def run(self, *command, **options):
        return run_program(*self._prefix, *command, **options)

    def shell(self, script, **options):
        return self.run("bash", "-euo", "pipefail", "-c", script, **options)

    def start(self, *command, **options):
        with open(self.dir / "log", "a") as log:
            words = [*self._prefix, *map(str, command)]
            self.processes.append(subprocess.Popen(words, stdout=log, stderr=log, **options))

    def close(self):
        for process in reversed(self.processes):
            process.kill()
            process.wait()
        if (self.dir / "log").exists():
            print(self.name, (self.dir / "log").read_text()[-3000:])


@pytest.fixture
def make_machine(tmp_path):
    """make_machine(name, text of /etc/hosts). The n-th has the address 192.0.2.n, on `hub` or `wire`."""
    if reason := namespaces_unavailable():
        pytest.skip(reason)
    network, machines = Namespaces(), []

    def make(name, hosts):
        machines.append(Machine(name, tmp_path / name, network.on(len(machines)), hosts))
        return machines[-1]

    yield make
    for machine in machines:
        machine.close()
    network.close()
