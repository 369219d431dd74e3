"""Half a day's steps at a short period, to show whether anything grows.

Uneven jobs with expiry and live consumers need three quarters of the links of six S3 shards. Each tenth of
the run has the same faults: a resize, a preemption, a slow shard and a silent one. The last tenth is compared
with the second, since the first fills the runs up to their limit of steps.
"""

import collections
import concurrent.futures
import json
import math
import re
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from harness.script import sleep_until
from harness.service import RunFailed, adopted_service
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
        bytes_a_period = statistics.fmean(reports_of([sample])[0]["stored_bytes"]) * sum(JOBS)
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

    def link_bytes(self) -> tuple[int, int]:
        """Into the shards and out of them, headers included."""
        return (sum(shard.received_bytes() for shard in self.shards),
                sum(shard.machine.sent_bytes() for shard in self.shards))

    def play(self) -> Iterator[Figures]:
        """Yields each tenth's figures as it ends. A time counts in the tenth in which it ended."""
        self.cap_shards()
        jobs = [self.start_job(f"job{number}", ranks, STEPS) for number, ranks in enumerate(JOBS)]
        start = start_bursts(jobs)
        capacity = sum(shard.mbit_s for shard in self.shards) * 1e6 / 8 * TENTH * PERIOD_S
        unpublished = unread = 0
        before = self.link_bytes()
        with concurrent.futures.ThreadPoolExecutor() as threads:
            for tenth in range(10):
                began = start + tenth * TENTH * PERIOD_S
                disturbing = threads.submit(self.disturb, tenth, began)
                sizes = self.watch(began)
                disturbing.result()
                sleep_until(began + TENTH * PERIOD_S)
                events, now = events_of(jobs), self.link_bytes()
                unpublished += TENTH * len(jobs) - len(events["due_to_visible"])
                unread += len(events["due_to_visible"]) - len(events["due_to_read"]) - len(events["expired"])
                yield {**sizes, "stall_p99_s": percentile_99(events["stalls"]),
                       "visible_p99_s": percentile_99(events["due_to_visible"]),
                       "read_p99_s": percentile_99(events["due_to_read"]),
                       "unpublished": unpublished, "unread": unread, "expired": len(events["expired"]),
                       "links_in": (now[0] - before[0]) / capacity,
                       "links_out": (now[1] - before[1]) / capacity,
                       "links_read": sum(events["stored_bytes"]) / capacity}
                before = now
        reports_of(jobs)  # The steps that are left are checked too.


def events_of(jobs: list[subprocess.Popen[str]]) -> dict[str, list[float]]:
    """Since the last call."""
    events: dict[str, list[float]] = collections.defaultdict(list)
    for job in jobs:
        if job.poll() is not None or not job.stdout:
            raise RunFailed("a job has failed")
        print(file=job.stdin, flush=True)
        for kind, values in json.loads(job.stdout.readline()).items():
            events[kind] += values
    return events


def percentile_99(times: list[float]) -> float:
    return statistics.quantiles(times, n=100, method="inclusive")[-1] if len(times) > 1 else math.inf


def soak(setting: Setting) -> Figures:
    """Prints each tenth's figures. A backlog shows as steps that are unpublished, unread or expired unread.

    The figures of links are shares of the shards' capacity: all that went in, all that came out, and the
    stored bytes of the steps that were read.
    """
    if not MINIO:
        raise Unavailable(NOT_INSTALLED)
    tenths = []
    with s3_keys(), setting.folder() as folder, adopted_service(setting.tidepool, folder / "pool") as pool:
        for figures in Day(setting, Cluster(setting, pool, LINK_MBIT_S, 1), MINIO).play():
            tenths.append(figures)
            print(f"  {len(tenths):>2}", *(f"{key}={value:.4g}" for key, value in figures.items()),
                  file=sys.stderr, flush=True)
    growth = {f"{key}_growth": tenths[-1][key] / tenths[1][key]
              for key in ("stall_p99_s", "memory_mb", "threads", "files")}
    return {**tenths[-1], "expired": sum(figures["expired"] for figures in tenths), **growth,
            "targets_missed": sum(ratio > MOST_GROWTH for ratio in growth.values())}
