"""The main job on ADIOS2, as one MPI program. Run it with the Python of ADIOS2's environment.

The first --writers ranks simulate. Any others read their steps over SST and store them with ZFP and BP5.
With no others, the writers compress and store inline. Prints its figures as JSON.
"""

import argparse
import ctypes
import json
import os
import time
from pathlib import Path
from typing import Any

import adios2.bindings as adios2
import numpy as np
from mpi4py import MPI

SIDE = 128
BLOCK = [SIDE] * 3
ERROR = 1e-3
WORLD = MPI.COMM_WORLD


class Job:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.simulates = WORLD.rank < options.writers
        self.group = WORLD.Split(int(self.simulates))
        self.adios = adios2.ADIOS(self.group)
        self.blocks = options.writers * options.blocks_each
        self.mine = range(self.group.rank, self.blocks, self.group.size)
        self.field = ctypes.CDLL(options.field_library)
        self.stream = str(options.folder / "stream")
        self.result = str(options.folder / "result.bp")

    def values(self, step: int, block: int) -> Any:
        array = np.empty(BLOCK, "float32")
        start = (ctypes.c_uint64 * 3)(block * SIDE, 0, 0)
        self.field.bench_fill(ctypes.c_uint64(step), start, ctypes.c_uint64(SIDE), array.ctypes)
        return array

    def declare(self, name: str, engine: str, **parameters: object) -> Any:
        io = self.adios.DeclareIO(name)
        io.SetEngine(engine)
        io.SetParameters({key: str(value) for key, value in parameters.items()})
        return io

    def output(self, to_stream: bool) -> tuple[Any, Any]:
        if to_stream:
            io = self.declare("stream", "SST", DataTransport=self.options.transport, QueueLimit=2)
        else:
            io = self.declare("result", "BP5", AggregationType="EveryoneWrites",
                              NumAggregators=self.group.size)
        shape = [self.blocks * SIDE, SIDE, SIDE]
        variable = io.DefineVariable("u", np.empty(1, "float32"), shape, [0, 0, 0], BLOCK, False)
        if not to_stream:
            variable.AddOperation(self.adios.DefineOperator("zfp", "zfp", {}), {"accuracy": str(ERROR)})
        return io.Open(self.stream if to_stream else self.result, adios2.Mode.Write), variable

    def write_step(self, engine: Any, variable: Any, arrays: list[Any]) -> float:
        began = time.perf_counter()
        engine.BeginStep()
        for block, array in zip(self.mine, arrays):
            variable.SetSelection(([block * SIDE, 0, 0], BLOCK))
            engine.Put(variable, array, adios2.Mode.Deferred)
        engine.EndStep()
        return time.perf_counter() - began

    def read_step(self, io: Any, engine: Any, arrays: list[Any]) -> None:
        if engine.BeginStep() != adios2.StepStatus.OK:
            raise RuntimeError("a step is missing")
        variable = io.InquireVariable("u")
        for block, array in zip(self.mine, arrays):
            variable.SetSelection(([block * SIDE, 0, 0], BLOCK))
            engine.Get(variable, array, adios2.Mode.Deferred)
        engine.EndStep()

    def simulate(self) -> tuple[float, float, list[float]]:
        """Returns wall seconds, CPU seconds and each step's stall. Making the data is not timed."""
        steps = [[self.values(step, block) for block in self.mine] for step in range(self.options.steps)]
        engine, variable = self.output(to_stream=WORLD.size > self.options.writers)
        WORLD.Barrier()
        began, cpu = time.perf_counter(), time.process_time()
        stalls = []
        for arrays in steps:
            stalls.append(self.write_step(engine, variable, arrays))
            time.sleep(self.options.pause)
        engine.Close()
        return time.perf_counter() - began, time.process_time() - cpu, stalls

    def serve(self) -> tuple[float, float, list[float]]:
        arrays = [np.ones(BLOCK, "float32") for _ in self.mine]
        io = self.declare("stream", "SST", DataTransport=self.options.transport)
        stream = io.Open(self.stream, adios2.Mode.Read)
        engine, variable = self.output(to_stream=False)
        WORLD.Barrier()
        began, cpu = time.perf_counter(), time.process_time()
        for _ in range(self.options.steps):
            self.read_step(io, stream, arrays)
            self.write_step(engine, variable, arrays)
        stream.Close()
        engine.Close()
        return time.perf_counter() - began, time.process_time() - cpu, []

    def check(self) -> None:
        io = self.declare("check", "BP5")
        engine = io.Open(self.result, adios2.Mode.Read)
        arrays = [np.ones(BLOCK, "float32") for _ in self.mine]
        for step in range(self.options.steps):
            self.read_step(io, engine, arrays)
            for block, array in zip(self.mine, arrays):
                if not np.abs(array - self.values(step, block)).max() <= ERROR:
                    raise RuntimeError(f"block {block} of step {step} is outside the bound")
        engine.Close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--field-library", required=True)
    parser.add_argument("--writers", type=int, required=True)
    parser.add_argument("--cores", type=int, nargs="+", required=True, help="one for each rank")
    parser.add_argument("--blocks-each", type=int, default=1)
    parser.add_argument("--steps", type=int, default=24)
    parser.add_argument("--pause", type=float, default=0, help="seconds between a writer's steps")
    parser.add_argument("--transport", default="WAN", help="SST's DataTransport")
    options = parser.parse_args()
    os.sched_setaffinity(0, {options.cores[WORLD.rank]})
    job = Job(options)
    walls, cpus, stalls = zip(*WORLD.allgather(job.simulate() if job.simulates else job.serve()))
    if job.simulates:
        job.check()
    if WORLD.rank == 0:
        raw_gb = 4 * SIDE**3 * job.blocks * options.steps / 1e9
        stored_gb = sum(file.stat().st_size for file in Path(job.result).iterdir()) / 1e9
        print(json.dumps({"gb_s": raw_gb / max(walls),
                          "gb_per_cpu_s": raw_gb / sum(cpus[options.writers:] or cpus),
                          "ratio": raw_gb / stored_gb,
                          "stall_s": np.median(np.max(stalls[:options.writers], axis=0))}))


if __name__ == "__main__":
    main()
