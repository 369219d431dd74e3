"""Usage: random_calls.py FIRST END. For each seed, makes random calls, and prints all that it then reads.

It runs under mpiexec, with ADIOS2's own Python, and adios2.xml chooses the engine.
"""

import itertools
import random
import sys

import adios2.bindings as adios2
import numpy as np
from mpi4py import MPI

Mode = adios2.Mode
WORLD = MPI.COMM_WORLD
TYPES = ["f4", "f8", "i2", "i4", "i8", "u1", "u8", "c16"]


class Opening:
    """Every rank draws the same numbers."""

    def __init__(self, seed, path, mode, ranks):
        self.draw, self.ranks = random.Random(seed), ranks
        self.library = adios2.ADIOS("adios2.xml", ranks)
        self.io = self.library.DeclareIO("output")
        if self.draw.random() < 0.4:
            self.io.SetParameter("AppendAfterSteps", str(self.draw.choice([-3, -2, 0, 1, 2, 50])))
        self.file = self.io.Open(path, mode)
        self.kept = []  # Deferred arrays must live on.
        self.lengths = {}  # Of the step's global arrays so far.
        self.attributes = set()

    def write(self):
        steps = self.draw.randint(1, 3)
        for step in range(steps):
            self.lengths.clear()
            self.attributes.clear()
            if self.draw.random() < 0.5:
                self.say("before", self.file.CurrentStep())
            if self.draw.random() < 0.8:
                self.file.BeginStep()
            self.put_value()
            for _ in range(self.draw.randint(0, 8)):
                self.draw.choice([self.put_value, self.put_text, self.put_global, self.put_global,
                                  self.put_local, self.define_attribute, self.file.PerformPuts,
                                  self.file.PerformDataWrite])()
            self.say("in step", self.file.CurrentStep(), self.file.BetweenStepPairs())
            if step < steps - 1 or self.draw.random() < 0.8:
                self.file.EndStep()
                self.say("ended", self.file.BetweenStepPairs())
        self.file.Close()

    def say(self, *words):
        if WORLD.rank == 0:
            print(*words)

    def values(self, kind, shape):
        values = (np.arange(np.prod(shape, dtype=int)) + self.draw.randint(0, 99)).astype(kind)
        # BP5 gives wrong extremes if there is no finite value.
        if values.size > 1 and kind.startswith("f") and self.draw.random() < 0.3:
            values[-1] = self.draw.choice([np.inf, -np.inf])
        return values.reshape(shape)

    def variable(self, name, *definition):
        return self.io.InquireVariable(name) or self.io.DefineVariable(name, *definition)

    def put(self, variable, values):
        self.kept.append(values)
        self.file.Put(variable, values, self.draw.choice([Mode.Sync, Mode.Deferred]))

    def put_value(self):
        kind = self.draw.choice(TYPES)
        value = self.values(kind, ())
        self.put(self.variable(f"value/{kind}", value), value)

    def put_text(self):
        self.file.Put(self.variable("text"), str(self.draw.random()))

    def put_global(self):
        """Each further one in a step lengthens its array."""
        kind, rows = self.draw.choice(TYPES), self.draw.randint(1, 3)
        values = self.values(kind, (rows, 2)) + np.array(self.ranks.rank, kind)
        start = self.lengths.get(kind, 0)
        self.lengths[kind] = start + rows * self.ranks.size
        variable = self.variable(f"global/{kind}", values, [1, 2], [0, 0], [1, 2], False)
        variable.SetShape([self.lengths[kind], 2])
        variable.SetSelection([[start + rows * self.ranks.rank, 0], [rows, 2]])
        self.put(variable, values)

    def put_local(self):
        kind = self.draw.choice(TYPES)
        values = self.values(kind, (self.draw.randint(2, 4) + self.ranks.rank,))
        variable = self.variable(f"local/{kind}", values, [], [], [1], False)
        variable.SetSelection([[], [values.size]])
        self.put(variable, values)

    def define_attribute(self):
        """BP5 cannot read one that changes its type."""
        name, value = self.draw.choice([("units", str(self.draw.random())), ("_names", ["a", "b"]),
                                        ("adios2_mode", self.values("i8", (1,))),
                                        *((kind, self.values(kind, (2,))) for kind in TYPES[:5])])
        if name not in self.attributes:
            self.attributes.add(name)
            self.io.RemoveAttribute(name)
            self.io.DefineAttribute(name, value)


def print_variable(file, io, name, facts):
    variable, kind = io.InquireVariable(name), name.partition("/")[2]
    print(name, facts["Type"], facts["Shape"], kind not in ("", "c16") and (facts["Min"], facts["Max"]))
    if not kind:
        return print(file.Get(variable, Mode.Sync))
    is_local = name.startswith("local")
    for block in range(len(file.BlocksInfo(name, file.CurrentStep())) if is_local else 1):
        if is_local:
            variable.SetBlockSelection(block)
        values = np.zeros(variable.Count(), kind)
        file.Get(variable, values, Mode.Sync)
        print(values.tolist())


def print_file(path):
    library = adios2.ADIOS("adios2.xml", MPI.COMM_SELF)
    io = library.DeclareIO("output")
    file = io.Open(path, Mode.Read)
    while file.BeginStep() == adios2.StepStatus.OK:
        print("step", file.CurrentStep(), "of", file.Steps(), file.BetweenStepPairs())
        print(sorted((name, sorted(facts.items())) for name, facts in io.AvailableAttributes().items()))
        for name, facts in sorted(io.AvailableVariables().items()):
            print_variable(file, io, name, facts)
        file.EndStep()
    file.Close()


for seed in range(*map(int, sys.argv[1:])):
    draw, path = random.Random(seed), f"random{seed}.bp"
    for turn in itertools.count():
        mode = draw.choice([Mode.Write, Mode.Append, Mode.Append])
        writers = draw.choice([[0, 1], [0, 1], [0], [1]])
        if WORLD.rank == 0:
            print("seed", seed, mode, writers)
        if WORLD.rank in writers:
            Opening(f"{seed} {turn}", path, mode, WORLD if len(writers) > 1 else MPI.COMM_SELF).write()
        WORLD.Barrier()
        if draw.random() < 0.3:
            break
    if WORLD.rank == 0:
        print_file(path)
