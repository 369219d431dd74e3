"""Reads results as a user does. As a program it follows a drill's runs, and records each listing and step."""

import collections
import sys
import threading
import time
import zlib
from pathlib import Path
from typing import Any

import numpy as np

import tidepool
from drills import DRILLS, Run
from record import Event, Log, now
from values import Array, Box, Key, boxes, keys, step_index, version_of


def is_within_bound(got: Array, sent: Array, options: dict[str, Any]) -> bool:
    if (got.shape, got.dtype) != (sent.shape, sent.dtype):
        return False
    span = float(sent.max()) - float(sent.min())
    limit = options.get("abs_error", 0) + options.get("rel_error", 0) * span
    for row in range(0, len(sent), 1 + (1 << 18) // sent[0].size):
        rows = slice(row, row + 1 + (1 << 18) // sent[0].size)
        exact = sent[rows].astype("float64")
        relative = options["pointwise_error"] * abs(exact) if "pointwise_error" in options else 0
        if not (abs(got[rows] - exact) <= limit + relative).all():
            return False
    return True


def describes(analysis: Any, sent: Array) -> bool:
    exact = (analysis["count"], analysis["min"], analysis["max"]) == (sent.size, sent.min(), sent.max())
    return exact and bool(abs(analysis["mean"] - sent.mean(dtype="float64")) <= 1e-6 * abs(sent.max()))


def compare(run: Run, versions: dict[Key, int], analyses: Event, arrays: dict[str, Array]) -> list[str]:
    """What differs from the values of those versions. A dropped step has analyses, and no arrays."""
    sent: dict[str, list[Box]] = collections.defaultdict(list)
    for key, version in versions.items():
        for box in boxes(run, key, version):
            sent[box.field].append(box)
    if set(sent) != set(analyses):
        return [f"fields {sorted(set(sent) ^ set(analyses))}"]
    wrong = []
    for name, parts in sent.items():
        whole = np.concatenate([box.data for box in parts])
        if arrays and not is_within_bound(arrays[name], whole, parts[0].options):
            wrong.append(f"cells of {name}")
        if not describes(analyses[name], whole):
            wrong.append(f"statistics of {name}")
    return wrong


def read_arrays(step: Any) -> dict[str, Array]:
    return {name: step[name].read(..., threads=1) for name in sorted(step) if name != "echo"}  # Not stored.


def digest(step: Any, arrays: dict[str, Array]) -> int:
    checksum = zlib.crc32(repr((step.published, step.cycle, list(arrays))).encode())
    for array in arrays.values():
        checksum = zlib.crc32(np.asarray(array).data, checksum)
    return checksum


def examine(run: Run, stored: Any, number: int, is_kept: bool) -> Event:
    """Which version of each unit a step holds, and whether every cell and statistic is that version's."""
    step, index = stored[number] if is_kept else stored.summary(number), step_index(number)
    arrays = read_arrays(step) if is_kept else {}
    analyses = {name: step[name].analysis if is_kept else step[name] for name in step}

    def first_cell(name: str, unit: int) -> Any:
        return arrays[name][unit * run.fields[name].rows, 0, 0] if name else analyses[f"tag{unit}"]["min"]

    versions = {key: version_of(first_cell(key[1], key[2])) for key in keys(run, index)}
    wrong = compare(run, versions, analyses, arrays) + ["cycle"] * (step.cycle != index)
    return {"versions": list(versions.items()), "wrong": wrong,
            "digest": digest(step, arrays) if is_kept else None,
            "shrunk_to": run.is_burst and (
                step["u"].stored_bytes / run.fields["u"].blocks / step["plain"].stored_bytes)}


def skim(step: Any) -> Event:
    return {"versions": [], "wrong": [], "digest": digest(step, read_arrays(step))}


def survey(log: Log, label: str, store: str, run: Run, every_cell: bool = True) -> None:
    """Records all that a store has of a run. Without `every_cell`, only each step's digest."""
    try:
        stored = tidepool.results(store).run(run.name, "r")
        kept = stored.steps()
        numbers = [int(number) for number in stored.summaries("loud")["step"]] if run.keep_if else kept
        log("listed", label=label, run=run.name, steps=numbers, kept=kept, state=stored.state())
    except (KeyError, tidepool.Error) as error:
        return log("listed", label=label, run=run.name, steps=[], kept=[], state=repr(error))
    for number in numbers if every_cell else kept:
        try:
            found = examine(run, stored, number, number in kept) if every_cell else skim(stored[number])
        except (KeyError, tidepool.Error) as error:
            if run.keep_if and number not in stored.steps():
                found = examine(run, stored, number, is_kept=False)
            else:
                found = {"versions": [], "wrong": [repr(error)], "digest": None}
        log("content", label=label, run=run.name, step=number, **found)


def follow(log: Log, store: str, name: str) -> None:
    stored, listed = None, None
    read: set[int] = set()
    while True:
        time.sleep(0.3)
        start = now()
        try:
            stored = stored or tidepool.results(store).run(name, "r")
            state, steps = stored.state(), stored.steps()
            if (state, steps) != listed:
                listed = state, steps
                log("seen", run=name, state=state, steps=steps)
            for number in sorted(set(steps) - read)[:8]:
                step = stored[number]
                log("read", run=name, step=number, digest=digest(step, read_arrays(step)))
                read.add(number)
        except (KeyError, tidepool.Error) as error:
            if stored:
                log("unreadable", run=name, since=start, kind=type(error).__name__, note=str(error))


if __name__ == "__main__":
    for followed in DRILLS[sys.argv[2]].simulations:
        arguments = Log(Path(sys.argv[1], "reader.jsonl")), sys.argv[3], followed
        threading.Thread(target=follow, args=arguments).start()
