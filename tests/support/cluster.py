"""A pool made with `init` on an etcd of its own, which a test can back up and restore."""

import os
import re
import shutil
import signal
import subprocess

from support.build import TIDEPOOL
from support.etcd import Etcd
from support.local_pool import LocalPool
from support.processes import free_port, send_signal, wait_until

SEEDS = ("s1", "s2", "s3")


class Cluster(LocalPool):
    """Its seeds are s1, s2 and s3. Any other helper gets a new port at each start."""

    def __init__(self, folder, copy_of=None, store=None):
        super().__init__(folder)
        self.store = store or self.store
        self.etcd_dir = self.dir.with_name(self.dir.name + "-etcd")
        self.etcd_dir.mkdir()
        self.etcd = Etcd(self.etcd_dir)
        self.backups = 0
        self.processes = {}
        self.options = {}  # Further ones, by helper.
        self.variables = {}  # Of every helper's environment.
        self.programs = {}  # By helper, where that is not the build under test.
        self.ids = {}  # By helper, where that is not its name.
        self.ports = {name: free_port() for name in SEEDS}
        seeds = ",".join(f"127.0.0.1:{port}" for port in self.ports.values())
        self.run("init", "--etcd", self.etcd.url, "--store", self.store, "--seeds", seeds)
        if copy_of:  # As if its pool file had been copied, and pointed at another etcd and other seeds.
            text = self.file.read_text().replace(self.settings()["key"], copy_of.settings()["key"])
            text = text.replace(self.settings()["etcd"]["prefix"], copy_of.settings()["etcd"]["prefix"])
            self.file.write_text(re.sub(r"(?m)^store = .*", f'store = "{copy_of.store}"', text))
            self.store = copy_of.store

    def spawn(self, *names):
        for name in names:
            with open(self.dir / f"{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen(
                    [self.programs.get(name, TIDEPOOL), "helper", self.file, "--dir", self.dir / name,
                     "--domain", name, "--id", self.ids.get(name, name),
                     "--listen", f"127.0.0.1:{self.ports.get(name) or free_port()}",
                     *self.options.get(name, ())], stderr=log, env={**os.environ, **self.variables})

    def start(self, *names):
        self.spawn(*names)
        wait_until(lambda: all(map(self.serves, names)), what=f"{names} to serve")

    def serves(self, name):
        phase = self.dir / name / "phase"
        return phase.exists() and phase.read_text().split() == [str(self.processes[name].pid), "serving"]

    def drain(self, *names):
        """Also deletes their folders."""
        self.signal(signal.SIGTERM, *names)
        for name in names:
            assert self.processes[name].wait(60) == 0
            del self.processes[name]
            shutil.rmtree(self.dir / name)

    def signal(self, number, *names):
        processes = [self.processes[name] for name in names]
        send_signal(number, [process.pid for process in processes if process.poll() is None])

    def kill(self):
        """Ends the helpers, and keeps their folders."""
        self.signal(signal.SIGKILL, *self.processes)
        while self.processes:
            self.processes.popitem()[1].wait()

    def back_up(self):
        self.backups += 1
        backup = self.etcd_dir / f"backup{self.backups}"
        send_signal(signal.SIGSTOP, [self.etcd.process.pid])
        shutil.copytree(self.etcd_dir / "etcd", backup, ignore=shutil.ignore_patterns("*.tmp"))
        self.etcd.process.send_signal(signal.SIGCONT)
        return backup

    def restore_etcd(self, backup):
        """With None, etcd starts empty."""
        self.etcd.kill()
        shutil.rmtree(self.etcd_dir / "etcd")
        if backup:
            shutil.move(backup, self.etcd_dir / "etcd")
        self.etcd.start()

    def restore(self, backup):
        self.kill()
        self.restore_etcd(backup)

    def close(self):
        self.kill()
        self.etcd.kill()
