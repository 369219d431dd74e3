"""The codec "best", from a rank to a reader."""

import numpy as np

import tidepool
from support.writing import published
from tidepool import Field


def test_best_keeps_its_bound_and_gives_the_same_values_wherever_it_runs(shared_pool):
    z, y, x = np.indices((40, 90, 100))
    values = (np.sin(x / 9) * np.cos(y / 7 + z / 11)).astype(np.float32)
    values[:, 20:30, 40:60] = np.nan
    fields = {codec: Field(values.shape, "float32", 1, abs_error=1e-3, codec=codec)
              for codec in ("fast", "best")}
    read = {}
    for encode in ("rank", "helper"):
        with tidepool.connect(shared_pool.dir, encode=encode) as client:
            sim = client.open(f"best-at-{encode}", "0", fields=fields)
            for name in fields:
                sim.put(0, name, 0, (0, 0, 0), values)
        step = published(shared_pool, f"best-at-{encode}", 0)
        read[encode] = step["best"][...]
        np.testing.assert_allclose(read[encode], values, rtol=0, atol=1e-3)
        assert not np.array_equal(read[encode], step["fast"][...], equal_nan=True), "it was not interpolated"
    np.testing.assert_array_equal(read["rank"], read["helper"])
