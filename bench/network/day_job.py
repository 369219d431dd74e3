"""One job of the `all-day` scenario: Python ranks, and a consumer that checks every cell of each step.

Prints a line once it is ready, and reads the Unix time of the first step from standard input. In the end it
prints its figures as JSON.
"""

import argparse
import json
import multiprocessing
import sys
import time
from multiprocessing.connection import Connection
from typing import Any

import numpy as np
import tidepool

SIDE = 64
ERROR = 1e-3
PATIENCE_S = 120  # For a step, and for a shard that it needs.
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
        stalls = []
        for step in range(options.steps):
            block, due = block_of(rank, step), start + step * options.period
            time.sleep(max(0, due - time.time()))
            while not sim.send(step, "u", rank, (rank * SIDE, 0, 0), block):
                pass
            stalls.append(time.time() - due)
    parent.send(stalls)


def read_patiently(run: tidepool.Run, step: int) -> tuple[Any, int]:
    """The step's values and stored bytes. A shard that is silent for a while may fail a read."""
    deadline = time.time() + PATIENCE_S
    while True:
        try:
            field = run.wait(step, timeout=PATIENCE_S)["u"]
            return field[...], field.stored_bytes
        except tidepool.Error:
            if time.time() > deadline:
                raise
            time.sleep(0.2)


def consume(options: argparse.Namespace, start: float) -> dict[str, Any]:
    run = tidepool.results(options.results).wait(options.simulation, timeout=PATIENCE_S)
    lags, stored = [], 0
    for step in range(options.steps):
        values, size = read_patiently(run, step)
        lags.append(time.time() - start - step * options.period)
        stored += size
        sent = np.concatenate([block_of(rank, step) for rank in range(options.ranks)])
        if not (abs(np.subtract(values, sent, dtype="float64")) <= ERROR).all():
            sys.exit(f"step {step} of {options.simulation} is wrong")
    return {"due_to_read": lags, "compressed_bytes": stored}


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
    figures = consume(options, start)
    print(json.dumps({**figures, "stalls": [max(step) for step in zip(*(pipe.recv() for pipe in pipes))]}))


if __name__ == "__main__":
    main()
