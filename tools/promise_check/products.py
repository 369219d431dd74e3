"""Compares what the pool computes from a run, its derived steps and its windows, with NumPy's results."""

from typing import Any

import numpy as np

import tidepool
from drills import WINDOW, Run
from reader import digest, is_within_bound, read_arrays
from record import Event, Log, only
from values import SLOPE_ERROR, Array, Key, boxes, step_index, step_number

SENT_ERROR = 1e-3  # No field that is derived from or averaged has a wider bound.
ROUNDING = 1e-12


def assemble(run: Run, name: str, versions: dict[Key, int]) -> Array:
    parts = [box.data for key, version in versions.items() for box in boxes(run, key, version)
             if box.field == name]
    return np.concatenate(parts).astype("float64")


def slope_of(source: Array) -> Array:
    return np.asarray(2 * source + np.gradient(source, axis=0))


def compare_slope(got: Array, source: Array, source_error: float) -> list[str]:
    """The expression can turn an error of its source into four times as much."""
    limit = SLOPE_ERROR + 4 * source_error + ROUNDING
    return [] if is_within_bound(got, slope_of(source), {"abs_error": limit}) else ["cells of slope"]


def compare_window(name: str, got: dict[str, Array], sent: list[Array], limit: float) -> list[str]:
    exact = {f"{name}_mean": np.mean(sent, axis=0), f"{name}_max": np.max(sent, axis=0)}
    wrong = [f"cells of {result}" for result, cells in exact.items()
             if not is_within_bound(got[result].astype("float64"), cells, {"abs_error": limit})]
    return wrong + ["count of steps"] * int(got[f"{name}_steps"] != len(sent))


def examine(run: Run, source: Any, held: dict[int, dict[Key, int]], step: Any, number: int,
            is_window: bool) -> Event:
    arrays = read_arrays(step)
    if is_window:
        name = str(run.averaged)
        numbers = [step_number(step_index(number) + later) for later in range(WINDOW)]
        sent = [assemble(run, name, held[one]) for one in numbers if one in held]
        stated = step[f"{name}_mean"].info.error
        wrong = compare_window(name, arrays, sent, stated) + ["stated bound"] * (stated > 1.3 * SENT_ERROR)
    elif number in source.steps():
        wrong = compare_slope(arrays["slope"], source[number][run.derived_from][...].astype("float64"), 0)
    else:
        wrong = compare_slope(arrays["slope"], assemble(run, str(run.derived_from), held[number]), SENT_ERROR)
    return {"wrong": wrong, "digest": digest(step, arrays)}


def survey(log: Log, store: str, run: Run, record: list[Event]) -> None:
    """The record says which versions the run's own steps hold."""
    held = {event["step"]: {(key[0], key[1], key[2]): version for key, version in event["versions"]}
            for event in only("content", record) if event["run"] == run.name}
    results = tidepool.results(store)
    for name, steps in run.products.items():
        source, product = results.run(run.name, "r"), results.run(name, "r")
        for number in product.steps():
            try:
                found = examine(run, source, held, product[number], number, is_window=steps > 1)
            except (KeyError, ValueError, tidepool.Error) as error:
                found = {"wrong": [repr(error)], "digest": None}
            log("computed", run=name, step=number, **found)
