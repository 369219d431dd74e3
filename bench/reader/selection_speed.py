"""Times many kinds of index of a 3D field, each as a multiple of the whole field's time, and checks them.

    PYTHONPATH=build/python python3 bench/reader/selection_speed.py STORE NAME
"""

import json
import statistics
import sys
import time
from typing import Any

import numpy as np

import tidepool

ROUNDS = 5


def selections(shape: tuple[int, ...]) -> dict[str, Any]:
    random = np.random.default_rng(0)
    half = [random.random(size) < 0.5 for size in shape]
    lots = random.integers(0, 10_000, shape, np.uint16)
    z, y, x = (np.square(axis / axis.size - 0.5, dtype="f") for axis in np.indices(shape, sparse=True))
    return {
        "cell": (1, 2, 3), "plane_z": 1, "plane_y": np.s_[:, 1], "plane_x": np.s_[..., 1],
        "inner": np.s_[1:, 1:, 1:], "reversed": np.s_[::-1, ::-1, ::-1],
        "stride_z": np.s_[::2], "stride_y": np.s_[:, ::2], "stride_x": np.s_[..., ::2],
        "strides": np.s_[::4, ::4, ::4], "every_other_chunk": np.s_[::32],
        "list_x": np.s_[..., half[2]], "lists": np.ix_(*half),
        "shuffled_z": random.permutation(shape[0]), "shuffled_x": np.s_[..., random.permutation(shape[2])],
        **{f"points_{name}": tuple(random.integers(0, size, count) for size in shape) for name, count in
           {"20": 20, "1_in_1000": lots.size // 1000, "1_in_100": lots.size // 100,
            "1_in_20": lots.size // 20}.items()},
        "mask_rare": lots == 0, "mask_1_in_100": lots < 100, "mask_half": lots < 5000,
        "mask_ball": z + y + x < 0.2, "mask_yx": np.s_[:, lots[0] < 5000], "mask_zy": lots[..., 0] < 5000,
    }


def seconds_for(field: tidepool.FieldArray, key: Any) -> float:
    started = time.perf_counter()
    field[key]
    return time.perf_counter() - started


def main(store: str, name: str) -> None:
    [field] = tidepool.results(store)[name].latest().values()
    whole = field[...]
    figures = {"whole_ms": 1e3 * statistics.median(seconds_for(field, ...) for _ in range(ROUNDS))}
    for label, key in selections(field.shape).items():
        assert np.array_equal(field[key], whole[key]), label
        figures[label] = statistics.median(seconds_for(field, key) / seconds_for(field, ...)
                                           for _ in range(ROUNDS))
    print(json.dumps(figures))


if __name__ == "__main__":
    main(*sys.argv[1:])
