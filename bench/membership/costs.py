"""What resizing a local pool, leaving it idle and opening runs cost etcd and the helpers: see docs/scale.md."""

import argparse
import contextlib
import os
import resource
import ssl
import statistics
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
IDLE_S = 6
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


def seconds_until_serving(service: Service, helper: dict[str, str]) -> float:
    """From the start of its process."""
    ticks = int(Path(f"/proc/{helper['pid']}/stat").read_text().rpartition(")")[2].split()[19])
    started = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + ticks / os.sysconf("SC_CLK_TCK")
    log = (service.folder / "logs" / f"{helper['id']}.log").read_text().splitlines()
    line = [line for line in log if "serving as" in line][-1]
    return datetime.fromisoformat(line[:23]).timestamp() - started


def resize(service: Service, etcd: int, size: int) -> None:
    before = {helper["pid"] for helper in service.status()["helpers"]}
    with measured(service, etcd, f"{len(before)} to {size}, and 2 s more"):
        print(f"`scale` took {service.scale(size):.1f} s")
        time.sleep(2)
    joiners = [helper for helper in service.status()["helpers"] if helper["pid"] not in before]
    if waits := [seconds_until_serving(service, helper) for helper in joiners]:
        print(f"a joiner served after {statistics.median(waits):.2f} s, and at most {max(waits):.2f} s")


def open_runs(service: Service, etcd: int, ranks: int) -> None:
    workload = {"simulations": SIMULATIONS, "ranks": ranks, "block": "8x8x16", "steps": 1}
    with contextlib.ExitStack() as stack:
        with measured(service, etcd, f"opening {SIMULATIONS} runs of {ranks} ranks"):
            record = service.folder.parent / "record.tsv"
            stack.enter_context(running_generator(service, record, workload)).start_time()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tidepool", type=Path, default=ROOT / "build/bin/tidepool")
    parser.add_argument("--sizes", type=int, nargs="+", default=[64, 256, 512, 64, 512, 64])
    parser.add_argument("--ranks", type=int, nargs="*", default=[50], help=f"in each of {SIMULATIONS} runs")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="tidepool-membership-") as work:
        with running_service(options.tidepool, Path(work, "pool"), options.sizes[0]) as service:
            [etcd] = [pid for pid in children_cpu_s() if Path(f"/proc/{pid}/comm").read_text() == "etcd\n"]
            for ranks in options.ranks:
                open_runs(service, etcd, ranks)
            for size in options.sizes[1:]:
                resize(service, etcd, size)
                if size == max(options.sizes):
                    with measured(service, etcd, f"{size} idle"):
                        time.sleep(IDLE_S)


if __name__ == "__main__":
    main()
