"""How much one faulty helper adds to the worst stall: see docs/promises.md."""

import argparse
import json
import os
import statistics
import sys
import tempfile
from dataclasses import asdict, dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "tools"))

from harness.blows import BLOWS, STEPS, STRUCK_STEP, strike  # noqa: E402
from harness.load import running_generator, verify  # noqa: E402
from harness.service import RunFailed, running_service  # noqa: E402

MOST_ADDED_S = 0.3
SIMULATIONS = 2
ROLES = ["member", "holder"]


@dataclass
class Trial:
    case: str
    worst_stall_s: float  # From the struck step on.
    slowest_answer_s: float
    in_flight: int  # Sends under way at the blow.
    verified: bool
    load_average: float


def run_trial(options: argparse.Namespace, fault: tuple[str, str] | None) -> Trial:
    """With no fault, the pool has one helper fewer from the start."""
    workload = {"simulations": SIMULATIONS, "ranks": options.ranks, "block": options.block, "steps": STEPS,
                "period": options.period, "encode": options.encode, "uplink": options.uplink}
    helpers = options.helpers if fault else options.helpers - 1
    with (tempfile.TemporaryDirectory(prefix="tidepool-stall-", dir=options.folder) as work,
          running_service(options.tidepool, Path(work) / "pool", helpers) as service):
        record = Path(work) / "record.tsv"
        with running_generator(service, record, workload) as generator:
            struck = strike(service, generator, options.period, *fault) if fault else 0
            figures = generator.figures()
            sends = [(int(line[6]) / 1e6, int(line[7]) / 1e6) for line in generator.lines("attempt")]
        return Trial(
            case=" ".join(fault) if fault else "none",
            worst_stall_s=max(step["stall_s"] for step in figures["steps"] if step["step"] >= STRUCK_STEP),
            slowest_answer_s=figures["slowest_answer_s"],
            in_flight=sum(began <= struck <= ended for began, ended in sends),
            load_average=os.getloadavg()[0],
            verified=verify(service, record)["ok"])


def report(trials: list[Trial]) -> bool:
    """Prints a table. True if every faulty trial struck a burst and met the target."""
    baseline = statistics.median(trial.worst_stall_s for trial in trials if trial.case == "none")
    print("| Fault | Worst stall: median | range | Most added | Slowest answer | Struck a burst | Load |")
    print("|---|---|---|---|---|---|---|")
    for case in dict.fromkeys(trial.case for trial in trials):
        own = [trial for trial in trials if trial.case == case]
        stalls = sorted(trial.worst_stall_s for trial in own)
        print(f"| {case} | {statistics.median(stalls):.3f} s | {stalls[0]:.3f} to {stalls[-1]:.3f} s "
              f"| {stalls[-1] - baseline:+.3f} s | {max(trial.slowest_answer_s for trial in own):.3f} s "
              f"| {sum(trial.in_flight > 0 for trial in own)} of {len(own)} "
              f"| {max(trial.load_average for trial in own):.0f} |")
    faulty = [trial for trial in trials if trial.case != "none"]
    verdicts = {
        "every run verified, with no IN_DOUBT or answer over 2 s": all(trial.verified for trial in trials),
        "every fault fell in a burst": all(trial.in_flight > 0 for trial in faulty),
        f"at most {MOST_ADDED_S} s over the median with no fault": all(
            trial.worst_stall_s - baseline <= MOST_ADDED_S for trial in faulty),
    }
    for claim, holds in verdicts.items():
        print(f"{'yes' if holds else 'NO '}: {claim}")
    return all(verdicts.values())


def main() -> int:
    build = Path(os.environ.get("TIDEPOOL_BUILD", ROOT / "build"))
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--tidepool", type=Path, default=build / "bin" / "tidepool", help="the program")
    parser.add_argument("--helpers", type=int, default=8, help=f"more than {3 * SIMULATIONS}")
    parser.add_argument("--ranks", type=int, default=48, help=f"of each of {SIMULATIONS} simulations")
    parser.add_argument("--block", default="128x128x128", help="of float32")
    parser.add_argument("--encode", default="auto", help="who compresses")
    parser.add_argument("--uplink", default="shared", help="or private")
    parser.add_argument("--period", type=float, default=2, help="seconds between bursts")
    parser.add_argument("--repeats", type=int, default=5, help="trials of each case, taken in turn")
    parser.add_argument("--folder", type=Path, help="where to put the pools")
    options = parser.parse_args()
    if options.helpers <= 3 * SIMULATIONS or options.repeats < 1:
        parser.error(f"it takes more than {3 * SIMULATIONS} helpers, so that one has no ledger, and a repeat")
    faults = [None, *((role, blow) for role in ROLES for blow in BLOWS)]
    trials = []
    for fault in faults * options.repeats:
        trials.append(run_trial(options, fault))
        print(json.dumps(asdict(trials[-1])), flush=True)
    return 0 if report(trials) else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except RunFailed as error:
        sys.exit(str(error))
