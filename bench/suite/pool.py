"""One timed and verified load on a fresh pool."""

import contextlib
import dataclasses
import re
import statistics
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path

from harness.load import Report, running_generator, senders_cpu_s, verify
from harness.service import RunFailed, Service, running_service

from suite.setting import Figures, Setting, pinned

LEAST_HELPERS = 3
MOST_LAG_GROWTH_S = 2


@dataclasses.dataclass(frozen=True)
class Run:
    report: Report  # Of `tidepool verify`.
    seconds: float  # From the first block's due time until the last step is visible.
    service_cpu_s: float
    helper_mb: float

    def stalls(self, simulation: int) -> list[float]:
        return [step["stall_s"] for step in self.report["steps"] if step["simulation"] == simulation]

    def cost(self) -> Figures:
        """Ranks compress by default, so the service's CPU alone would flatter."""
        return {"gb_per_cpu_s": self.report["raw_gb"] / self.service_cpu_s,
                "ranks_cpu_s_per_gb": senders_cpu_s(self.report) / self.report["raw_gb"]}

    def throughput(self) -> Figures:
        """For a load with no pauses."""
        return {"gb_s": self.report["raw_gb"] / self.seconds,
                **self.cost(),
                "ratio": self.report["ratio"],
                "lag_max_s": self.report["publish_lag"]["max_s"],
                "helper_mb": self.helper_mb}

    def waits(self) -> Figures:
        """For a load of bursts."""
        return {"stall_mean_s": self.report["stall"]["mean_s"],
                "stall_max_s": self.report["stall"]["max_s"],
                **self.cost(),
                "lag_max_s": self.report["publish_lag"]["max_s"],
                "helper_mb": self.helper_mb}


def peak_memory_mb(pid: int) -> float:
    return int(re.findall(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text())[0]) * 1024 / 1e6


def check(report: Report) -> None:
    """A run counts only if every promise was kept and publishing did not fall ever further behind."""
    if not report["ok"]:
        raise RunFailed(f"promises were broken: {report['breaches']}")
    lags = [step["lag_s"] for step in sorted(report["steps"], key=lambda step: step["last_answer"])]
    third = max(1, len(lags) // 3)
    growth = statistics.median(lags[-third:]) - statistics.median(lags[:third])
    if growth > MOST_LAG_GROWTH_S:
        raise RunFailed(f"the backlog is not flat: publish lag grew by {growth:.1f} s")


@contextlib.contextmanager
def fresh_pool(setting: Setting, prefix: Sequence[str] = (), least: int = LEAST_HELPERS) -> Iterator[Service]:
    """A helper for each of the service's cores, which etcd shares."""
    helpers = max(least, len(setting.service_cores))
    prefix = [*prefix, *pinned(setting.service_cores)]
    with setting.folder() as folder:
        with running_service(setting.tidepool, folder / "pool", helpers, prefix) as pool:
            yield pool


def time_load(setting: Setting, pool: Service, workload: Mapping[str, object],
              meanwhile: Callable[[float], None] = lambda start: None) -> Run:
    """`workload` has the options of `tidepool generate`. Its ranks are scaled to the machine.

    `meanwhile` runs beside the load, and is given the Unix time of the first burst.
    """
    record = pool.folder.parent / "record.tsv"
    workload = {**workload, "ranks": setting.scaled(int(str(workload["ranks"])))}
    with running_generator(pool, record, workload, pinned(setting.rank_cores)) as generator:
        start = generator.start_time()
        cpu_before = pool.cpu_s()
        meanwhile(start)
        generator.figures()
        cpu_s = pool.cpu_s() - cpu_before
        end = max(int(line[2]) for line in generator.lines("visible")) / 1e6
    helper_mb = max(peak_memory_mb(helper["pid"]) for helper in pool.status()["helpers"])
    report = verify(pool, record)
    check(report)
    return Run(report, end - start, cpu_s, helper_mb)


def run_load(setting: Setting, workload: Mapping[str, object], prefix: Sequence[str] = ()) -> Run:
    with fresh_pool(setting, prefix) as pool:
        return time_load(setting, pool, workload)
