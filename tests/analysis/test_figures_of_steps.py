"""Statistics and analyses of fields that strain them."""

import numpy as np
import pytest

from support import whole_steps
from support.build import BUILD

simulation = whole_steps.simulation


def test_one_feature_is_found_among_many_separate_boxes(simulation):
    quiet, hot = np.zeros((2, 2, 2, 2), "float32")
    hot[0, 0, 0] = 1

    def fill(step):
        for n, place in enumerate(np.ndindex(52, 52, 52)):
            step.put("u", quiet if n else hot, [1 + 4 * at for at in place], (256, 256, 256), level=1,
                     features_above=0.5)

    features = simulation.write([0], fill)[0]["u"].analysis["features"]
    assert features.get("count") == 1, features


def test_features_on_a_stretched_grid_are_given_in_cells(simulation):
    u = np.zeros((32, 16))
    u[20:24, 4:8] = 1

    def fill(step):
        if step.number == 0:
            step.put("y", np.tanh(np.linspace(-2, 2, 32)), static=True)
        step.put("u", u, features_above=0.5, origin=(0, 3), spacing=(1, -0.5))

    run = simulation.write([0, 1], fill)
    for number in run:
        assert run[number]["u"].analysis["features"] == {
            "status": "ok", "threshold": 0.5, "count": 1, "cells": 16, "regions": [
                {"cells": 16, "mean_index": [21.5, 5.5],
                 "bounding_box": {"start": [20, 4], "stop": [24, 8]}}]}


@pytest.mark.parametrize("fill, bound", [(0, {}), (-9, {"rel_error": 0.01}), (0, {"pointwise_error": 0.1})])
def test_a_complex_cell_with_the_fill_value_in_one_part_is_data(simulation, fill, bound):
    valid = np.array([complex(1, fill), 2 + 3j, complex(fill, 4)], "complex64")
    sent = np.append(valid, np.complex64(complex(fill, fill)))
    run = simulation.write([0], lambda step: step.put("z", sent, fill_value=fill, **bound))
    pooled = run[0].analysis["z"]
    assert (pooled["count"], pooled["fill_count"], pooled["min"]) == (6, 2, fill)
    for figures, part in zip([*pooled["components"], pooled["magnitude"]], (np.real, np.imag, np.abs)):
        assert [figures[name] for name in ("count", "fill_count", "min", "mean")] == pytest.approx(
            [3, 1, part(valid).min(), part(valid).mean()])


@pytest.mark.parametrize("bound", [{"abs_error": 0.1}, {"abs_error": 0.01}, {"pointwise_error": 0.3}])
def test_the_figures_of_a_lossy_nodal_level_hold_for_the_raw_values(simulation, bound):
    random = np.random.default_rng(0)
    u, p = random.normal(size=(33, 33, 3)), np.exp(3 * random.normal(size=(33, 33)))

    def fill(step):
        for row in 0, 16:
            step.put("u", u[row:row + 17], (row, 0), (33, 33), 1, nodal=True, components=3, **bound)
            step.put("p", p[row:row + 17], (row, 0), (33, 33), 1, nodal=True, **bound)

    analysis = simulation.write([0], fill)[0].analysis
    for figures, raw in (analysis["u"]["magnitude"], np.linalg.norm(u, axis=-1)), (analysis["p"], p):
        assert [figures["min"], figures["max"]] == pytest.approx([raw.min(), raw.max()])
        for share, estimate in figures["quantiles"].items():
            assert abs(estimate - np.quantile(raw, float(share))) <= figures["quantile_errors"][share]


def test_a_profile_keeps_layers_of_any_size(make_pool, tmp_path):
    sizes = np.array([300, 1e-310, -1e-200, 0, 2.0**64, 1e30, -1e300])
    values = np.random.default_rng(1).normal(1, 0.3, (7, 16, 16)) * sizes[:, None, None]
    run = whole_steps.Simulation(make_pool(3, "--plugin-dir", BUILD / "plugins"), tmp_path).write(
        [0], lambda step: step.put("t", values, plugins=["profile"]))
    means = run[0].analysis["t"]["plugins"]["profile"]["result"]["mean"]
    np.testing.assert_allclose(means, values.mean((1, 2)), rtol=1e-12)


def test_thousands_of_tiny_arrays_may_have_many_components(simulation):
    values = np.random.default_rng(1).random((2, 64), "float32")

    def fill(step):
        for field, level in np.ndindex(4094, 2):
            step.put(f"f{field}", values, level=level, components=64)

    assert np.array_equal(simulation.write([0], fill)[0]["f4093"].level(1)[...], values)
