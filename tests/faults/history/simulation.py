"""Starts the ranks of one run and its reader, and gathers their history."""

import json
import math
import os
import subprocess
import sys
import time
from dataclasses import asdict

from faults.history.reader import Watcher, read_result
from faults.history.record import History, read_attempts
from support.build import ROOT


class Simulation:
    def __init__(self, pool, load, prefix):
        self.pool, self.load, self._prefix = pool, load, prefix
        self.record = pool.dir / f"{load.name}-{load.run}.jsonl"
        self.processes = []
        self.stragglers = []
        self.watcher = None
        self.start_time = None

    def spawn(self, blocks=None, variables=(), **options):
        """A process of these ranks, by default all. It sends nothing before release()."""
        arguments = {"pool_file": str(self.pool.file), "record_file": str(self.record),
                     "load": asdict(self.load),
                     "blocks": list(range(self.load.ranks) if blocks is None else blocks), **options}
        variables = dict(variables, PYTHONPATH=f"{ROOT / 'tests'}:{os.environ['PYTHONPATH']}",
                         OPENBLAS_NUM_THREADS="1")
        command = [*self._prefix, sys.executable, "-m", *self.load.program(json.dumps(arguments))]
        self.processes.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                               text=True, env={**os.environ, **variables}))
        return self.processes[-1]

    def join(self, *arguments, **options):
        """As spawn(), once the run has begun. These ranks start at once, from the first step."""
        process = self.spawn(*arguments, **options)
        self.await_open(process)
        self.release(process)
        return process

    def spawn_with_straggler(self):
        self.spawn(range(self.load.ranks - 1))
        self.stragglers.append(self.spawn([self.load.ranks - 1]))

    def release_stragglers(self):
        while self.stragglers:
            self.release(self.stragglers.pop())

    def await_open(self, process):
        assert process.stdout.readline() == "ready\n", "the ranks could not open their run"
        self.watcher = self.watcher or Watcher(self.pool.store, self.load)

    def release(self, process):
        """Ranks that are released late keep the first ones' schedule, and so hurry."""
        print(self.start_time, file=process.stdin, flush=True)

    def next_step(self):
        return self.load.first_step + math.ceil((time.monotonic() - self.start_time) / self.load.period_s)

    def due(self, step):
        return self.start_time + (step - self.load.first_step) * self.load.period_s

    def announce_end(self):
        """Returns the last step. A rank may be waiting for the next already."""
        self.release_stragglers()
        last = self.next_step() + 1
        for process in self.processes:
            if process.poll() is None:
                print(last, file=process.stdin, flush=True)
        return last

    def attempts(self):
        return read_attempts(self.record)

    def history(self):
        self.watcher.stop()
        self.watcher.look()
        results = {step: read_result(self.watcher.run, self.load, step) for step in self.watcher.steps()}
        return History(self.load, self.attempts(), self.watcher.listings, self.watcher.first_fingerprints,
                       results)

    def kill(self):
        for process in self.processes:
            process.kill()
            process.wait()
        if self.watcher:
            self.watcher.stop()
