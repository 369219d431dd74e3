"""A scratch file system's purge takes a run's oldest files, with the notes of their steps' numbers."""

import numpy as np
import pytest

import tidepool
from support import whole_steps
from support.layout import RunPaths

simulation = whole_steps.simulation


@pytest.mark.parametrize("notes", [3, 4], ids=["with-their-notes", "and-the-next-note"])
def test_purged_steps_hide_no_later_one(simulation, shared_pool, notes):
    simulation.write(range(0, 60, 10), lambda step: step.put("rho", np.full(4, step.number)))
    paths = RunPaths(shared_pool.store, simulation.name)
    for index in range(3):
        for file in paths.manifest(index), *paths.step(index).iterdir():
            file.unlink()
    for note in sorted((paths.folder / "numbers").iterdir())[:notes]:
        note.unlink()

    def run():
        return tidepool.results(shared_pool.store)[simulation.name]

    assert run()[30]["rho"][0] == 30
    with pytest.raises(tidepool.Corrupt):
        run()[10]
    with pytest.raises(KeyError):
        run()[35]
    shared_pool.run("rm", simulation.name, "--before", 30)
    assert run().steps() == [30, 40, 50]
