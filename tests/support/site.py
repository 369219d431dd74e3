"""A pool made with `init`, whose helpers the test starts as a scheduler would."""

import subprocess

from support.build import TIDEPOOL
from support.local_pool import LocalPool
from support.processes import free_port, wait_until


class Site(LocalPool):
    def __init__(self, folder, etcd_options):
        super().__init__(folder)
        seeds = ",".join(f"127.0.0.1:{free_port()}" for _ in range(3))
        self.init_options = [*etcd_options, "--store", self.store, "--seeds", seeds]
        self.run("init", *self.init_options)

    def spawn(self, name, *options):
        with open(self.dir / f"{name}.log", "a") as log:
            command = [TIDEPOOL, "helper", self.file, "--dir", name, *options]
            return subprocess.Popen(command, cwd=self.dir, stderr=log)

    def entry(self, process):
        """The helper's entry in `status`, once it is active."""
        def find():
            answers = self.run("status", check=False).returncode == 0
            return answers and next((h for h in self.helpers() if h["pid"] == process.pid), None)
        return wait_until(find, what="the helper to join")

    def start(self, *names):
        processes = [self.spawn(name) for name in names]
        for process in processes:
            self.entry(process)
        return processes
