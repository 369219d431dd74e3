import numpy as np

import tidepool
from support.build import BUILD, run_program
from tidepool import Field


def test_fortran_reads_declared_runs_and_whole_steps(shared_pool):
    """The program checks what it reads, and fails on any difference."""
    with tidepool.connect(shared_pool.file) as client:
        sim = client.open("declared", "first", attributes={"species": ["e", "ion"]}, fields={
            "f": Field((2, 3, 4, 5), "int32", 1, components=2, attributes={"range": [0, 239]}),
            "psi": Field((2,), "complex64", 1, lossless=True), "wet": Field((3,), bool, 1)})
        sim.put(0, "f", 0, (0, 0, 0, 0), np.arange(240, dtype="int32").reshape(2, 3, 4, 5, 2))
        sim.put(0, "psi", 0, (0,), np.complex64([1, 2j]))
        sim.put(0, "wet", 0, (0,), np.array([True, False, True]))
        sim = client.open("whole", writer=0, writers=1)
        for number in 7, 41:
            with sim.step(number, time=number / 2) as step:
                step.put("dt", 0.25)
                step.put("phase", "late")
                step.put("rho", np.zeros((2, 2)))
                step.put("rho", np.array([[8.0, 9]]), (3, 4), (8, 8), level=2)
                step.append("ions", {"id": np.uint64([5, 6, 7])})
                step.append("none", {"x": np.zeros(0)})
                step.set_attributes({"seen": number})
        sim = client.open("without-its-first", writer=0, writers=1)
        for number in 0, 1:
            with sim.step(number) as step:
                step.put("dt", 0.25)
    shared_pool.run("rm", "without-its-first", "--before", 1)
    assert run_program(BUILD / "bin/reading_in_fortran", shared_pool.store).stderr == ""
