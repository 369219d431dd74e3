"""How fast steps are published while many later ones wait."""

import sys

from harness.service import running_service

from suite.setting import Figures, Setting, output_of, pinned

# Step 0 comes last. It prints the seconds from that step's publication until step 100's.
RANK = """
import os, sys, time, numpy, tidepool
pool, store, steps = sys.argv[1:]
one = numpy.ones(1, "float32")
field = tidepool.Field((1,), "float32", 1, lossless=True)
sim = tidepool.connect(pool, uplink="private").open("jet", run="r", fields={"u": field})
for batch in range(1, int(steps)), [0]:
    for step in batch:
        sim.put(step, "u", 0, (0,), one)
    sim.flush(timeout=120)
run = tidepool.results(store)["jet"]
run.wait(0, timeout=120)
began = time.monotonic()
run.wait(100, timeout=120)
print(time.monotonic() - began, flush=True)
os._exit(0)
"""


def seconds_for_100(setting: Setting, steps: int) -> float:
    with (setting.folder() as folder,
          running_service(setting.tidepool, folder / "pool", 3, pinned(setting.service_cores)) as pool):
        return float(output_of(*pinned(setting.rank_cores), sys.executable, "-c", RANK,
                               pool.folder, pool.folder / "store", steps,
                               PYTHONPATH=str(setting.tidepool.parents[1] / "python")))


def pace(setting: Setting) -> Figures:
    """The target is half the pace of a short backlog, with half a second for the reader's polling."""
    short = seconds_for_100(setting, 101)
    return {"short_s": short, "long_s": seconds_for_100(setting, 20_000), "target_s": 2 * short + 0.5}
