"""What it costs etcd and the helpers to open runs on a local pool, resize it and leave it steady."""

import argparse
import contextlib
import os
import resource
import signal
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from collections import Counter
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "tools"))

from harness.load import running_generator  # noqa: E402
from harness.service import Service, children_cpu_s, running_service  # noqa: E402

SIMULATIONS = 40
STEADY_S = 6
SETTLE_S = 2
COUNTED = {
    'grpc_server_started_total{grpc_method="Txn"': "transactions",
    'grpc_server_started_total{grpc_method="Range"': "reads",
    'grpc_server_started_total{grpc_method="Watch"': "watches",
    'grpc_server_msg_sent_total{grpc_method="Watch"': "watch messages",
    'grpc_server_msg_sent_total{grpc_method="LeaseKeepAlive"': "renewals",
    "etcd_debugging_server_lease_expired_total": "leases expired",
}


def etcd_counts(service: Service) -> Counter[str]:
    tls = service.folder / "tls"
    context = ssl.create_default_context(cafile=tls / "ca.pem")
    context.load_cert_chain(tls / "client.pem", tls / "client.key")
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    [endpoint] = tomllib.loads((service.folder / "pool.toml").read_text())["etcd"]["endpoints"]
    counts: Counter[str] = Counter()
    for line in opener.open(endpoint + "/metrics").read().decode().splitlines():
        for start, name in COUNTED.items():
            if line.startswith(start):
                counts[name] += int(float(line.split()[-1]))
    return counts


def cpu_s(service: Service, etcd: int) -> Counter[str]:
    commands = resource.getrusage(resource.RUSAGE_CHILDREN)
    of_etcd = children_cpu_s()[etcd]
    seconds = {
        "etcd": of_etcd,
        "helpers": service.cpu_s() - of_etcd,
        "command": commands.ru_utime + commands.ru_stime,
    }
    return Counter(seconds)


@contextlib.contextmanager
def measured(service: Service, etcd: int, what: str) -> Iterator[None]:
    counts, used, began = etcd_counts(service), cpu_s(service, etcd), time.monotonic()
    yield
    took = time.monotonic() - began
    cpu = ", ".join(f"{name} {seconds:.1f}" for name, seconds in (cpu_s(service, etcd) - used).items())
    calls = ", ".join(f"{count} {name}" for name, count in (etcd_counts(service) - counts).items())
    print(f"{what}: {took:.1f} s; CPU-s: {cpu}; etcd: {calls}", flush=True)


def process_start(pid: int) -> float:
    ticks = int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19])
    return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + ticks / os.sysconf("SC_CLK_TCK")


def serving_since(log: Path) -> float | None:
    lines = [line for line in log.read_text().splitlines() if "serving as" in line]
    return datetime.fromisoformat(lines[-1][:23]).timestamp() if lines else None


def show_waits(starts: dict[Path, float]) -> None:
    """`starts` has the time at which each joiner started, by its log."""
    waits = []
    for log, started in starts.items():
        while (served := serving_since(log)) is None:
            time.sleep(0.1)
        waits.append(served - started)
    if waits:
        print(f"a joiner served after {statistics.median(waits):.2f} s, and at most {max(waits):.2f} s")


def resize(service: Service, etcd: int, size: int) -> None:
    before = {helper["pid"] for helper in service.status()["helpers"]}
    with measured(service, etcd, f"{len(before)} to {size}, and {SETTLE_S} s more"):
        print(f"`scale` took {service.scale(size):.1f} s")
        time.sleep(SETTLE_S)
    joiners = [helper for helper in service.status()["helpers"] if helper["pid"] not in before]
    show_waits({service.folder / f"logs/{one['id']}.log": process_start(one["pid"]) for one in joiners})


def join_and_drain_at_once(service: Service, etcd: int, count: int) -> None:
    """As a scheduler does it. Each process waits at a gate, which opens for all of them together."""
    gate, opener = os.pipe()
    joiners = {}
    for number in range(count):
        home = service.folder.parent / f"joiner{count}-{number}"
        helper = [service.tidepool, "helper", service.folder, "--dir", home, "--domain", home.name]
        with open(home.with_suffix(".log"), "w") as log:
            gated = ["sh", "-c", 'read -r _; exec "$@"', "sh", *map(str, helper)]
            files = [(os.POSIX_SPAWN_DUP2, gate, 0), (os.POSIX_SPAWN_DUP2, log.fileno(), 2)]
            joiners[Path(log.name)] = os.posix_spawnp("sh", gated, os.environ, file_actions=files)
    os.close(gate)
    with measured(service, etcd, f"{count} join at once, and {SETTLE_S} s more"):
        began = time.time()
        os.close(opener)
        show_waits(dict.fromkeys(joiners, began))
        time.sleep(SETTLE_S)
    with measured(service, etcd, f"{count} drain at once"):
        for pid in joiners.values():
            os.kill(pid, signal.SIGTERM)
        for pid in joiners.values():
            os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)


@contextlib.contextmanager
def load(service: Service, ranks: int, steps: int) -> Iterator[None]:
    """Is entered once every rank has opened its run."""
    workload = {"simulations": SIMULATIONS, "ranks": ranks, "block": "8x8x16", "steps": steps, "period": 10}
    with running_generator(service, service.folder.parent / "record.tsv", workload) as generator:
        generator.start_time()
        yield


def open_runs(service: Service, etcd: int, ranks: int) -> None:
    with contextlib.ExitStack() as stack:
        with measured(service, etcd, f"opening {SIMULATIONS} runs of {ranks} ranks"):
            stack.enter_context(load(service, ranks, 1))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tidepool", type=Path, default=ROOT / "build/bin/tidepool")
    parser.add_argument("--sizes", type=int, nargs="+", default=[64, 512, 64])
    parser.add_argument("--ranks", type=int, nargs="*", default=[50], help=f"in each of {SIMULATIONS} runs")
    parser.add_argument("--at-once", type=int, nargs="*", default=[448], help="then join and drain as many")
    parser.add_argument("--etcd-cores", help="a list for taskset")
    parser.add_argument("--load", type=int, help="ranks in each run that send during the resizes")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        work = stack.enter_context(tempfile.TemporaryDirectory(prefix="tidepool-membership-"))
        service = stack.enter_context(running_service(options.tidepool, Path(work, "pool"), options.sizes[0]))
        [etcd] = [pid for pid in children_cpu_s() if Path(f"/proc/{pid}/comm").read_text() == "etcd\n"]
        if options.etcd_cores:
            pin = ["taskset", "-apc", options.etcd_cores, str(etcd)]
            subprocess.run(pin, check=True, stdout=subprocess.DEVNULL)
        for ranks in options.ranks:
            open_runs(service, etcd, ranks)
        if options.load:
            stack.enter_context(load(service, options.load, 100))
        for size in options.sizes[1:]:
            resize(service, etcd, size)
            if size == max(options.sizes):
                with measured(service, etcd, f"{size} steady"):
                    time.sleep(STEADY_S)
        for count in options.at_once:
            join_and_drain_at_once(service, etcd, count)


if __name__ == "__main__":
    main()
