"""The processes of a pool."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import urllib.request
from pathlib import Path

from faults.rig.shim import Shim
from support.build import TIDEPOOL
from support.processes import wait_until

HELPER_PORT = 7400
FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)


class Process:
    def __init__(self, command, log, variables=None):
        self.command = list(map(str, command))
        self.log = log
        self.variables = variables or {}
        self.process = None

    def start(self):
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log, stdin=subprocess.DEVNULL,
                                            env={**os.environ, **self.variables})

    def running(self):
        return self.process is not None and self.process.poll() is None

    def signal(self, number):
        self.process.send_signal(number)

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    @contextlib.contextmanager
    def paused(self):
        self.signal(signal.SIGSTOP)
        yield
        self.signal(signal.SIGCONT)


class EtcdMember(Process):
    def __init__(self, folder, network, number, count):
        host = network.address(0)
        self.url = f"http://{host}:{7300 + number}"
        peers = [f"http://{host}:{7350 + other}" for other in range(count)]
        super().__init__([
            *network.on(0), "etcd", f"--name=e{number}", f"--data-dir={folder}/e{number}", "--pre-vote",
            f"--listen-client-urls={self.url}", f"--advertise-client-urls={self.url}", "--logger=zap",
            f"--listen-peer-urls={peers[number]}", f"--initial-advertise-peer-urls={peers[number]}",
            "--initial-cluster=" + ",".join(f"e{other}={url}" for other, url in enumerate(peers)),
        ], folder / f"e{number}.log")

    def _fetch(self, path, body=None):
        """Only for a pool on loopback."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"{self.url}/{path}", body, timeout=30) as answer:
            return answer.read().decode()

    def call(self, path, **request):
        """Through the JSON gateway."""
        return json.loads(self._fetch(f"v3/{path}", json.dumps(request).encode()))

    def metric(self, start):
        """The sum of the series whose names and labels start so."""
        lines = self._fetch("metrics").splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(start))

    def leads(self):
        status = self.call("maintenance/status")
        return status.get("leader") == status["header"]["member_id"]


class Helper(Process):
    def __init__(self, folder, network, host, options, named=True):
        """Unless it is `named` it draws an id, which is known here once it has served."""
        self.host = host
        self._named = named
        self.id = f"h{host}"
        self.dir = folder / self.id
        self.shim = Shim(folder / f"{self.id}.rule")
        self._clock = folder / f"{self.id}.clock"
        super().__init__([
            *network.on(host), TIDEPOOL, "helper", folder, "--dir", self.dir,
            *(["--id", self.id] if named else []),
            "--listen", f"{network.address(host)}:{HELPER_PORT}", *options,
        ], folder / f"{self.id}.log", self.shim.variables)

    def start(self):
        self._starts = self._times_served() + 1
        super().start()

    def await_serving(self):
        wait_until(lambda: self._times_served() >= self._starts or not self.running(), 60,
                   f"{self.id} to serve")
        assert self.running(), f"{self.id} did not start: {self.log.read_bytes()[-500:]!r}"
        if not self._named:
            self.id = (self.dir / "id").read_text().strip()

    def restart(self):
        self.kill()
        self.start()
        self.await_serving()

    def await_drained(self):
        """Then deletes its folder, which the manual allows."""
        assert self.process.wait(60) == 0, f"{self.id} did not drain"
        shutil.rmtree(self.dir)

    def destroy(self):
        self.kill()
        shutil.rmtree(self.dir)

    def journal_files(self):
        return sorted(self.dir.glob("*/*.seg"))

    def use_false_clock(self):
        """From its next start. Only the time of day is false, as when NTP steps a clock."""
        self.set_clock("+0")
        self.variables = {"LD_PRELOAD": str(FAKETIME), "FAKETIME_TIMESTAMP_FILE": str(self._clock),
                          "FAKETIME_NO_CACHE": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}

    def set_clock(self, offset):
        """The offset is as for libfaketime, such as "-2h"."""
        fresh = self._clock.with_suffix(".new")
        fresh.write_text(offset + "\n")
        fresh.rename(self._clock)

    def _times_served(self):
        return self.log.read_text(errors="replace").count("serving as") if self.log.exists() else 0
