"""Half a day's steps at a short period, to show whether anything grows.

Uneven jobs with expiry and live consumers need three quarters of the links of six S3 shards. Each tenth of
the run has the same faults: a resize, a preemption, a slow shard and a silent one. The last tenth is compared
with the second, since the first fills the runs up to their limit of steps.
"""

import concurrent.futures
import re
import statistics
import subprocess
import sys
import time
from pathlib import Path

from harness.load import Report
from harness.script import sleep_until
from harness.service import adopted_service
from support.s3 import MINIO, NOT_INSTALLED

from suite.machines import Cluster
from suite.s3_machines import S3Machine, s3_keys
from suite.senders import reports_of, start_bursts, start_sender
from suite.setting import ROOT, Figures, Setting, Unavailable

STEPS = 1440
PERIOD_S = 0.3
TENTH = STEPS // 10
KEEP_LAST = 120
JOBS = (8, 4, 2, 1, 1)  # Their ranks.
SHARDS = 6
HELPERS = 8
LASTING_HELPERS = 5  # These run from the start to the end, so only they can show a leak.
LINK_MBIT_S = 2000  # Of all but the shards.
LOAD = 0.75
GRACE_S = 5  # From a preemption's SIGTERM to its SIGKILL.
MOST_GROWTH = 1.1
JOB = (sys.executable, ROOT / "bench" / "network" / "day_job.py")


class Day:
    def __init__(self, setting: Setting, cluster: Cluster, minio: str) -> None:
        self.setting = setting
        self.cluster = cluster
        catalog, *self.shards = self.servers = [S3Machine(cluster, minio) for _ in range(SHARDS + 1)]
        for server in self.servers:
            server.await_serving()
        cluster.start_pool(HELPERS, "shards://" + "|".join(shard.location for shard in self.shards),
                           "--catalog", catalog.location)
        self.sender = cluster.add_machine()

    def start_job(self, name: str, ranks: int, steps: int) -> subprocess.Popen[str]:
        pool = self.cluster.pool
        return start_sender(self.setting, [*self.sender.prefix, *JOB], pool, simulation=name, ranks=ranks,
                            steps=steps, period=PERIOD_S, keep_last=KEEP_LAST, results=pool.folder)

    def cap_shards(self) -> None:
        sample = self.start_job("sample", 1, steps=10)
        start_bursts([sample])
        bytes_a_period = reports_of([sample])[0]["compressed_bytes"] / 10 * sum(JOBS)
        for shard in self.shards:
            shard.cap(bytes_a_period * 8 / 1e6 / PERIOD_S / LOAD / SHARDS)

    def disturb(self, tenth: int, began: float) -> None:
        def sleep_to(share: float) -> None:
            sleep_until(began + share * TENTH * PERIOD_S)

        *leavers, preempted = self.cluster.helpers[LASTING_HELPERS - HELPERS:]
        sleep_to(0.05)
        for _ in range(HELPERS - LASTING_HELPERS):
            self.cluster.start_helper(self.cluster.add_machine())
        sleep_to(0.15)
        for leaver in leavers:
            leaver.terminate()
        sleep_to(0.3)
        with self.shards[tenth % SHARDS].slow():
            preempted.terminate()
            time.sleep(GRACE_S)
            preempted.kill()
        sleep_to(0.6)
        with self.shards[(tenth + 3) % SHARDS].silent():
            sleep_to(0.67)

    def sample(self) -> Figures:
        status = "".join(Path(f"/proc/{helper.pid}/status").read_text()
                         for helper in self.cluster.helpers[:LASTING_HELPERS])
        return {"memory_mb": sum(map(int, re.findall(r"VmRSS:\s*(\d+)", status))) / 1e3 / LASTING_HELPERS,
                "threads": sum(map(int, re.findall(r"Threads:\s*(\d+)", status))) / LASTING_HELPERS,
                "files": sum(server.count_files() for server in self.servers)}

    def watch(self, began: float) -> Figures:
        """The means over a tenth."""
        samples = []
        for number in range(10):
            sleep_until(began + (number + 0.5) / 10 * TENTH * PERIOD_S)
            samples.append(self.sample())
        return {key: statistics.fmean(sample[key] for sample in samples) for key in samples[0]}

    def play(self) -> list[Figures]:
        self.cap_shards()
        jobs = [self.start_job(f"job{number}", ranks, STEPS) for number, ranks in enumerate(JOBS)]
        start = start_bursts(jobs)
        tenths = []
        with concurrent.futures.ThreadPoolExecutor() as threads:
            for tenth in range(10):
                began = start + tenth * TENTH * PERIOD_S
                disturbing = threads.submit(self.disturb, tenth, began)
                tenths.append(self.watch(began))
                disturbing.result()
        reports = reports_of(jobs)
        return [{**figures, "stall_p99_s": percentile_99(reports, "stalls", tenth),
                 "read_p99_s": percentile_99(reports, "due_to_read", tenth)}
                for tenth, figures in enumerate(tenths)]


def percentile_99(reports: list[Report], key: str, tenth: int) -> float:
    times = [seconds for report in reports for seconds in report[key][tenth * TENTH:][:TENTH]]
    return float(statistics.quantiles(times, n=100)[-1])


def soak(setting: Setting) -> Figures:
    """Prints each tenth's figures."""
    if not MINIO:
        raise Unavailable(NOT_INSTALLED)
    with s3_keys(), setting.folder() as folder, adopted_service(setting.tidepool, folder / "pool") as pool:
        tenths = Day(setting, Cluster(setting, pool, LINK_MBIT_S, 1), MINIO).play()
    for number, figures in enumerate(tenths, 1):
        print(f"  {number:>2}", *(f"{key}={value:.4g}" for key, value in figures.items()), file=sys.stderr)
    growth = {f"{key}_growth": tenths[-1][key] / tenths[1][key]
              for key in ("stall_p99_s", "memory_mb", "threads", "files")}
    return {**tenths[-1], **growth, "targets_missed": sum(ratio > MOST_GROWTH for ratio in growth.values())}
