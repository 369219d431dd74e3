"""A pool on machines that are private network namespaces, each with its own capped link to one switch."""

import contextlib
import json
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from harness.service import RunFailed, Service, adopted_service

from suite.setting import Setting, Unavailable, output_of, pinned

HELPER_PORT = 7400
START_TIMEOUT_S = 60


class Machine:
    """A namespace with no name and no route out. It goes with its last process."""

    def __init__(self, number: int) -> None:
        self.address = f"192.0.2.{number + 1}"
        self.holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"],
                                       stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if not self.holder.stdout or not self.holder.stdout.readline():
            raise Unavailable("cannot make a network namespace")
        self.prefix = ["nsenter", f"--net=/proc/{self.holder.pid}/ns/net"]

    def run(self, command: str) -> str:
        return output_of(*self.prefix, *command.split())

    def bring_up(self, device: str) -> None:
        self.run(f"ip address add {self.address}/24 dev {device}")
        self.run(f"ip link set dev {device} mtu 9000 up")
        self.run("ip link set dev lo up")

    def cap(self, device: str, mbit_s: float) -> None:
        self.run(f"tc qdisc add dev {device} root tbf rate {mbit_s}mbit burst 256kb latency 20ms")

    def sent_bytes(self) -> int:
        """Headers and resent packets included."""
        return int(json.loads(self.run("tc -json -statistics qdisc show dev wire"))[0]["bytes"])


class Cluster:
    """Make it with capped_cluster(). etcd and the operator are on the switch, and the store is a folder."""

    def __init__(self, setting: Setting, pool: Service, mbit_s: float, failures: int) -> None:
        self.pool = pool
        self.failures = failures
        self.mbit_s = mbit_s
        self.cores = pinned(setting.service_cores)
        self.helpers: list[subprocess.Popen[bytes]] = []
        self.switch = Machine(0)
        self.machines = [self.switch]
        self.switch.run("ip link add name switch address 02:00:00:00:00:01 type bridge")
        self.switch.bring_up("switch")
        pool.prefix = [*self.switch.prefix, *self.cores]

    def add_machine(self, speed: float = 1) -> Machine:
        """Its link has this share of the usual rate."""
        machine, port = Machine(len(self.machines)), f"port{len(self.machines)}"
        self.machines.append(machine)
        self.switch.run(f"ip link add name {port} type veth peer name wire netns {machine.holder.pid}")
        self.switch.run(f"ip link set dev {port} mtu 9000 master switch up")
        machine.bring_up("wire")
        self.switch.cap(port, speed * self.mbit_s)
        machine.cap("wire", speed * self.mbit_s)
        return machine

    def path(self, name: str) -> Path:
        return self.pool.folder.parent / name

    def start(self, machine: Machine, *command: object) -> subprocess.Popen[bytes]:
        with self.path(f"{machine.address}.log").open("a") as log:
            return subprocess.Popen([*machine.prefix, *self.cores, *map(str, command)], stderr=log)

    def start_helper(self, machine: Machine) -> None:
        self.helpers.append(self.start(
            machine, self.pool.tidepool, "helper", self.pool.folder, "--dir", self.path(machine.address),
            "--listen", f"{machine.address}:{HELPER_PORT}", "--domain", machine.address))

    def start_pool(self, helpers: int) -> None:
        url = f"http://{self.switch.address}:2379"
        self.start(self.switch, "etcd", "--data-dir", self.path("etcd"), "--listen-client-urls", url,
                   "--advertise-client-urls", url)
        machines = [self.add_machine() for _ in range(helpers)]
        self.path("store").mkdir()
        self.path("store/.tidepool-store").touch()
        setting = [f"--failures={self.failures}"] if self.failures > 1 else []  # Earlier releases lack it.
        self.pool.run("init", "--offline", *setting, "--etcd", url, "--store", self.path("store"), "--seeds",
                      ",".join(f"{machine.address}:{HELPER_PORT}" for machine in machines))
        for machine in machines:
            self.start_helper(machine)
        deadline = time.monotonic() + START_TIMEOUT_S
        while time.monotonic() < deadline:
            with contextlib.suppress(RunFailed):
                if sum(helper["state"] == "active" for helper in self.pool.status()["helpers"]) == helpers:
                    return
            time.sleep(0.2)
        raise RunFailed("the helpers did not start")


@contextlib.contextmanager
def capped_cluster(setting: Setting, helpers: int, mbit_s: float, failures: int = 1) -> Iterator[Cluster]:
    """Each helper has a machine and a failure domain of its own. All that starts in the block is ended."""
    with setting.folder() as folder, adopted_service(setting.tidepool, folder / "pool") as pool:
        cluster = Cluster(setting, pool, mbit_s, failures)
        cluster.start_pool(helpers)
        yield cluster
