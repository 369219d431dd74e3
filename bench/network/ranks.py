"""One machine's real ranks for the `links`, `cpu` and `ill-store` scenarios: Python processes.

Prints a line once they are ready, and reads the Unix time of the first burst from standard input. In the end
each rank compares every cell that it sent with the store, and the figures are printed as JSON.
"""

import argparse
import contextlib
import ctypes
import dataclasses
import json
import multiprocessing
import sys
import time
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import numpy as np
import tidepool

BLOCK_BYTES = 8 << 20
ERROR = 1e-3  # Of a field's range.


@dataclasses.dataclass
class Source:
    """Where a field's blocks come from."""

    name: str
    values: Any
    fill_value: float | None = None

    def __post_init__(self) -> None:
        growth = (BLOCK_BYTES / self.values.nbytes) ** (1 / 3)
        self.shape = [round(side * growth) for side in self.values.shape]
        self.error = ERROR * float(np.ptp(self.values[self.values != self.fill_value]))

    def blocks(self, number: int, steps: int) -> list[Any]:
        """A cut of its own from the field, which is mirrored at its faces. It moves a plane each step."""
        offsets = np.random.default_rng(number).integers(self.values.shape)
        shape = self.shape[0] + steps, *self.shape[1:]
        cut = self.values[np.ix_(*(np.pad(np.arange(side), (offset, wanted), "symmetric")[:wanted]
                                   for side, offset, wanted in zip(self.values.shape, offsets, shape)))]
        return [cut[step:step + self.shape[0]] for step in range(steps)]

    def declared(self, blocks: int) -> tidepool.Field:
        return tidepool.Field((blocks * self.shape[0], *self.shape[1:]), self.values.dtype, blocks,
                              self.error, self.fill_value)


def sources(options: argparse.Namespace) -> list[Source]:
    if options.fields:
        return [Source(entry["name"],
                       np.fromfile(options.fields / entry["file"], entry["dtype"]).reshape(entry["shape"]),
                       entry["fill_value"])
                for entry in json.loads((options.fields / "manifest.json").read_text())]
    values = np.empty((128, 128, 128), "float32")
    fill = ctypes.CDLL(options.field_library).bench_fill
    fill(ctypes.c_uint64(0), (ctypes.c_uint64 * 3)(), ctypes.c_uint64(len(values)), values.ctypes)
    return [Source("u", values)]


def rank(options: argparse.Namespace, fields: list[Source], local: int, parent: Connection) -> None:
    """A machine's ranks take the fields in turn, so that all machines have the same mix."""
    counts = [len(range(i, options.ranks, len(fields))) * options.machines for i in range(len(fields))]
    mine = fields[local % len(fields)]
    number = local // len(fields) * options.machines + options.machine
    first = number * mine.shape[0]
    blocks = mine.blocks(number, options.steps)
    with tidepool.connect(options.pool, encode=options.encode, uplink=options.uplink) as pool:
        declared = {field.name: field.declared(count) for field, count in zip(fields, counts) if count}
        sim = None if options.cold else pool.open(options.simulation, run="1", fields=declared)
        parent.send(None)
        start = parent.recv()
        if sim is None:
            time.sleep(max(0, start - time.time()))
            sim = pool.open(options.simulation, run="1", fields=declared)
        stalls = []
        cpu_before = time.process_time()
        for step, block in enumerate(blocks):
            due = start + step * options.period
            time.sleep(max(0, due - time.time()))
            while not sim.send(step, mine.name, number, (first, 0, 0), block):
                pass
            stalls.append(time.time() - due)
        cpu_s = time.process_time() - cpu_before
        parent.recv()
    run = tidepool.results(options.results or options.pool)[options.simulation]
    unreadable = set()
    for step, block in enumerate(blocks):
        try:
            stored = run[step][mine.name].read(slice(first, first + len(block)), threads=1)
        except tidepool.Error:
            if not options.ill_store:
                raise
            unreadable.add(step)
            continue
        for got, sent in zip(stored, block, strict=True):
            if not (abs(np.subtract(got, sent, dtype="float64")) <= mine.error).all():
                sys.exit(f"block {number} of {mine.name} is wrong in step {step}")
    parent.send((stalls, cpu_s, sum(block.nbytes for block in blocks), unreadable))


def watch(options: argparse.Namespace) -> tuple[list[float], int]:
    """When each step was first seen, and the bytes of all."""
    run, visible, stored = None, list[float](), 0
    while len(visible) < options.steps:
        if len(multiprocessing.active_children()) < options.ranks:
            sys.exit("a rank has failed")
        time.sleep(0.1 if options.ill_store else 0.02)
        with contextlib.suppress(*[tidepool.Error] * options.ill_store):
            if run is None:
                run = tidepool.results(options.results or options.pool).wait(options.simulation)
            steps = run.steps()
            now = time.time()
            for step in steps[len(visible):]:
                stored += sum(field.stored_bytes for field in run[step].values())
                visible.append(now)
    return visible, stored


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pool")
    for name in "--machine", "--machines", "--ranks", "--steps":
        parser.add_argument(name, type=int, required=True)
    parser.add_argument("--period", type=float, required=True)
    parser.add_argument("--fields", type=Path, help="raw fields and their manifest.json")
    parser.add_argument("--field-library", help="makes the generator's turbulence, if there are none")
    parser.add_argument("--encode", default="auto")
    parser.add_argument("--uplink", default="shared")
    parser.add_argument("--simulation", default="burst")
    parser.add_argument("--results", help="where to read, if not through `pool`")
    parser.add_argument("--tighter", type=float, default=1, help="divides the error bound")
    parser.add_argument("--cold", action="store_true", help="open the run only when its first step is due")
    parser.add_argument("--ill-store", action="store_true",
                        help="print a line once all is visible and wait for one, and list unreadable steps")
    options = parser.parse_args()
    fields = sources(options)
    for field in fields:
        field.error /= options.tighter
    pipes = []
    for local in range(options.ranks):
        ours, theirs = multiprocessing.Pipe()
        multiprocessing.Process(target=rank, args=(options, fields, local, theirs), daemon=True).start()
        theirs.close()
        pipes.append(ours)
    for pipe in pipes:
        pipe.recv()
    start = float(input("ready\n"))
    for pipe in pipes:
        pipe.send(start)
    visible, stored = watch(options)
    if options.ill_store:
        input("visible\n")
    for pipe in pipes:
        pipe.send(None)
    waits, cpu_s, raw_bytes, unreadable = zip(*(pipe.recv() for pipe in pipes))
    stalls = [max(step) for step in zip(*waits)]
    print(json.dumps({"stalls": stalls, "visible": visible, "compressed_bytes": stored,
                      "raw_bytes": sum(raw_bytes), "ranks_cpu_s": sum(cpu_s),
                      "unreadable": sorted(set().union(*unreadable))}))


if __name__ == "__main__":
    main()
