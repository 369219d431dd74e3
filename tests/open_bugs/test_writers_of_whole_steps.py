"""False refusals, missing errors and failed analyses of whole steps."""

import tidepool
from open_bugs.expecting import expect_soon, open_bug
from support.processes import wait_until
from support.writing import published


def write(sim, number, energy=1.0):
    with sim.step(number) as step:
        step.put("energy", energy)


def refusal(kind, call):
    try:
        call()
    except kind as error:
        return str(error)
    return ""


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
