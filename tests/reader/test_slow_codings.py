"""The chunks of one block are decoded side by side where that is slow."""

import numpy as np
import pytest

import tidepool
from support.writing import published, save


@pytest.mark.parametrize("name, part", [("whole", np.s_[...]), ("inner", np.s_[3:-5, 1:, :-2])])
def test_one_large_block_of_the_best_codec_reads_rightly(shared_pool, name, part):
    z, y, x = np.ogrid[:512, :128, :128]
    values = (np.sin(z / 9) * np.cos(y / 7 + x / 11) + z).astype("float32")
    with tidepool.connect(shared_pool.file) as client:
        field = tidepool.Field(values.shape, "float32", 1, abs_error=1e-2, codec="best")
        save(client.open(name, fields={"u": field}), 0, "u", 0, (0, 0, 0), values)
    assert np.abs(published(shared_pool, name, 0)["u"][part] - values[part]).max() <= 1e-2
