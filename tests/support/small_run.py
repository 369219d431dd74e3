"""A simulation of four small blocks a step, for tests that need something in a pool."""

import numpy as np

from support.processes import wait_until

BLOCKS = 4
EDGE = 8


def field_at(step):
    return np.random.default_rng(step).random((BLOCKS * EDGE, EDGE, EDGE), dtype=np.float32)


def open_run(pool_file, name="jet", **options):
    import tidepool

    field = tidepool.Field(shape=field_at(0).shape, dtype="float32", blocks=BLOCKS, abs_error=1e-3)
    return tidepool.connect(str(pool_file)).open(name, fields={"rho": field}, **options)


def save(run, step, blocks=range(BLOCKS)):
    """Returns once these blocks are acknowledged."""
    for block in blocks:
        start = block * EDGE
        run.put(step, "rho", block=block, start=(start, 0, 0), data=field_at(step)[start:start + EDGE])
    run.flush(timeout=60)


def assert_published(store, steps, name="jet"):
    """Waits until exactly these steps are in the store, and compares their values."""
    import tidepool

    results = tidepool.results(str(store))[name]
    wait_until(lambda: list(results.steps()) == steps, what=f"steps {steps} to be published")
    for step in steps:
        assert np.abs(results[step]["rho"][...].astype(float) - field_at(step)).max() <= 1e-3
