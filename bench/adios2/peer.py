"""One of the loads of loads.py on ADIOS2, as one MPI program. Run it with the Python of ADIOS2's environment.

The first --writers ranks simulate. Any others read their steps over SST and store them with ZFP and BP5.
With no others, the writers compress and store inline. Prints its figures as JSON.
"""

import argparse
import json
import os
import re
import resource
import sys
import time
from pathlib import Path
from typing import Any

import adios2.bindings as adios2
import numpy as np
from loads import LOADS
from mpi4py import MPI

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests"))
from support.layout import RunPaths  # noqa: E402

ERROR = 1e-3
WORLD = MPI.COMM_WORLD


class Job:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.simulates = WORLD.rank < options.writers
        self.group = WORLD.Split(int(self.simulates))
        self.adios = adios2.ADIOS(self.group)
        self.load = LOADS[options.load](options)
        self.mine = [slab for block in range(self.group.rank, self.load.blocks, self.group.size)
                     for slab in self.load.slabs(block)]
        self.stream = str(options.folder / "stream")
        self.result = str(options.folder / "result.bp")
        self.ended: list[float] = []  # When this rank had written each step.

    def empty_arrays(self) -> list[Any]:
        return [np.ones(slab.lengths, "float32") for slab in self.mine]

    def declare(self, name: str, engine: str, **parameters: object) -> Any:
        io = self.adios.DeclareIO(name)
        io.SetEngine(engine)
        io.SetParameters({key: str(value) for key, value in parameters.items()})
        return io

    def declare_pool(self, name: str) -> Any:
        return self.declare(name, "Plugin", PluginName="tidepool", PluginLibrary=self.options.engine,
                            Pool=self.options.pool, AbsError=ERROR)

    def output(self, to_stream: bool) -> tuple[Any, Any]:
        if to_stream:
            io = self.declare("stream", "SST", DataTransport=self.options.transport, QueueLimit=2)
        elif self.options.pool:
            io = self.declare_pool("result")
        else:
            io = self.declare("result", "BP5", AggregationType="EveryoneWrites",
                              NumAggregators=self.group.size)
        cell, shape = np.empty(1, "float32"), self.load.shape
        variables = {name: io.DefineVariable(name, cell, shape, [0, 0, 0], shape, False)
                     for name in self.load.fields}
        if not to_stream and not self.options.raw and not self.options.pool:
            zfp = self.adios.DefineOperator("zfp", "zfp", {})
            for variable in variables.values():
                variable.AddOperation(zfp, {"accuracy": str(ERROR)})
        return io.Open(self.stream if to_stream else self.result, adios2.Mode.Write), variables

    def transfer(self, call: Any, variables: dict[str, Any], arrays: list[Any]) -> None:
        deferred = adios2.Mode.Deferred
        for (field, start, count), array in zip(self.mine, arrays):
            variable = variables[field]
            variable.SetSelection((start, count))
            call(variable, array, deferred)

    def write_step(self, engine: Any, variables: dict[str, Any], arrays: list[Any]) -> float:
        began = time.perf_counter()
        engine.BeginStep()
        self.transfer(engine.Put, variables, arrays)
        engine.EndStep()
        self.ended.append(time.time())
        return time.perf_counter() - began

    def read_step(self, io: Any, engine: Any, arrays: list[Any]) -> None:
        if engine.BeginStep() != adios2.StepStatus.OK:
            raise RuntimeError("a step is missing")
        self.transfer(engine.Get, {name: io.InquireVariable(name) for name in self.load.fields}, arrays)
        engine.EndStep()

    def simulate(self) -> tuple[float, float, list[float]]:
        """Returns wall seconds, CPU seconds and each step's stall. Making the data is not timed."""
        steps = [[self.load.values(step, slab) for slab in self.mine] for step in range(self.options.steps)]
        engine, variables = self.output(to_stream=WORLD.size > self.options.writers)
        WORLD.Barrier()
        began, cpu = time.perf_counter(), time.process_time()
        stalls = []
        for arrays in steps:
            stalls.append(self.write_step(engine, variables, arrays))
            time.sleep(self.options.pause)
        engine.Close()
        return time.perf_counter() - began, time.process_time() - cpu, stalls

    def serve(self) -> tuple[float, float, list[float]]:
        arrays = self.empty_arrays()
        io = self.declare("stream", "SST", DataTransport=self.options.transport)
        stream = io.Open(self.stream, adios2.Mode.Read)
        engine, variables = self.output(to_stream=False)
        WORLD.Barrier()
        began, cpu = time.perf_counter(), time.process_time()
        for step in range(self.options.steps):
            time.sleep(self.options.reader_pause if (step, self.group.rank) == (1, 0) else 0)
            self.read_step(io, stream, arrays)
            self.write_step(engine, variables, arrays)
        stream.Close()
        engine.Close()
        return time.perf_counter() - began, time.process_time() - cpu, []

    def check(self) -> float:
        """Returns the seconds that it takes to read a step."""
        io = self.declare_pool("check") if self.options.pool else self.declare("check", "BP5")
        engine = io.Open(self.result, adios2.Mode.Read)
        arrays = self.empty_arrays()
        seconds = []
        for step in range(self.options.steps):
            began = time.perf_counter()
            self.read_step(io, engine, arrays)
            seconds.append(time.perf_counter() - began)
            for slab, array in zip(self.mine, arrays):
                if not np.abs(array - self.load.values(step, slab)).max() <= ERROR:
                    raise RuntimeError(f"{slab} of step {step} is outside the bound")
        engine.Close()
        return float(np.median(seconds))

    def read_one_field(self) -> dict[str, float]:
        """Of the first step, by this rank alone. The kernel counts its reads."""
        def reads() -> Any:
            return np.array(re.findall(r"(?:rchar|syscr): (\d+)", Path("/proc/self/io").read_text()), float)

        alone = adios2.ADIOS(MPI.COMM_SELF)
        io = alone.DeclareIO("one field")
        before, began = reads(), time.perf_counter()
        engine = io.Open(self.result, adios2.Mode.Read)
        engine.BeginStep()
        values = np.empty(self.load.shape, "float32")
        engine.Get(io.InquireVariable(self.load.fields[0]), values, adios2.Mode.Sync)
        seconds, (size, count) = time.perf_counter() - began, reads() - before
        engine.EndStep()
        engine.Close()
        return {"read_s": seconds, "reads": count, "read_mb": size / 1e6}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--field-library", required=True)
    parser.add_argument("--writers", type=int, required=True)
    parser.add_argument("--cores", type=int, nargs="+", required=True, help="one for each rank")
    parser.add_argument("--load", choices=LOADS, default="blocks")
    parser.add_argument("--raw", action="store_true", help="store the values without ZFP")
    parser.add_argument("--pool", type=Path, help="store the steps through the pool in this folder")
    parser.add_argument("--engine", help="the path of Tidepool's engine, for --pool")
    parser.add_argument("--blocks-each", type=int, default=1)
    parser.add_argument("--steps", type=int, default=24)
    parser.add_argument("--pause", type=float, default=0, help="seconds between a writer's steps")
    parser.add_argument("--reader-pause", type=float, default=0, help="seconds that one sleeps before step 1")
    parser.add_argument("--transport", default="WAN", help="SST's DataTransport")
    options = parser.parse_args()
    os.sched_setaffinity(0, {options.cores[WORLD.rank]})
    job = Job(options)
    walls, cpus, stalls = zip(*WORLD.allgather(job.simulate() if job.simulates else job.serve()))
    peaks_kib = WORLD.allgather(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss)
    ended = np.array(WORLD.allgather(job.ended))
    read_step_s = max(WORLD.allgather(job.check() if job.simulates else 0))
    if WORLD.rank == 0:
        raw_gb = 4 * np.prod(job.load.shape) * len(job.load.fields) * options.steps / 1e9
        files = (RunPaths(options.pool / "store", "result").step_files() if options.pool
                 else Path(job.result).iterdir())
        stored_gb = sum(file.stat().st_size for file in files) / 1e9
        figures = {"gb_s": raw_gb / max(walls),
                   "gb_per_cpu_s": raw_gb / sum(cpus[options.writers:] or cpus),
                   "ratio": raw_gb / stored_gb,
                   "stall_s": np.median(np.max(stalls[:options.writers], axis=0)),
                   "stall_max_s": np.max(stalls[:options.writers]),
                   "read_step_s": read_step_s,
                   "all_cpu_s": sum(cpus) / options.steps}
        if readers_kib := peaks_kib[options.writers:]:
            figures["helper_mb"] = max(readers_kib) * 1024 / 1e6
            figures["lag_max_s"] = max(ended[options.writers:].max(0) - ended[:options.writers].max(0))
        if options.pool:  # The helpers' CPU time is not among the ranks'.
            del figures["gb_per_cpu_s"], figures["all_cpu_s"]
        elif options.load == "fields":
            figures["all_us_an_array"] = 1e6 * figures["all_cpu_s"] / job.load.blocks / len(job.load.fields)
            figures |= job.read_one_field()
        print(json.dumps(figures))


if __name__ == "__main__":
    main()
