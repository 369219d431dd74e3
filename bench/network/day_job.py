"""One job of the `all-day` scenario: Python ranks, and a consumer that checks every cell of each step.

Prints a line once it is ready, and reads the Unix time of the first step from standard input. For each
further line, and at its end, it prints as JSON what has happened since the last report.
"""

import argparse
import collections
import json
import multiprocessing
import os
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from typing import Any

import numpy as np
import tidepool

SIDE = 64
ERROR = 1e-3
PATIENCE_S = 120  # For a step, and for a shard that it needs.
READS_AT_ONCE = 16  # A step can be on one shard, whose link needs several periods for it.
WAVES = sum(np.sin(axis * (0.11 + 0.07 * n)) for n, axis in enumerate(np.ogrid[:4 * SIDE, :SIDE, :SIDE]))
FIELD = (WAVES / 6 + np.random.default_rng(1).normal(0, 2 * ERROR, (4 * SIDE, SIDE, SIDE))).astype("float32")


def block_of(rank: int, step: int) -> Any:
    first = (7 * rank + step) % (3 * SIDE)
    return FIELD[first:first + SIDE] + np.float32(step)


def write(options: argparse.Namespace, rank: int, parent: Connection) -> None:
    field = tidepool.Field((options.ranks * SIDE, SIDE, SIDE), "float32", options.ranks, ERROR)
    with tidepool.connect(options.pool) as pool:
        sim = pool.open(options.simulation, run="1", fields={"u": field}, keep_last=options.keep_last)
        parent.send(None)
        start = parent.recv()
        for step in range(options.steps):
            block, due = block_of(rank, step), start + step * options.period
            time.sleep(max(0, due - time.time()))
            while not sim.send(step, "u", rank, (rank * SIDE, 0, 0), block):
                pass
            parent.send(time.time() - due)


class Job:
    def __init__(self, options: argparse.Namespace, start: float) -> None:
        self.options = options
        self.start = start
        self.events: collections.deque[tuple[str, float]] = collections.deque()

    def since_due(self, step: int) -> float:
        return float(time.time() - self.start - step * self.options.period)

    def note_stalls(self, ranks: list[Connection]) -> None:
        for _ in range(self.options.steps):
            self.events.append(("stalls", max(rank.recv() for rank in ranks)))

    def read(self, step: tidepool.Step) -> None:
        """A shard that is silent for a while may fail a read, and a backlog may outlast the step."""
        deadline = time.time() + PATIENCE_S
        while True:
            try:
                values, stored_bytes = step["u"][...], step["u"].stored_bytes
                break
            except tidepool.NotFound:
                self.events.append(("expired", step.number))
                return
            except tidepool.Error:
                if time.time() > deadline:
                    raise
                time.sleep(0.2)
        self.events.extend([("due_to_read", self.since_due(step.number)), ("stored_bytes", stored_bytes)])
        sent = np.concatenate([block_of(rank, step.number) for rank in range(self.options.ranks)])
        if not (abs(np.subtract(values, sent, dtype="float64")) <= ERROR).all():
            raise ValueError(f"step {step.number} of {self.options.simulation} is wrong")

    def consume(self) -> None:
        run = tidepool.results(self.options.results).wait(self.options.simulation, timeout=PATIENCE_S)
        expected = 0
        with ThreadPoolExecutor(READS_AT_ONCE) as readers:
            for step in run.follow(0, timeout=PATIENCE_S, skip_deleted=True):
                self.events.extend(("expired", number) for number in range(expected, step.number))
                self.events.extend(("due_to_visible", self.since_due(number))
                                   for number in range(expected, step.number + 1))
                readers.submit(or_exit, self.read, step)
                expected = step.number + 1
                if expected == self.options.steps:
                    return

    def report(self) -> None:
        lists = collections.defaultdict(list)
        while self.events:
            kind, value = self.events.popleft()
            lists[kind].append(value)
        print(json.dumps(lists), flush=True)


def or_exit(work: Callable[..., None], *arguments: object) -> None:
    """A thread's failure ends the whole job."""
    try:
        work(*arguments)
    except Exception as error:
        print(f"{work.__name__}: {error!r}", file=sys.stderr, flush=True)
        os._exit(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pool")
    for name in "--ranks", "--steps", "--keep-last":
        parser.add_argument(name, type=int, required=True)
    parser.add_argument("--period", type=float, required=True)
    parser.add_argument("--simulation", required=True)
    parser.add_argument("--results", required=True, help="where the consumer reads")
    options = parser.parse_args()
    pipes = []
    for rank in range(options.ranks):
        ours, theirs = multiprocessing.Pipe()
        multiprocessing.Process(target=write, args=(options, rank, theirs), daemon=True).start()
        theirs.close()
        pipes.append(ours)
    for pipe in pipes:
        pipe.recv()
    start = float(input("ready\n"))
    for pipe in pipes:
        pipe.send(start)
    job = Job(options, start)
    with ThreadPoolExecutor() as threads:
        threads.submit(or_exit, job.note_stalls, pipes)
        threads.submit(or_exit, job.consume)
        for _ in sys.stdin:
            job.report()
    job.report()


if __name__ == "__main__":
    main()
