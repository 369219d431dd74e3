"""The codec "wave", from a rank to a reader."""

import numpy as np
import pytest

import tidepool
from support.writing import published
from tidepool import Field


@pytest.mark.parametrize("encode", ["rank", "helper"])
def test_wave_gives_the_values_of_fast_in_fewer_bytes(shared_pool, encode):
    z, y, x = np.indices((40, 90, 100))
    values = np.sin(x / 9) * np.cos(y / 7 + z / 11)
    holed = np.where((x - 50) ** 2 + (y - 30) ** 2 < 400, np.nan, values).astype(np.float32)
    arrays = {"holed": (holed, 1e-3), "tight": (values, 1e-7), "line": (holed.ravel(), 1e-3),
              "whole": ((values * 1e6).astype(np.int32), None)}
    steps, stored = {}, {}
    for codec in ("fast", "wave"):
        name = f"{codec}-against-wave-at-{encode}"
        fields = {field: Field(array.shape, array.dtype, 1, abs_error=error, codec=codec)
                  for field, (array, error) in arrays.items()}
        with tidepool.connect(shared_pool.dir, encode=encode) as client:
            sim = client.open(name, "0", fields=fields)
            for field, (array, _) in arrays.items():
                sim.put(0, field, 0, (0,) * array.ndim, array)
        steps[codec] = published(shared_pool, name, 0)
        stored[codec] = {field: steps[codec][field].stored_bytes for field in arrays}
    for field, (array, error) in arrays.items():
        read = steps["wave"][field][...]
        np.testing.assert_allclose(read, array, rtol=0, atol=error or 0)
        np.testing.assert_array_equal(read, steps["fast"][field][...])
        assert stored["wave"][field] < 0.8 * stored["fast"][field], field
