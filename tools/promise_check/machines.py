"""A pool whose machines are network namespaces, and whose disks are in memory.

It must run in network, mount and process namespaces of its own, so that no fault reaches anything else.
"""

import itertools
import os
import shutil
import signal
import subprocess
from dataclasses import dataclass
from pathlib import Path

from drills import Drill
from record import until

PORT = 43000
ROOM = "64g"  # Little of it is used, but a store that is nearly full gets no packs ahead.


def shell(*words: object, script: str | None = None, check: bool = True,
          timeout: float = 60) -> subprocess.CompletedProcess[str]:
    command = [str(word) for word in words]
    try:
        done = subprocess.run(command, input=script, text=True, capture_output=True, timeout=timeout)
    except subprocess.TimeoutExpired:
        done = subprocess.CompletedProcess(command, -1, "", "timed out")
    if check and done.returncode:
        raise RuntimeError(f"{' '.join(command)}: {done.stderr}")
    return done


def mount_memory(folder: Path) -> Path:
    folder.mkdir(parents=True, exist_ok=True)
    shell("mount", "-t", "tmpfs", "-o", f"size={ROOM}", "memory", folder)
    return folder


class Machine:
    _numbers = itertools.count(2)

    def __init__(self) -> None:
        number = next(self._numbers)
        self.address, self.port = f"192.0.2.{number}", f"to{number}"
        self._keeper = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"],
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self._keeper.stdout and self._keeper.stdout.readline()
        self.enter = ["nsenter", f"--net=/proc/{self._keeper.pid}/ns/net"]
        shell("ip", "-batch", "-", script=f"link add name {self.port} type veth peer name wire "
              f"netns {self._keeper.pid}\nlink set dev {self.port} master hub up\n")
        shell(*self.enter, "ip", "-batch", "-",
              script=f"address add {self.address}/24 dev wire\nlink set wire up\nlink set lo up\n")

    def plug(self, is_plugged: bool) -> None:
        """Packets of an unplugged machine vanish, with no error for their senders."""
        shell("ip", "link", "set", "dev", self.port, *(["master", "hub"] if is_plugged else ["nomaster"]))

    def limit(self, rate: str | None) -> None:
        ends: list[tuple[list[str], str]] = [([], self.port), (self.enter, "wire")]
        for enter, device in ends:
            queue = ["tbf", "rate", rate, "burst", "128k", "latency", "30ms"] if rate else ["pfifo"]
            shell(*enter, "tc", "qdisc", "replace", "dev", device, "root", *queue)


class Process:
    def __init__(self, name: str, machine: Machine | None, logs: Path, *command: object) -> None:
        self.name, self.log, self._machine = name, logs / f"{name}.log", machine
        self.program, *self._arguments = map(str, command)
        self.start()

    def __str__(self) -> str:
        return self.name

    @property
    def machine(self) -> Machine:
        assert self._machine
        return self._machine

    def start(self) -> None:
        with self.log.open("a") as log:
            self._log_start = log.tell()
            command = [*(self._machine.enter if self._machine else []), self.program, *self._arguments]
            self.child = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.should_run = True

    def runs(self) -> bool:
        return self.child.poll() is None

    def output(self) -> str:
        return self.log.read_bytes()[self._log_start:].decode(errors="replace")

    def serves(self) -> bool:
        return self.runs() and "serving as" in self.output()

    def kill(self) -> None:
        self.should_run = False
        self.child.send_signal(signal.SIGKILL)
        self.child.wait()


@dataclass
class Shard:
    number: int
    folder: Path
    location: str
    server: Process | None = None


class Pool:
    def __init__(self, build: Path, minio: str, logs: Path, drill: Drill) -> None:
        self.program, self.logs, self.drill = build / "bin/tidepool", logs, drill
        self.helper_program, self._minio, self._shard_numbers = self.program, minio, itertools.count()
        self.folder = mount_memory(logs / "pool")
        shell("ip", "-batch", "-",
              script="link set lo up\nlink add name hub address 02:00:00:00:00:01 type bridge\n"
              "address add 192.0.2.1/24 dev hub\nlink set hub up\n")
        os.environ.update(AWS_ACCESS_KEY_ID="tidepool", AWS_SECRET_ACCESS_KEY="tidepool-local", no_proxy="*",
                          MINIO_ROOT_USER="tidepool", MINIO_ROOT_PASSWORD="tidepool-local",
                          AWS_SESSION_TOKEN="", AWS_REGION="us-east-1",
                          MINIO_BROWSER="off", MINIO_UPDATE="off", HOME=str(self.folder))
        self.shards = [self.make_shard(kind) for kind in drill.shards]
        self.store = self.location([shard.location for shard in self.shards])
        machine = Machine()
        url = f"http://{machine.address}:{PORT}"
        self.etcd = Process("etcd", machine, logs, "etcd", f"--data-dir={self.folder}/etcd", "--logger=zap",
                            f"--listen-client-urls={url}", f"--advertise-client-urls={url}")
        self.fewest = 2 * drill.failures + 3
        machines = [Machine() for _ in range(self.fewest + 1)]
        seeds = ",".join(f"{machine.address}:{PORT}" for machine in machines)
        init = "init", "--etcd", url, "--store", self.store, "--seeds", seeds, "--failures", drill.failures
        if not until(lambda: self.command(*init).returncode == 0, 60, 0.3):
            raise RuntimeError(self.command(*init).stderr)
        self.helpers: list[Process] = []
        self.removed: list[str] = []
        if not self.await_serving([self.add_helper(machine) for machine in machines]):
            raise RuntimeError("the helpers did not start")

    @staticmethod
    def location(shards: list[str]) -> str:
        return shards[0] if len(shards) == 1 else "shards://" + "|".join(shards)

    def make_shard(self, kind: str) -> Shard:
        number = next(self._shard_numbers)
        folder = mount_memory(self.folder / f"shard{number}")
        (folder / "store").mkdir()
        if kind == "folder":
            return Shard(number, folder, str(folder / "store"))
        machine = Machine()
        address = f"{machine.address}:{PORT}"
        server = Process(f"minio{number}", machine, self.logs,
                         self._minio, "server", "--quiet", "--address", address, folder)
        return Shard(number, folder, f"s3://store/results?endpoint=http://{address}", server)

    def disk(self, helper: Process) -> Path:
        return self.folder / helper.name

    def add_helper(self, machine: Machine | None = None) -> Process:
        machine = machine or Machine()
        machine.limit(self.drill.helper_link)
        name = "helper" + machine.address.rsplit(".", 1)[1]
        helper = Process(name, machine, self.logs,
                         self.helper_program, "helper", self.folder, "--dir", self.folder / name,
                         "--id", name, "--domain", name, "--listen", f"{machine.address}:{PORT}")
        self.helpers.append(helper)
        return helper

    def remove(self, helper: Process) -> None:
        self.helpers.remove(helper)
        self.removed.append(helper.name)
        shutil.rmtree(self.disk(helper))

    def await_serving(self, helpers: list[Process]) -> bool:
        return until(lambda: all(helper.serves() for helper in helpers), 40, 0.1)

    def command(self, name: object, *words: object, timeout: float = 30) -> subprocess.CompletedProcess[str]:
        return shell(self.program, name, self.folder, *words, check=False, timeout=timeout)

    def uplinks(self) -> list[int]:
        """Only this drill's are in its process namespace."""
        return [int(pid) for pid in shell("pgrep", "-x", "tidepool-uplink", check=False).stdout.split()]
