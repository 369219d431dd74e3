"""A pool on machines that are private network namespaces, each with its own capped link to one switch."""

import contextlib
import json
import secrets
import subprocess
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from harness.service import RunFailed, Service, adopted_service
from support.s3 import BUCKET, MINIO, NOT_INSTALLED

from suite.setting import Setting, Unavailable, output_of, pinned

HELPER_PORT = 7400
S3_PORT = 9000
START_TIMEOUT_S = 60


class Machine:
    """A namespace with no name and no route out. It goes with its last process."""

    def __init__(self, number: int) -> None:
        self.port = f"port{number}"  # Of the switch.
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
        self.run(f"tc qdisc replace dev {device} root tbf rate {mbit_s}mbit burst 256kb latency 20ms")

    def sent_bytes(self, device: str = "wire") -> int:
        """Headers and resent packets included."""
        return int(json.loads(self.run(f"tc -json -statistics qdisc show dev {device}"))[0]["bytes"])


class Cluster:
    """Make it with capped_cluster(). etcd, the operator and any bucket are on the switch."""

    def __init__(self, setting: Setting, pool: Service, mbit_s: float, failures: int) -> None:
        self.pool = pool
        self.failures = failures
        self.mbit_s = mbit_s
        self.cores = pinned(setting.service_cores)
        self.environment = ["env"]  # Put before a command that uses the store.
        self.helpers: list[subprocess.Popen[bytes]] = []
        self.helper_options: Sequence[str] = ()
        self.switch = Machine(0)
        self.machines = [self.switch]
        self.switch.run("ip link add name switch address 02:00:00:00:00:01 type bridge")
        self.switch.bring_up("switch")
        pool.prefix = [*self.switch.prefix, *self.cores]

    def add_machine(self, speed: float = 1) -> Machine:
        """Its link has this share of the usual rate."""
        machine = Machine(len(self.machines))
        port = machine.port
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
            return subprocess.Popen([*machine.prefix, *self.environment, *self.cores, *map(str, command)],
                                    stderr=log)

    def start_helper(self, machine: Machine) -> None:
        self.helpers.append(self.start(
            machine, self.pool.tidepool, "helper", self.pool.folder, "--dir", self.path(machine.address),
            "--listen", f"{machine.address}:{HELPER_PORT}", "--domain", machine.address,
            *self.helper_options))

    def cut_off(self, machine: Machine) -> None:
        self.switch.run(f"ip link set dev port{self.machines.index(machine)} nomaster")

    def await_server(self, url: str) -> None:
        self.switch.run(f"curl -sf --noproxy * --retry {START_TIMEOUT_S} --retry-delay 1 "
                        f"--retry-all-errors {url}")

    def make_folder(self) -> str:
        self.path("store").mkdir()
        self.path("store/.tidepool-store").touch()
        return str(self.path("store"))

    def start_bucket(self) -> str:
        """Unlike a folder, it is reached over the helpers' links."""
        if not MINIO:
            raise Unavailable(NOT_INSTALLED)
        address, secret = f"{self.switch.address}:{S3_PORT}", secrets.token_hex(16)
        self.environment += ["AWS_ACCESS_KEY_ID=tidepool", f"AWS_SECRET_ACCESS_KEY={secret}",
                             "AWS_SESSION_TOKEN=", "AWS_REGION=us-east-1", "no_proxy=*"]
        self.pool.prefix += self.environment
        self.path(f"s3/{BUCKET}").mkdir(parents=True)
        self.start(self.switch, "env", f"HOME={self.path('')}", "MINIO_ROOT_USER=tidepool",
                   f"MINIO_ROOT_PASSWORD={secret}", "MINIO_BROWSER=off", "MINIO_UPDATE=off",
                   MINIO, "server", "--quiet", "--address", address, self.path("s3"))
        self.await_server(f"http://{address}/minio/health/cluster")
        return f"s3://{BUCKET}/store?endpoint=http://{address}"

    def start_pool(self, helpers: int, store: str, *options: str) -> None:
        url = f"http://{self.switch.address}:2379"
        self.start(self.switch, "etcd", "--data-dir", self.path("etcd"), "--listen-client-urls", url,
                   "--advertise-client-urls", url)
        machines = [self.add_machine() for _ in range(helpers)]
        setting = [f"--failures={self.failures}"] if self.failures > 1 else []  # Earlier releases lack it.
        offline = [] if "s3://" in store else ["--offline"]  # A bucket must get its marker.
        self.await_server(f"{url}/health")
        self.pool.run("init", *offline, *setting, "--etcd", url, "--store", store, *options, "--seeds",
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
def capped_cluster(setting: Setting, helpers: int, mbit_s: float, failures: int = 1,
                   has_bucket: bool = False) -> Iterator[Cluster]:
    """Each helper has a machine and a failure domain of its own. All that starts in the block is ended."""
    with setting.folder() as folder, adopted_service(setting.tidepool, folder / "pool") as pool:
        cluster = Cluster(setting, pool, mbit_s, failures)
        cluster.start_pool(helpers, cluster.start_bucket() if has_bucket else cluster.make_folder())
        yield cluster
