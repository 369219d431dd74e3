"""Checks a build against the promises: records what clients send and get back under faults, and judges it.

Needs root, etcd and MinIO. The exit status is 0 if all promises held, 1 for lost data, a wrong answer or
something stuck, 2 if the check itself failed, and 3 if answers were only late.
"""

import argparse
import collections
import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checker import Breach, Checker
from drills import DRILLS
from record import Event, only, read_record

HERE = Path(__file__).resolve().parent
PATHS = ("stripes_held", "pack_sections_sent_ahead", "pack_hedged", "record_rebuilt", "record_resent",
         "parity_resent")
EXIT_STATUS = {"lost": 1, "wrong": 1, "stuck": 1, "rig": 2, "late": 3}


def conduct(options: argparse.Namespace, name: str) -> None:
    folder = options.out / name
    folder.mkdir(parents=True)
    minio = shutil.which("minio", path=HERE.parents[1] / ".cache/s3-server/bin") or "minio"
    # All that the drill starts or mounts ends with these namespaces. The shell reaps orphans.
    command = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc",
               "timeout", options.seconds + 400, "sh", "-c", '"$@"; exit', "sh",
               sys.executable, HERE / "conductor.py", options.build,
               options.next or options.build / "bin/tidepool", minio, folder, name,
               options.seed * 100 + list(DRILLS).index(name), options.seconds]
    environment = {**os.environ, "PYTHONPATH": str(options.build / "python"), "OPENBLAS_NUM_THREADS": "1"}
    with (folder / "conductor.log").open("w") as log:
        subprocess.run([str(word) for word in command], stdout=log, stderr=log, env=environment)


def tally(counts: collections.Counter[str]) -> str:
    return ", ".join(f"{count} {name}" for name, count in sorted(counts.items())) or "none"


def describe(record: list[Event]) -> None:
    answers = only("answer", record)
    steps = [event for event in only("content", record) if event["label"] == "store"]
    print(f"  Answers: {tally(collections.Counter(answer['got'] for answer in answers))}")
    print(f"  Faults: {tally(collections.Counter(fault['kind'] for fault in only('fault', record)))}")
    highest: collections.Counter[tuple[str, str]] = collections.Counter()
    for event in only("counters", record):
        for helper, name, count in event["counts"]:
            if name in PATHS:
                highest[helper, name] = max(highest[helper, name], int(count))
    used = collections.Counter(name for _, name in highest.elements())
    print(f"  Paths used, at least: {tally(used)}")
    print(f"  Steps compared: {len(steps)}")
    if computed := only("computed", record):
        print(f"  Computed steps compared: {tally(collections.Counter(step['run'] for step in computed))}")
    if sizes := [round(step["shrunk_to"], 2) for step in steps if step.get("shrunk_to")]:
        print(f"  Shrinking left of each burst: {sizes}")


def judge(folder: Path) -> list[Breach]:
    record = read_record(folder)
    print(folder.name)
    describe(record)
    checker = Checker(record)
    breaches, (wait, end) = checker.breaches, checker.backlog
    print(f"  A backlog took up to {wait:.0f} s after its faults, "
          f"with the cores {checker.idle_share(end - wait, end):.0%} idle")
    import forgeries  # It needs the build's Python package.
    planted = forgeries.FOR_DRILL.get(folder.name)
    if planted and all(breach.kind == "late" for breach in breaches):
        missed = forgeries.uncaught(record, planted)
        print(f"  Forgeries caught: {len(planted) - len(missed)} of {len(planted)}")
        breaches += [Breach("rig", "a forgery is caught", rule) for rule in missed]
    for kind, rule in sorted({(breach.kind, breach.rule) for breach in breaches}):
        texts = [breach.text for breach in breaches if (breach.kind, breach.rule) == (kind, rule)]
        print(f"  {kind.upper()}: {rule}: {len(texts)}", *(text[:500] for text in texts[:3]), sep="\n    ")
    sys.stdout.flush()
    return breaches


def main() -> int:
    parser = argparse.ArgumentParser(prog="tools/promise_check", description=__doc__)
    parser.add_argument("build", type=lambda text: Path(text).resolve(), help="the build folder")
    parser.add_argument("--out", type=lambda text: Path(text).resolve(), help="a new folder for the records")
    parser.add_argument("--next", type=lambda text: Path(text).resolve(), metavar="PROGRAM",
                        help="the `tidepool` to upgrade to; without it, helpers restart from the same one")
    parser.add_argument("--drills", nargs="+", choices=DRILLS, default=list(DRILLS), metavar="NAME",
                        help=", ".join(DRILLS))
    parser.add_argument("--seed", type=int, default=1, help="chooses the faults, but not how they interleave")
    parser.add_argument("--seconds", type=int, default=75, help="of faults in each drill")
    parser.add_argument("--at-once", type=int, default=3, help="drills side by side, a core for each")
    parser.add_argument("--judge-only", action="store_true", help="judge the records that --out already has")
    options = parser.parse_args()
    options.out = options.out or Path(tempfile.mkdtemp(prefix="promise-check-"))
    sys.path.append(str(options.build / "python"))
    breaches: list[Breach] = []
    with ThreadPoolExecutor(options.at_once) as threads:
        ended = threads.map(lambda name: None if options.judge_only else conduct(options, name),
                            options.drills)
        for name, _ in zip(options.drills, ended):
            breaches += judge(options.out / name)
    print(f"Breaches: {tally(collections.Counter(breach.kind for breach in breaches))}")
    print(f"The records and logs are in {options.out}")
    return min((EXIT_STATUS[breach.kind] for breach in breaches), default=0)


if __name__ == "__main__":
    sys.exit(main())
