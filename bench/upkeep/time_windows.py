"""Times one window, and the deletion of its snapshots. Usage: time_windows.py POOL SIDE BLOCKS STEPS"""

import json
import sys
import time
from pathlib import Path

import numpy as np

import tidepool

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests"))
from support.layout import RunPaths  # noqa: E402


def main(folder: str, side: int, blocks: int, steps: int) -> None:
    shape = (blocks * side, side, side)
    walk = np.random.default_rng().standard_normal((side,) * 3, np.float32).cumsum(axis=2) / 100
    field = tidepool.Field(shape, "float32", blocks, abs_error=1e-3, mean_over=steps, drop_snapshots=True)
    store = tidepool.results(folder)
    with tidepool.connect(f"{folder}/pool.toml") as pool:
        sim = pool.open("timed", fields={"u": field})
        run = RunPaths(Path(folder, "store"), "timed")
        for step in range(steps):
            if step == steps - 1:
                sim.flush()
                store["timed"].wait(step - 1)
                began = time.monotonic()
            values = walk + np.float32(step % 2)
            for block in range(blocks):
                sim.put(step, "u", block, (block * side, 0, 0), values)
    mean = store.wait(f"timed.over{steps}").wait(0)["u_mean"]
    published = time.monotonic()
    while any(file.parent == run.step(steps - 1) for file in run.step_files()):
        time.sleep(0.05)
    dropped = time.monotonic()
    if abs(mean[-side:] - (walk + steps // 2 / steps)).max() > mean.info.error:
        sys.exit("the mean is wrong")
    print(json.dumps({"window_s": published - began, "drop_s": dropped - published,
                      "gb_s": walk.nbytes * blocks * steps / 1e9 / (published - began)}))


if __name__ == "__main__":
    main(sys.argv[1], *map(int, sys.argv[2:]))
