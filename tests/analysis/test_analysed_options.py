"""Whatever options a writer's calls are given, an analysis does not keep their step from being published."""

import numpy as np

import tidepool
from support.writing import published


def test_options_that_depend_on_other_fields_hold_up_neither_a_step_nor_a_drain(make_pool):
    pool = make_pool(3)
    options = {"t": {"mean_over": 24, "drop_snapshots": True},
               "w": {"pictures": True, "drop_snapshots": True}}
    with tidepool.connect(pool.file) as client:
        sim = client.open("declared", fields={name: tidepool.Field((4, 4), "float64", 1, lossless=True, **own)
                                              for name, own in options.items()})
        with client.open("whole", writer=0, writers=1).step(0) as step:
            step.put("x", np.arange(4.), static=True, spacing=[0.5], pictures=True)
            for name, own in options.items():
                sim.put(0, name, 0, (0, 0), np.ones((4, 4)))
                step.put(name, np.ones((4, 4)), **own)
    for run, field in ("declared", "w"), ("whole", "w"), ("whole", "x"):
        assert published(pool, run, 0).analysis[field]["pictures"]["status"] == "ok"
    pool.run("down")
