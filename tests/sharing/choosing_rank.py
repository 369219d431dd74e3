"""As choosing_rank.cpp."""

import sys

import numpy as np

import tidepool

path, way = sys.argv[1:]
options = {"encode": "helper", "uplink": "private"} if way == "python-chosen" else {}
with tidepool.connect(path, **options) as pool:
    sim = pool.open(way, fields={"u": tidepool.Field((1,), "float32", 1, lossless=True)})
    print("open", flush=True)
    for step, _ in enumerate(sys.stdin):
        outcome = sim.send(step, "u", 0, (0,), np.full(1, 7, "float32"))
        print(outcome.value, "" if outcome else tidepool.last_error(), flush=True)
