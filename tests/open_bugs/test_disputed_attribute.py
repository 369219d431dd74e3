"""A long attribute is disputed in the only step that has its value, and that step is deleted."""

import numpy as np

import tidepool
from open_bugs.expecting import expect, open_bug


@open_bug("later steps only name the value, which went with the disputed step's packs")
def test_a_repeated_attribute_outlasts_the_deletion_of_its_dispute(pool, connect):
    sims = [connect(pool.file).open("jet", "0", writer=writer, writers=2) for writer in range(2)]

    def write(writer, number, deck=None):
        with sims[writer].step(number) as step:
            step.put("u", np.ones(1), (writer,), (2,), attributes={"deck": deck} if deck else {})

    deck = "a" * 400
    for number, given in enumerate([deck, None, deck]):
        write(0, number, given)
        sims[0].flush()
    write(1, 0, "b" * 400)
    write(1, 1)
    run = tidepool.results(pool.store)["jet"]
    assert "deck" not in run.wait(1, timeout=60)["u"].attributes
    pool.run("rm", "jet", "--before", 1)
    write(1, 2)
    expect(run.wait(2, timeout=60)["u"].attributes.get("deck") == deck, "it is published without it")
