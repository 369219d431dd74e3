"""Real ranks on six S3 shards and a catalog, first with none of them ill, and then under each fault.

The shards' links are capped so that the load needs three quarters of them. Every phase has its own jobs, a
paused helper and a resize. Each rank compares every cell with the store once the phase is over.
"""

import concurrent.futures
import contextlib
import dataclasses
import re
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence

from harness.load import Report
from harness.script import sleep_until
from harness.service import RunFailed, Service, adopted_service
from support.s3 import MINIO, NOT_INSTALLED

from suite.machines import Cluster
from suite.s3_machines import S3Machine, s3_keys
from suite.senders import REAL_RANKS, reports_of, start_bursts, start_sender
from suite.setting import Figures, Setting, Unavailable

SHARDS = 6
HELPERS = 8
LINK_MBIT_S = 2000  # Of all but the shards.
STAGING = "96MiB"  # So that a backlog reaches the ranks within a phase.
LARGER_JOBS = (11, 7, 4, 3)  # Their ranks. With fewer, one block would take a shard most of a period.
LOAD = 0.75
PERIOD_S = 4
STEPS = 9
# In periods from a phase's first burst.
FAULT_AT, PAUSE_AT, RESIZE_AT, NEW_JOB_AT = 1.1, 2.02, 3.02, 4
PAUSE_S = 3
OUTAGE_S = 60
TIGHTER = 1000  # The heavy users' bound, which makes their blocks several times larger.
MOST_LATE_S = 90  # After a phase's last burst. Then the fault ends, and the figures show the miss.


@dataclasses.dataclass(frozen=True)
class Job:
    name: str
    user: str
    ranks: int
    tighter: float = 1
    is_new: bool = False  # It opens its run in the middle of the phase, and sends one step.


@dataclasses.dataclass
class Outcome:
    reports: dict[Job, Report]
    began: float
    sent_bytes: int  # To the shards.

    def due(self, job: Job, step: int) -> float:
        return self.began + (NEW_JOB_AT if job.is_new else step) * PERIOD_S

    def worst(self, jobs: Sequence[Job]) -> Figures:
        def lag(job: Job) -> float:
            return max(seen - self.due(job, step) for step, seen in enumerate(self.reports[job]["visible"]))

        running = [job for job in jobs if not job.is_new]
        return {"stall_s": max(max(self.reports[job]["stalls"]) for job in running),
                "visible_s": max(map(lag, running)), **{"new_job_s": lag(job) for job in jobs if job.is_new}}

    def stored_bytes(self, user: str, until: float) -> float:
        """Of the steps that were visible by then."""
        return sum(report["compressed_bytes"] / len(report["visible"])
                   for job, report in self.reports.items() if job.user == user
                   for seen in report["visible"] if seen <= until)

    def sent_over_stored(self) -> float:
        """Of the whole phase, so the fault's first seconds count. So do headers."""
        return self.sent_bytes / sum(float(report["compressed_bytes"]) for report in self.reports.values())


Lasting = contextlib.AbstractContextManager[object]
Fault = Callable[[], Lasting]


class Bench:
    def __init__(self, setting: Setting, cluster: Cluster, minio: str) -> None:
        self.setting = setting
        self.cluster = cluster
        self.catalog, self.spare, *self.shards = servers = [
            S3Machine(cluster, minio) for _ in range(SHARDS + 2)]
        for server in servers:
            server.await_serving()
        cluster.helper_options = ["--staging-limit", STAGING]
        location = "shards://" + "|".join(shard.location for shard in self.shards)
        cluster.start_pool(HELPERS, location, "--catalog", self.catalog.location)
        self.sender = cluster.add_machine()
        self.tokens: dict[str, Service] = {}
        self.phase = 0
        self.quiet = [Job("small", "quiet-a", 2), Job("tiny", "quiet-b", 1),
                      Job("new", "quiet-b", 1, is_new=True)]
        self.jobs = [*(Job(f"of{ranks}", f"user{ranks}", ranks) for ranks in LARGER_JOBS), *self.quiet]
        samples = self.play([Job("sample", "main", 1), Job("heavy", "main", 1, TIGHTER)], steps=1).reports
        self.block_bytes, self.heavy_block_bytes = (report["compressed_bytes"] for report in samples.values())
        self.bytes_a_period = self.block_bytes * sum(job.ranks for job in self.jobs if not job.is_new) / LOAD
        self.shard_mbit_s = self.bytes_a_period * 8 / 1e6 / PERIOD_S / SHARDS
        self.play(self.jobs, contextlib.nullcontext, 3)  # The first steps of a pool also write its ballast.
        self.control = self.play(self.jobs, contextlib.nullcontext)

    def cap_shards(self, mbit_s: float) -> None:
        for shard in *self.shards, self.spare:
            shard.cap(mbit_s)

    def start_job(self, job: Job, steps: int) -> subprocess.Popen[str]:
        pool = self.cluster.pool
        if job.user not in self.tokens:
            self.tokens[job.user] = Service(pool.tidepool, self.cluster.path(f"{job.user}.toml"))
            pool.run("token", job.user, "--output", self.tokens[job.user].folder)
        return start_sender(self.setting, [*self.sender.prefix, *REAL_RANKS], self.tokens[job.user],
                            simulation=self.simulation(job), results=pool.folder, machine=0, machines=1,
                            ranks=job.ranks, steps=1 if job.is_new else steps, period=PERIOD_S,
                            tighter=job.tighter, cold=job.is_new, ill_store=True,
                            fields=self.setting.fields or False)

    def simulation(self, job: Job) -> str:
        return f"{job.name}-{self.phase}"

    def disturb_helpers(self, began: float) -> None:
        """The first helpers stay, since they are the seeds."""
        running = [helper for helper in self.cluster.helpers if helper.poll() is None]
        paused = running[self.phase % (HELPERS // 2)]
        newcomers = [self.cluster.add_machine() for _ in range(2)]
        sleep_until(began + PAUSE_AT * PERIOD_S)
        paused.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_S)
        paused.send_signal(signal.SIGCONT)
        sleep_until(began + RESIZE_AT * PERIOD_S)
        for leaver, newcomer in zip(running[-2:], newcomers):
            leaver.terminate()
            self.cluster.start_helper(newcomer)

    def play(self, jobs: Sequence[Job], fault: Fault | None = None, steps: int = STEPS,
             awaited: Sequence[Job] = (), before_reading: Callable[[], object] = lambda: None) -> Outcome:
        """The fault lasts until the steps of the `awaited` jobs, by default all, are visible."""
        self.phase += 1
        sent_before = self.sent_bytes()
        processes = {job: self.start_job(job, steps) for job in jobs}
        for job in filter(lambda job: job.is_new, jobs):
            read_line(processes[job])
        began = start_bursts([process for job, process in processes.items() if not job.is_new])
        with concurrent.futures.ThreadPoolExecutor(len(jobs) + 1) as threads:
            for job in filter(lambda job: job.is_new, jobs):
                print(began + NEW_JOB_AT * PERIOD_S, file=processes[job].stdin, flush=True)
            visible = {job: threads.submit(read_line, process) for job, process in processes.items()}
            try:
                if fault:
                    self.cap_shards(self.shard_mbit_s)
                    disturbing = threads.submit(self.disturb_helpers, began)
                    sleep_until(began + FAULT_AT * PERIOD_S)
                    with fault():
                        concurrent.futures.wait([visible[job] for job in awaited or jobs],
                                                began + steps * PERIOD_S + MOST_LATE_S - time.time())
                        self.cap_shards(LINK_MBIT_S)  # A retirement still has earlier phases to copy.
                    disturbing.result()
                    self.cap_shards(LINK_MBIT_S)
                for line in visible.values():
                    line.result(2 * MOST_LATE_S)
            except BaseException:
                for process in processes.values():
                    process.kill()
                raise
        sent_bytes = self.sent_bytes() - sent_before
        before_reading()
        for process in processes.values():
            print(file=process.stdin, flush=True)
        return Outcome(dict(zip(jobs, reports_of(list(processes.values())))), began, sent_bytes)

    def sent_bytes(self) -> int:
        return sum(shard.received_bytes() for shard in (*self.shards, self.spare))

    def shard_id(self, shard: S3Machine) -> int:
        return self.shards.index(shard)

    def against_control(self, outcome: Outcome, jobs: Sequence[Job], most_added_s: float = 2) -> Figures:
        """Each `missed` is 1 if its target is."""
        usual, worst = self.control.worst(jobs), outcome.worst(jobs)
        is_late = any(worst[key] > 1.5 * usual[key] + 2 for key in worst.keys() - {"stall_s"})
        return {**worst, "stall_missed": worst["stall_s"] > usual["stall_s"] + most_added_s,
                "visible_missed": is_late}


def read_line(process: subprocess.Popen[str]) -> None:
    if not process.stdout or not process.stdout.readline():
        raise RunFailed("a job has failed")


def whole(outcome: Outcome) -> Outcome:
    if damaged := [job.name for job, report in outcome.reports.items() if report["unreadable"]]:
        raise RunFailed(f"steps of {damaged} cannot be read")
    return outcome


def bytes_sent(outcome: Outcome) -> Figures:
    return {"sent": outcome.sent_over_stored(), "sent_missed": outcome.sent_over_stored() > 1.05}


def ill_shard(illness: Callable[[S3Machine], Lasting]) -> Callable[[Bench], Figures]:
    def phase(bench: Bench) -> Figures:
        outcome = whole(bench.play(bench.jobs, lambda: illness(bench.shards[2])))
        return bench.against_control(outcome, bench.jobs) | bytes_sent(outcome)

    return phase


def silent_catalog(bench: Bench) -> Figures:
    """No job can begin meanwhile."""
    jobs = [job for job in bench.jobs if not job.is_new]
    returns: list[float] = []

    def outage() -> None:
        with bench.catalog.silent():
            time.sleep(OUTAGE_S)
        returns.append(time.time())

    outcome = whole(bench.play(jobs, lambda: meanwhile(outage), STEPS + OUTAGE_S // PERIOD_S - 4))
    caught_up = max(seen for job in jobs for step, seen in enumerate(outcome.reports[job]["visible"])
                    if outcome.due(job, step) < returns[0]) - returns[0]
    figures = bench.against_control(outcome, jobs)
    return {"stall_s": figures["stall_s"], "stall_missed": figures["stall_missed"], "caught_up_s": caught_up,
            "caught_up_missed": caught_up > 10, **bytes_sent(outcome)}


@contextlib.contextmanager
def meanwhile(work: Callable[[], object]) -> Iterator[None]:
    with concurrent.futures.ThreadPoolExecutor() as threads:
        done = threads.submit(work)
        yield
        done.result()


def overload(bench: Bench) -> Figures:
    """Two users together send four times the store's rate: one in four jobs, and one in a single job."""
    ranks = max(1, round(4 * bench.bytes_a_period / bench.heavy_block_bytes / 8))
    heavy = [*(Job(f"many{n}", "many", ranks, TIGHTER) for n in range(4)),
             Job("one", "one", 4 * ranks, TIGHTER)]
    beside = Job("beside", "many", 1)
    light = [*bench.quiet, beside]
    outcome = whole(bench.play([*heavy, *light], contextlib.nullcontext, awaited=light))
    end = outcome.began + STEPS * PERIOD_S
    shares = [outcome.stored_bytes(user, end) for user in ("many", "one")]
    unfairness = max(shares) / max(min(shares), 1)
    figures = bench.against_control(outcome, bench.quiet)
    usual, small_run = bench.control.worst(bench.quiet), outcome.worst([beside])
    return {**figures, **{f"beside_{key}": value for key, value in small_run.items()},
            "beside_missed": small_run["stall_s"] > usual["stall_s"] + 2
            or small_run["visible_s"] > 1.5 * usual["visible_s"] + 2,
            "shares": unfairness, "shares_missed": unfairness > 1.5}


def replaced_shard(bench: Bench) -> Figures:
    """The retired shard's server is ended before the steps are read."""
    retired, pool = bench.shards[4], bench.cluster.pool

    def replace() -> None:
        pool.run("shards", "add", bench.spare.location)
        with meanwhile(lambda: pool.run("shards", "retire", bench.shard_id(retired))):
            time.sleep((NEW_JOB_AT + 1 - FAULT_AT) * PERIOD_S)
            bench.cluster.helpers[HELPERS // 2].kill()
        retired.kill()

    outcome = whole(bench.play(bench.jobs, lambda: meanwhile(replace)))
    figures = bench.against_control(outcome, bench.jobs, 0.5)
    return {key: value for key, value in figures.items() if key != "visible_missed"}


def lost_shard(bench: Bench) -> Figures:
    lost, pool = bench.shards[3], bench.cluster.pool
    losses: list[float] = []

    def lose() -> Lasting:
        lost.machine.run("ip link set dev wire down")
        losses.append(time.time())
        return contextlib.nullcontext()

    outcome = bench.play(bench.jobs, lose,
                         before_reading=lambda: pool.run("shards", "forget", bench.shard_id(lost)))
    checked = subprocess.run([*pool.prefix, pool.tidepool, "fsck", pool.folder], capture_output=True,
                             text=True)
    damaged = [(job, step) for job, report in outcome.reports.items() for step in report["unreadable"]]
    for job, step in damaged:
        if outcome.reports[job]["visible"][step] > losses[0] + 0.5:  # A reader sees a step a little late.
            raise RunFailed(f"step {step} of {job.name} was published after the loss, and is damaged")
        if not re.search(rf"(?m)^{bench.simulation(job)}\b.* step {step} is damaged", checked.stdout):
            raise RunFailed(f"fsck does not name step {step} of {job.name}")
    return bench.against_control(outcome, bench.jobs) | bytes_sent(outcome) | {"damaged_steps": len(damaged)}


# The last two leave the store changed.
PHASES: dict[str, Callable[[Bench], Figures]] = {
    "slow": ill_shard(S3Machine.slow),
    "full": ill_shard(S3Machine.full),
    "silent": ill_shard(S3Machine.silent),
    "failing": ill_shard(S3Machine.failing),
    "catalog": silent_catalog,
    "overload": overload,
    "replaced": replaced_shard,
    "lost": lost_shard,
}


def phases(setting: Setting, names: Sequence[str] = tuple(PHASES)) -> Figures:
    """Prints each phase's figures as it ends."""
    if not MINIO:
        raise Unavailable(NOT_INSTALLED)
    figures: Figures = {}

    def note(phase: str, new: Figures) -> None:
        print(f"  {phase:<10}", *(f"{key}={value:.3g}" for key, value in new.items()), file=sys.stderr)
        figures.update({f"{phase}_{key}": float(value) for key, value in new.items() if "missed" not in key})
        figures["targets_missed"] = figures.get("targets_missed", 0) + sum(
            value for key, value in new.items() if "missed" in key)

    with s3_keys(), setting.folder() as folder, adopted_service(setting.tidepool, folder / "pool") as pool:
        bench = Bench(setting, Cluster(setting, pool, LINK_MBIT_S, 1), MINIO)
        note("control", {**whole(bench.control).worst(bench.jobs), "sent": bench.control.sent_over_stored(),
                         "shard_mbit_s": bench.shard_mbit_s})
        for name in names:
            note(name, PHASES[name](bench))
    return figures
