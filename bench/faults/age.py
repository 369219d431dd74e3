"""What finished and abandoned runs cost when a helper is killed and restarted: see docs/promises.md."""

import argparse
import json
import multiprocessing
import os
import signal
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path
from threading import Event
from typing import Any

import numpy as np

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ.get("TIDEPOOL_BUILD", ROOT / "build"))
sys.path[:0] = [str(ROOT / "tools"), str(BUILD / "python")]

import tidepool  # noqa: E402
from harness.load import running_generator  # noqa: E402
from harness.service import RunFailed, Service, running_service  # noqa: E402

MOST_STALL_S = 1
MOST_ADDED_START_S = 2
WATCH_S = 8  # After the kill: its lease ends meanwhile. The helper is then restarted.
LONGEST_AGEING_S = 900
CELL = np.zeros((1, 1, 1), np.float32)


@dataclass
class Trial:
    case: str
    runs_in_etcd: int
    worst_stall_s: float
    in_doubt: int
    start_s: float
    load_average: float


def open_run(pool: Any, name: str, run: str, blocks: int) -> Any:
    field = tidepool.Field(shape=(blocks, 1, 1), dtype="float32", blocks=blocks, abs_error=1e-3)
    return pool.open(name, run=run, fields={"rho": field})


def finish_runs(pool_file: Path, numbers: range) -> None:
    """Each sends one step, and is not declared finished."""
    with tidepool.connect(str(pool_file), exit_timeout=600) as pool:
        for number in numbers:
            run = open_run(pool, f"finished-{number // 100}", str(number), 1)
            run.put(0, "rho", block=0, start=(0, 0, 0), data=CELL)


def abandon_runs(service: Service, options: argparse.Namespace) -> None:
    """One rank of each never sends, and the job is killed once the others have."""
    workload = {"prefix": "abandoned", "simulations": options.abandoned, "ranks": options.blocks,
                "block": "2x2x2", "steps": options.steps, "period": 0, "stragglers": 1,
                "straggler_delay": 86400, "processes": 2 * options.abandoned}
    record = service.folder.parent / "record.tsv"
    with running_generator(service, record, workload) as generator:
        began, size = generator.start_time(), -1
        while size != (size := record.stat().st_size):
            time.sleep(5)
        saved = sum("saved" in line for line in generator.lines("attempt"))
    print(f"{saved} blocks abandoned after {time.time() - began:.0f} s", flush=True)
    if saved < options.abandoned * options.steps * (options.blocks - 1):
        raise RunFailed("the runs to be abandoned stopped early")


def send_steps(pool_file: Path, name: str, opened: Event, stop: Event) -> tuple[float, int]:
    """Returns the longest that a block took to be saved, and how many answers were IN_DOUBT."""
    worst, in_doubt, step = 0.0, 0, 0
    with tidepool.connect(str(pool_file)) as pool:
        run = open_run(pool, name, "0", 1)
        opened.set()
        while not stop.wait(0.02):
            began = time.monotonic()
            outcome = None
            while outcome != tidepool.Outcome.SAVED:
                outcome = run.send(step, "rho", block=0, start=(0, 0, 0), data=CELL)
                in_doubt += outcome == tidepool.Outcome.IN_DOUBT
            worst = max(worst, time.monotonic() - began)
            step += 1
    return worst, in_doubt


def brief_status(service: Service) -> dict[str, Any]:
    return json.loads(service.run("status", "--json", "--brief"))


def run_trial(service: Service, case: str, number: int) -> Trial:
    """Kills the member of a live run's ledger that has the most abandoned ones, and restarts it."""
    name = f"live-{number}"
    opened, stop = Event(), Event()
    with ThreadPoolExecutor() as threads:
        sending = threads.submit(send_steps, service.folder / "pool.toml", name, opened, stop)
        try:
            opened.wait(60)
            time.sleep(1)
            status = brief_status(service)
            ledgers = {run["name"]: run["ledger"] for run in status["simulations"]}
            heavy = [member for run, members in ledgers.items() if "abandoned" in run for member in members]
            victim = max(ledgers[name], key=heavy.count)
            pids = {helper["id"]: helper["pid"] for helper in status["helpers"]}
            os.kill(pids[victim], signal.SIGKILL)
            time.sleep(WATCH_S)
            began = time.monotonic()
            service.run("up", "--helpers", len(status["helpers"]))
            start_s = time.monotonic() - began
            time.sleep(2)
        finally:
            stop.set()
        trial = Trial(case, len(status["simulations"]), *sending.result(), start_s, os.getloadavg()[0])
    print(json.dumps(asdict(trial)), flush=True)
    return trial


def finish_all_runs(service: Service, options: argparse.Namespace) -> None:
    began = time.monotonic()
    shares = [range(options.finished)[first:first + 20] for first in range(0, options.finished, 20)]
    with multiprocessing.get_context("spawn").Pool(options.writers) as processes:
        processes.starmap(finish_runs, [(service.folder / "pool.toml", share) for share in shares], 1)
    print(f"{options.finished} runs finished in {time.monotonic() - began:.0f} s", flush=True)


def wait_until_only_live_runs(service: Service) -> None:
    began = time.monotonic()
    while any(not run["name"].startswith("live") for run in brief_status(service)["simulations"]):
        if time.monotonic() - began > LONGEST_AGEING_S:
            raise RunFailed(f"old runs are still in the pool after {LONGEST_AGEING_S} s")
        time.sleep(2)
    print(f"the old runs had left after {time.monotonic() - began:.0f} s more", flush=True)


def run_trials(service: Service, options: argparse.Namespace) -> list[Trial]:
    trials: list[Trial] = []

    def strike(case: str, times: int = 1) -> None:
        for _ in range(times):
            trials.append(run_trial(service, case, len(trials)))

    strike("empty", options.repeats)
    finish_all_runs(service, options)
    strike("just finished")
    abandon_runs(service, options)
    strike("just abandoned", options.repeats)
    wait_until_only_live_runs(service)
    strike("aged", options.repeats)
    return trials


def report(trials: list[Trial]) -> bool:
    """Prints a table. True if every trial met both targets."""
    print("| Pool | Runs in etcd | Worst stall | Slowest start | IN_DOUBT | Load |")
    print("|---|--:|--:|--:|--:|--:|")
    for case in dict.fromkeys(trial.case for trial in trials):
        own = [trial for trial in trials if trial.case == case]
        print(f"| {case} | {max(t.runs_in_etcd for t in own)} "
              f"| {max(t.worst_stall_s for t in own):.2f} s "
              f"| {max(t.start_s for t in own):.2f} s | {sum(t.in_doubt for t in own)} "
              f"| {max(t.load_average for t in own):.0f} |")
    most_start_s = MOST_ADDED_START_S + min(trial.start_s for trial in trials if trial.case == "empty")
    return all(trial.worst_stall_s < MOST_STALL_S and trial.start_s < most_start_s and trial.in_doubt == 0
               for trial in trials)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--helpers", type=int, default=6, help="at least 4")
    parser.add_argument("--finished", type=int, default=50_000, help="runs of one step")
    parser.add_argument("--abandoned", type=int, default=3, help="runs whose every step lacks a block")
    parser.add_argument("--steps", type=int, default=262, help="of an abandoned run")
    parser.add_argument("--blocks", type=int, default=2000, help="in each of those steps")
    parser.add_argument("--writers", type=int, default=24, help="processes that make the finished runs")
    parser.add_argument("--repeats", type=int, default=2, help="trials in each lasting state")
    parser.add_argument("--folder", type=Path, help="where to put the pool")
    options = parser.parse_args()
    with (tempfile.TemporaryDirectory(prefix="tidepool-age-", dir=options.folder) as work,
          running_service(BUILD / "bin" / "tidepool", Path(work) / "pool", options.helpers) as service):
        return 0 if report(run_trials(service, options)) else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except RunFailed as error:
        sys.exit(str(error))
