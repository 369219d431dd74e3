"""Bursts that links limit, from real ranks or from the generator."""

import dataclasses
import json
import signal
import statistics
import subprocess
import time
from collections.abc import Callable, Sequence

from harness.load import Report, as_arguments

from suite.machines import Cluster, Machine, capped_cluster
from suite.senders import REAL_RANKS, reports_of, start_bursts, start_sender
from suite.setting import Figures, Setting, output_of

STEPS = 3
PERIOD_S = 6
FAULT_AT_S = PERIOD_S + 0.5
PAUSE_S = 4
NEW_HELPERS = 2
PREPARING_S = 0.04  # What the generator is given, on one core, for each block of its first step.


@dataclasses.dataclass(frozen=True)
class Shape:
    senders: int = 4
    helpers: int = 8
    mbit_s_a_rank: float = 4  # Times a machine's ranks, it is the rate of every link, each way.
    weakest: float = 1  # The share of that rate which the first sender has.
    own_cores: bool = False  # Each rank has one, as on a real machine. So there are far fewer ranks.
    failures: int = 1


@dataclasses.dataclass(frozen=True)
class Outcome:
    stalls: list[list[float]]  # By machine, then by step: the longest of its ranks' waits.
    visible_s: list[float]  # By step, from when it was due.
    compressed_bytes: float


class Senders:
    def __init__(self, setting: Setting, cluster: Cluster, machines: Sequence[Machine], ranks: int,
                 fault: Callable[[Cluster], None] | None) -> None:
        self.setting = setting
        self.cluster = cluster
        self.machines = machines
        self.ranks = ranks  # On each machine.
        self.fault = fault
        self.processes: list[subprocess.Popen[str]] = []

    def start(self, machine: Machine, /, *command: object, **options: object) -> None:
        self.processes.append(start_sender(self.setting, [*machine.prefix, *command], self.cluster.pool,
                                           steps=STEPS, period=PERIOD_S, **options))

    def reports(self, start: float) -> list[Report]:
        """Causes the fault, and waits for the end."""
        if self.fault:
            time.sleep(max(0, start + FAULT_AT_S - time.time()))
            self.fault(self.cluster)
        return reports_of(self.processes)


def real_ranks(senders: Senders, **options: object) -> Outcome:
    for number, machine in enumerate(senders.machines):
        senders.start(machine, *REAL_RANKS, machine=number, machines=len(senders.machines),
                      ranks=senders.ranks, fields=senders.setting.fields or False, **options)
    start = start_bursts(senders.processes)
    reports = senders.reports(start)
    return Outcome([report["stalls"] for report in reports],
                   [seen - start - step * PERIOD_S for step, seen in enumerate(reports[0]["visible"])],
                   reports[0]["compressed_bytes"])


def generator(senders: Senders, **options: object) -> Outcome:
    """It compresses ahead, so the time that one block took is added to each wait."""
    tidepool, parts = senders.setting.tidepool, len(senders.machines)
    ranks = parts * senders.ranks
    start = round(time.time() + 3 + PREPARING_S * ranks / len(senders.setting.rank_cores))
    records = [senders.cluster.path(f"record-{part}.tsv") for part in range(parts)]
    for part, machine in enumerate(senders.machines):
        senders.start(machine, tidepool, "generate", simulations=1, ranks=ranks, start_at=start,
                      part=f"{part}/{parts}", record=records[part], json=True, **options)
    reports = senders.reports(start)
    whole = json.loads(output_of(tidepool, "verify", senders.cluster.pool.folder, "--record", *records,
                                 *as_arguments({"json": True, "allow_in_doubt": bool(senders.fault)})))
    encoding_s = whole["compressing_cpu_s"] / (ranks * STEPS)
    return Outcome([[step["stall_s"] + encoding_s for step in report["steps"]] for report in reports],
                   [step["stall_s"] + step["lag_s"] + encoding_s for step in whole["steps"]],
                   whole["raw_gb"] * 1e9 / whole["ratio"])


def kill_one(cluster: Cluster) -> None:
    cluster.helpers[0].kill()


def pause_one(cluster: Cluster) -> None:
    """One for each failure that the pool bears."""
    paused = cluster.helpers[:cluster.failures]
    for helper in paused:
        helper.send_signal(signal.SIGSTOP)
    time.sleep(PAUSE_S)
    for helper in paused:
        helper.send_signal(signal.SIGCONT)


def resize(cluster: Cluster) -> None:
    """Some helpers drain, and as many join."""
    for helper in cluster.helpers[:NEW_HELPERS]:
        helper.terminate()
        cluster.start_helper(cluster.add_machine())


def burst(load: Callable[[Senders], Outcome], setting: Setting, shape: Shape = Shape(),
          fault: Callable[[Cluster], None] | None = None) -> Figures:
    """The fault comes in the second of three bursts."""
    cores = len(setting.rank_cores)
    ranks = max(1, cores // shape.senders) if shape.own_cores else max(32, 4 * cores)
    with capped_cluster(setting, shape.helpers, shape.mbit_s_a_rank * ranks, shape.failures) as cluster:
        machines = [cluster.add_machine(1 if number else shape.weakest) for number in range(shape.senders)]
        outcome = load(Senders(setting, cluster, machines, ranks, fault))
        wire_bytes = sum(machine.sent_bytes() for machine in machines)
    steps = list(zip(*outcome.stalls))
    narrowest_bytes_s = min(shape.senders, shape.helpers) * cluster.mbit_s * 1e6 / 8
    return {"stall_max_s": max(max(stalls) for stalls in steps),
            "slowest_over_median": max(max(stalls) / statistics.median(stalls) for stalls in steps),
            "wire_over_compressed": wire_bytes / outcome.compressed_bytes,
            "visible_max_s": max(outcome.visible_s),
            "burst_mb": outcome.compressed_bytes / STEPS / 1e6,
            "one_copy_s": outcome.compressed_bytes / STEPS / narrowest_bytes_s,
            **{f"stall_{step}_s": max(stalls) for step, stalls in enumerate(steps)}}
