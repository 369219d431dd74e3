"""Statistics over steps, as NumPy has them."""

import warnings

import numpy as np
from numpy.testing import assert_array_equal

import tidepool
from support.layout import RunPaths
from support.processes import wait_until

STATISTICS = {"mean": np.nanmean, "variance": np.nanvar, "min": np.nanmin, "max": np.nanmax}


def all_over(steps):
    return {f"{statistic}_over": steps for statistic in STATISTICS}


def closed_windows(store, name):
    run = tidepool.results(store).wait(name, timeout=120, any_job=True)
    wait_until(run.closed, timeout=120, what=f"the last window of {name}")
    return run


def wait_for_steps(run, steps):
    wait_until(lambda: run.steps() == list(steps), timeout=120, what=f"{run} to have only {steps}")


def steps_with_files(pool, name):
    return sorted({int(file.parent.name) for file in RunPaths(pool.store, name, "0").step_files()})


def check_window(window, name, sent, statistics=STATISTICS):
    """`sent` has NaN where a value does not count. Every result must keep the bound that it states."""
    assert window[f"{name}_steps"][...] == len(sent)
    for statistic in statistics:
        with warnings.catch_warnings():
            warnings.simplefilter("ignore", RuntimeWarning)
            exact = STATISTICS[statistic](np.array(sent, np.longdouble), axis=0)
        result = window[f"{name}_{statistic}"]
        values, info = result[...], result.info
        assert_array_equal(np.isnan(values) | (values == info.fill_value), np.isnan(exact))
        bound = info.error * (abs(exact) if info.bound == "pointwise" else 1)
        assert not np.any(abs(values - exact) > bound), (name, statistic, info.error)
