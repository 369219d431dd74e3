"""A pool whose helpers are replaced in turn by those of another release, while jobs run."""

import contextlib
import json
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from support.build import run_program
from support.cluster import SEEDS, Cluster

HELPERS = (*SEEDS, "h4", "h5")


class MixedPool(Cluster):
    def replace(self, program, *names, kill=False):
        """One at a time. A killed helper's successor takes over its folder, and any other gets a new one."""
        for name in names:
            if kill:
                self.signal(signal.SIGKILL, name)
                self.processes.pop(name).wait()
            else:
                self.drain(name)
            self.programs[name] = program
            self.start(name)

    def refusal_to_start(self, program, name):
        self.programs[name] = program
        self.spawn(name)
        assert self.processes[name].wait(60) != 0
        del self.processes[name]
        return self.log(name).splitlines()[-1]

    def log(self, name):
        return (self.dir / f"{name}.log").read_text()

    def lose_folder(self, name):
        shutil.rmtree(self.dir / name)

    @contextlib.contextmanager
    def under_load(self, programs, options):
        """Runs one `generate` after another with each program, from before the block until after it.

        Gives a list, which afterwards has what `verify` found for each."""
        stop, reports = threading.Event(), []
        warm = [threading.Event() for _ in programs]

        def jobs(number, program):
            records = []
            try:
                while not stop.is_set():
                    name = f"load{number}x{len(records)}"
                    records.append(self.dir / f"{name}.tsv")
                    run_program(program, "generate", self.file, "--record", records[-1], "--prefix", name,
                                *options)
                    warm[number].set()
            finally:
                warm[number].set()
            return records

        with ThreadPoolExecutor(len(programs)) as threads:
            loads = [threads.submit(jobs, *numbered) for numbered in enumerate(programs)]
            try:
                for event in warm:
                    event.wait()
                yield reports
            finally:
                stop.set()
        for program, load in zip(programs, loads):
            for record in load.result():
                verified = run_program(program, "verify", self.file, "--record", record, "--json")
                reports.append(json.loads(verified.stdout))
