"""False refusals, missing errors and failed analyses of whole steps."""

import numpy as np

import tidepool
from open_bugs.expecting import expect, expect_soon, open_bug
from support import whole_steps
from support.processes import wait_until
from support.writing import published

simulation = whole_steps.simulation


def write(sim, number, energy=1.0):
    with sim.step(number) as step:
        step.put("energy", energy)


def refusal(kind, call):
    try:
        call()
    except kind as error:
        return str(error)
    return ""


@open_bug("finish goes by the steps that its own connection has counted")
def test_a_writer_may_finish_with_a_step_that_its_worker_wrote(shared_pool):
    with tidepool.connect(shared_pool.file) as rank:
        sim = rank.open("workers", writer=0, writers=1)
        with tidepool.connect(shared_pool.file) as worker:
            write(worker.open("workers", writer=0, writers=1), 20)
        published(shared_pool, "workers", 20)
        said = refusal(tidepool.InvalidBlock, lambda: sim.finish(20))
    expect(not said, said)


@open_bug("a connection reports only its first dispute")
def test_a_second_disputed_scalar_is_reported_too(shared_pool):
    with tidepool.connect(shared_pool.file) as connection:
        sims = [connection.open("disputes", writer=n, writers=2) for n in range(2)]
        for number, wait in enumerate([wait_until, expect_soon]):
            for energy, sim in enumerate(sims):
                write(sim, number, float(energy))
            assert "energy" not in published(shared_pool, "disputes", number)
            wait(lambda: f"step {number} of" in refusal(tidepool.InvalidBlock, sims[0].flush),
                 timeout=10, what=f"the dispute of step {number} to be reported")


@open_bug("each face beside a hole is kept, and counts against the limit for regions")
def test_one_feature_is_found_among_many_separate_boxes(simulation):
    quiet, hot = np.zeros((2, 2, 2, 2), "float32")
    hot[0, 0, 0] = 1

    def fill(step):
        for n, place in enumerate(np.ndindex(52, 52, 52)):
            step.put("u", quiet if n else hot, [1 + 4 * at for at in place], (256, 256, 256), level=1,
                     features_above=0.5)

    features = simulation.write([0], fill)[0]["u"].analysis["features"]
    expect(features.get("count") == 1, features)
