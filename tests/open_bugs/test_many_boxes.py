"""Steps near the limit on arrays."""

import numpy as np

from faults.test_helpers_memory import peak
from open_bugs.expecting import expect, open_bug
from support.writing import published


@open_bug("a field's boxes are arranged together, at some 400 bytes each")
def test_a_step_s_memory_grows_slowly_enough_for_the_limit_on_arrays(pool, connect):
    boxes, cell, idle = 2**24 // 128, np.ones(1, "int32"), peak(pool)
    with connect(pool.file).open("jet", writer=0, writers=1).step(0) as step:
        for box in range(boxes):
            step.put("u", cell, (box,), (boxes,))
    published(pool, "jet", 0)
    expect((taken := peak(pool) - idle) < 4096 / 128, f"a 128th of the limit took {taken} MB")
