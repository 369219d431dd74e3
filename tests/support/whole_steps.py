"""A fixture that writes and exports a small simulation of whole steps."""

import pytest

import tidepool
from support.build import run_tidepool


class Simulation:
    def __init__(self, pool, folder):
        self.pool, self.folder, self.name = pool, folder, folder.name
        self.path = pool.store / self.name

    def write(self, numbers, fill, run="r", interval=1.0, **attributes):
        """Calls fill(step) for each step, and returns the run once they are published."""
        with tidepool.connect(self.pool.file) as connection:
            sim = connection.open(self.name, run, writer=0, writers=1, attributes=attributes)
            for number in numbers:
                with sim.step(number, time=number * interval) as step:
                    fill(step)
            sim.finish(numbers[-1])
        results = tidepool.results(self.pool.store).run(self.name, run)
        results.wait(numbers[-1], timeout=120)
        return results

    def export(self, kind, *options):
        output = self.folder / f"export.{kind}"
        run_tidepool("export", self.pool.store, self.name, f"--{kind}", output, *options)
        return output


@pytest.fixture
def simulation(shared_pool, tmp_path):
    return Simulation(shared_pool, tmp_path)
