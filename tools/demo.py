#!/usr/bin/python3
"""The main job on a local pool: aligned bursts while it grows, has two faults, and shrinks."""

import argparse
import json
import math
import os
import shutil
import sys
import tempfile
from pathlib import Path

from harness.load import Report, as_arguments, running_generator, senders_cpu_s, summarize, verify
from harness.script import Script
from harness.service import RunFailed, Service, running_service

SIMULATIONS = 4
SMALLEST_POOL = 4
GROW_STEP, KILL_STEP, PAUSE_STEP = 2, 5, 8
DISK_BYTES_A_RANK = 100e6  # Over all steps, with both copies and the packs, and to spare.
PROMISES = ["Saved", "Right", "Ordered", "Answered", "Elastic", "Unblocked"]


def take_picture(service: Service, options: argparse.Namespace, work: Path) -> None:
    """Sends the first step of sim-0 again with pictures on, which the measured steps had off."""
    workload = {"simulations": 1, "ranks": options.ranks, "block": options.block, "steps": 1, "timeout": 60}
    workload |= {"prefix": "picture", "pictures": True, "record": work / "picture.tsv"}
    service.run("generate", *as_arguments(workload))
    service.run("show", "picture-0", "--attachments", work / "pictures")
    options.picture.parent.mkdir(parents=True, exist_ok=True)
    shutil.copyfile(work / "pictures/u/slice-z.png", options.picture)


def run(options: argparse.Namespace, work: Path) -> Report:
    shrink_step = PAUSE_STEP + math.ceil(options.pause / options.period) + 2
    workload = {
        "simulations": SIMULATIONS,
        "ranks": options.ranks,
        "block": options.block,
        "steps": shrink_step + 3,
        "period": options.period,
        "timeout": 60,
        "encode": options.encode,
    }
    print("Demo: " + ", ".join(f"{name} {value}" for name, value in workload.items()), file=sys.stderr)
    record = work / "record.tsv"
    with running_service(options.tidepool, work / "pool", SMALLEST_POOL) as service:
        cpu_before = service.cpu_s()
        with running_generator(service, record, workload) as generator:
            script = Script(service, generator, options.period)
            grow_s = script.resize(GROW_STEP, options.largest)
            faults = [script.kill(KILL_STEP), script.pause(PAUSE_STEP, options.pause)]
            drain_s = script.resize(shrink_step, SMALLEST_POOL)
            steps = generator.figures()["steps"]
        cpu_s = service.cpu_s() - cpu_before
        take_picture(service, options, work)
        service.run("down")

    hit = [any(fault.overlaps(step) for fault in faults) for step in steps]
    calm = summarize([step["stall_s"] for step, faulty in zip(steps, hit) if not faulty])
    report = verify(service, record, max_stall=calm["max_s"] + 2)
    return report | {
        "stall_without_fault": calm,
        "stall_with_fault": summarize([step["stall_s"] for step, faulty in zip(steps, hit) if faulty]),
        "steps_struck": {f.name: sum(s["due"] <= f.began <= s["last_answer"] for s in steps) for f in faults},
        "service_cpu_s": cpu_s,
        "gb_per_cpu_s": report["store"]["raw_bytes"] / 1e9 / cpu_s,
        "grow_s": grow_s,
        "drain_s": drain_s,
    }


def describe_times(times: Report) -> str:
    return "median {median_s:.3f} s, max {max_s:.3f} s, {over_2_s} of {count} steps over 2 s".format(**times)


def describe(report: Report, largest: int) -> str:
    rows = [
        ("Stall, no fault", describe_times(report["stall_without_fault"])),
        ("Stall, with a fault", describe_times(report["stall_with_fault"])),
        ("Steps in flight", "{steps_struck[kill]} at the kill, {steps_struck[pause]} at the pause"),
        (
            "Answers",
            "{outcomes[saved]} saved, {outcomes[busy]} busy, {outcomes[in_doubt]} in doubt; "
            "the slowest took {slowest_answer_s:.3f} s",
        ),
        ("Throughput", "{raw_gb_per_s:.2f} raw GB/s during bursts; {raw_gb:.2f} GB in all"),
        (
            "Cost",
            "{gb_per_cpu_s:.3f} raw GB per CPU-s ({service_cpu_s:.1f} CPU-s of helpers and etcd, "
            "idle time included)",
        ),
        (
            "Ranks",
            f"{senders_cpu_s(report):.1f} CPU-s, of which {{uplinks_cpu_s:.1f}} in their uplinks; "
            "making and compressing the data included",
        ),
        (
            "Ratio",
            "{ratio:.2f} at a bound of {workload[error]}; the largest error is {store[worst_error]:.6g}",
        ),
        ("Publish lag", describe_times(report["publish_lag"])),
        ("Resizing", f"{{grow_s:.2f}} s to grow to {largest}, {{drain_s:.2f}} s to drain to {SMALLEST_POOL}"),
        ("Verified", "{store[published_steps]} steps, {store[blocks]} blocks, {store[cells]:,} cells"),
    ]
    lines = [f"{name:<21}{text.format(**report)}" for name, text in rows]
    for (key, breaches), name in zip(sorted(report["breaches"].items()), PROMISES):
        lines.append(
            f"{key} {name:<18}" + (f"BROKEN {breaches['count']} times" if breaches["count"] else "kept")
        )
        lines += [f"    {example}" for example in breaches["examples"]]
    return "\n".join(lines)


def ranks_for_this_machine(folder: Path) -> int:
    by_disk = shutil.disk_usage(folder).free / 2 / DISK_BYTES_A_RANK / SIMULATIONS
    return max(2, int(min(len(os.sched_getaffinity(0)) / 2, by_disk, 16)))


def positive(text: str) -> float:
    if not 0 < float(text) < math.inf:
        raise argparse.ArgumentTypeError("must be above 0")
    return float(text)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    build = Path(os.environ.get("TIDEPOOL_BUILD", Path(__file__).resolve().parents[1] / "build"))
    parser.add_argument("--tidepool", type=Path, default=build / "bin/tidepool", help="the program to run")
    parser.add_argument(
        "--dir", type=Path, default=tempfile.gettempdir(), help="where to make the pool's folder"
    )
    parser.add_argument("--keep", action="store_true", help="keep the results, the logs and the record")
    parser.add_argument("--json", type=Path, metavar="FILE", help="also write the figures here")
    parser.add_argument(
        "--picture", type=Path, default=build / "demo.png", metavar="FILE", help="where to put the picture"
    )
    parser.add_argument("--ranks", type=int, help="in each simulation; by default sized to the machine")
    parser.add_argument("--block", default="128x128x128", help="cells of a block")
    parser.add_argument("--encode", choices=["auto", "rank", "helper"], default="auto", help="who compresses")
    parser.add_argument("--period", type=positive, default=2, help="seconds between bursts")
    parser.add_argument("--pause", type=positive, default=10, help="seconds for which a helper is paused")
    parser.add_argument("--largest", type=int, default=16, help="helpers in the grown pool, 5 or more")
    options = parser.parse_args()
    if not options.dir.is_dir():
        parser.error(f"{options.dir} is not a folder")
    if not options.tidepool.is_file():
        parser.error(f"{options.tidepool} does not exist: build it with ./run build")
    if options.largest <= SMALLEST_POOL:
        parser.error(f"--largest must be over {SMALLEST_POOL}")
    options.ranks = options.ranks or ranks_for_this_machine(options.dir)
    return options


def main() -> int:
    options = parse_options()
    work = Path(tempfile.mkdtemp(prefix="tidepool-demo-", dir=options.dir))
    keep = True  # A run that fails leaves its evidence.
    try:
        report = run(options, work)
        keep = options.keep or not report["ok"]
        print("\n" + describe(report, options.largest))
        print(f"\nA slice through the first step of sim-0: {options.picture.resolve()}")
        if options.json:
            options.json.write_text(json.dumps(report) + "\n")
        return 0 if report["ok"] else 1
    except RunFailed as error:
        print(f"The demo failed: {error}", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        keep = options.keep
        return 130
    finally:
        if keep:
            print(f"The results, logs and record are in {work}", file=sys.stderr)
        else:
            shutil.rmtree(work)


if __name__ == "__main__":
    sys.exit(main())
