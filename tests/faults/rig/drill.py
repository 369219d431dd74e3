"""A pool under load. A test injects its faults, and finish() checks what the ranks and readers recorded."""

import collections
import contextlib
import json
import signal
import time
from pathlib import Path

from faults.history.checker import check
from faults.history.record import BUSY
from faults.history.simulation import Simulation
from faults.history.whole_loads import AMR, MANY_FIELDS, PARTICLES
from faults.history.workload import BRISK, LAGGING, WIDE
from support.processes import wait_until

PATIENCE_S = 60
INTO_THE_BURST_S = 0.003


class Drill:
    def __init__(self, site, prefix):
        self.site = site
        self.simulations = []
        self._prefix = prefix

    def simulation(self, load, prefix=None):
        """Adds one that has no ranks yet."""
        self.simulations.append(Simulation(self.site, load, prefix or self._prefix))
        return self.simulations[-1]

    def start_usual_load(self):
        """Returns once steps are being published."""
        self.simulation(WIDE).spawn()
        self.simulation(BRISK).spawn()
        self.simulation(LAGGING).spawn_with_straggler()
        self.start()
        self.await_progress()
        return self

    def start_whole_steps(self):
        """Likewise. The only writer of AMR's finest level is a straggler."""
        self.simulation(PARTICLES).spawn()
        self.simulation(MANY_FIELDS).spawn()
        self.simulation(AMR).spawn_with_straggler()
        self.start()
        self.await_progress()
        return self

    def start(self):
        """Releases the ranks of each new simulation, except stragglers, in one aligned burst."""
        new = [simulation for simulation in self.simulations if not simulation.start_time]
        ranks = [(simulation, process) for simulation in new for process in simulation.processes]
        for simulation, process in ranks:
            simulation.await_open(process)
        start_time = time.monotonic() + 0.05
        for simulation, process in ranks:
            simulation.start_time = start_time
            if process not in simulation.stragglers:
                simulation.release(process)

    def await_burst(self):
        """Returns when the first simulation's blocks are in flight."""
        simulation = self.simulations[0]
        time.sleep(max(0, simulation.due(simulation.next_step()) + INTO_THE_BURST_S - time.monotonic()))

    def await_progress(self):
        """Returns once every run without a straggler has published a step that is not yet due."""
        steps = {run: run.next_step() for run in self.simulations if not run.stragglers}
        for simulation, step in steps.items():
            self.await_published(simulation, step)

    def await_published(self, simulation, step):
        wait_until(lambda: step in simulation.watcher.steps(), PATIENCE_S,
                   f"step {step} of {simulation.load.name} to be published")

    def await_refusals(self, count=8, outcomes=(BUSY,)):
        def refusals():
            return sum(attempt.outcome in outcomes and attempt.began > since
                       for simulation in self.simulations for attempt in simulation.attempts())
        since = time.monotonic()
        wait_until(lambda: refusals() >= count, PATIENCE_S, "blocks to be refused")

    def finish(self, **conditions):
        """Lets the ranks end, awaits their steps and checks every promise. The conditions are check()'s."""
        last_steps = [simulation.announce_end() for simulation in self.simulations]
        for simulation, last in zip(self.simulations, last_steps):
            self.await_published(simulation, last)
            for process in simulation.processes:
                assert process.wait(PATIENCE_S) in (0, -signal.SIGKILL)
        histories = [simulation.history() for simulation in self.simulations]
        for history in histories:
            assert_kept(history, **conditions)
        return histories

    def close_and_salvage(self, simulation):
        """Returns the run's history with its salvaged blocks, and salvage's index."""
        load = simulation.load
        folder = self.site.dir / f"salvaged-{load.name}-{load.run}"
        self.site.run("close", load.name, "--run", load.run)
        self.site.run("salvage", load.name, folder, "--run", load.run)
        index = json.loads((folder / "index.json").read_text())
        history = simulation.history()
        history.salvaged = {(load.step_of(entry["step"]), block): values for entry in index["steps"]
                            for block, values in load.salvaged(entry, folder).items()}
        return history, index

    def describe(self):
        lines = []
        for simulation in filter(lambda simulation: simulation.watcher, self.simulations):
            attempts = simulation.attempts()
            slowest = max((attempt.ended - attempt.began for attempt in attempts if attempt.ended), default=0)
            outcomes = dict(collections.Counter(attempt.outcome for attempt in attempts))
            lines.append(f"{simulation.load.name}: {len(simulation.watcher.steps())} steps, {outcomes}, "
                         f"slowest answer {slowest:.3f} s")
            lines += [f"  {attempt}" for attempt in attempts if not attempt.ended][:10]
            lines += [f"  process {process.pid}: threads in states {thread_states(process.pid)}"
                      for process in simulation.processes if process.poll() is None]
        return "\n".join(lines)

    def close(self):
        for simulation in self.simulations:
            simulation.kill()


def thread_states(pid):
    """Tells a rank that is stopped from one that spins or waits."""
    with contextlib.suppress(OSError):
        stats = Path(f"/proc/{pid}/task").glob("*/stat")
        return "".join(stat.read_text().rpartition(") ")[2][0] for stat in stats)
    return "unknown"


def assert_kept(history, **conditions):
    breaches = check(history, **conditions)
    counts = collections.Counter(f"{breach.promise} {breach.rule}" for breach in breaches)
    examples = "\n".join(map(str, breaches[:10]))
    assert not counts, f"{history.load.name}:\n{examples}"
