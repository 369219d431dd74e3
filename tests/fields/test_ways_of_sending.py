"""Seeded random fields, sent as declared blocks, as whole steps, and as whole steps in tiny parts.

Either each way is refused before an acknowledgement, or each is published with what NumPy expects.
"""

import contextlib
import itertools
import os

import numpy as np
import pytest
import xarray
from numpy.testing import assert_allclose, assert_array_equal
from scipy import ndimage

import tidepool
from support.writing import published

SEEDS = int(os.environ.get("TIDEPOOL_FIELD_SEEDS", 120))
DTYPES = ["float32"] * 2 + ["float64"] * 4 + ["complex64", "complex128", "int16", "uint8", "int64", "bool"]
BOUNDS = [{"lossless": True}] * 3 + [{"abs_error": 0.01}, {"rel_error": 0.001}, {"pointwise_error": 0.01}]
STEPS = 0, 1


class Case:
    def __init__(self, seed):
        self.random = random = np.random.default_rng(seed)
        self.dtype = np.dtype(self.pick(DTYPES))
        self.shape = tuple(map(int, random.integers(2, 9, self.pick([1, 2, 2, 3, 3, 4]))))
        if seed % 20 == 19:  # The library cuts it into parts itself.
            self.dtype, self.shape = np.dtype("float64"), (3, 700, 700)
        self.options = self.choose_options()
        self.fill = self.options.get("fill_value")
        self.missing = self.options["attributes"].get("missing_value")
        self.is_stretched = random.random() < 0.2
        self.values = [self.choose_values() for _ in STEPS]

    def pick(self, choices):
        return choices[self.random.integers(len(choices))]

    def choose_options(self):
        is_float = self.dtype.kind in "fc"
        marks = [-999.9, 1e20, 0] if is_float else [7, 0]
        chances = [(0.4, "fill_value", self.pick(marks)), (0.25, "nodal", True), (0.2, "holes", True),
                   (0.2 * (np.prod(self.shape) < 5000), "components", self.pick([2, 3])),
                   (0.2 if self.dtype.itemsize > 4 and is_float else 0.02, "as_float32", True),
                   (0.4 * (np.prod(self.shape) < 5000), "features_above", 5.5), (0.1, "pictures", True),
                   (0.3, "units", "K")]
        attributes = [(0.25 * (self.dtype.kind in "fiu"), "missing_value", self.pick(marks)),
                      (0.5, "history", "long " * self.pick([1, 500])), (0.02, "_reserved", 1)]
        options, named = ({name: value for chance, name, value in table if self.random.random() < chance}
                          for table in (chances, attributes))
        return {**options, **self.pick(BOUNDS if is_float else BOUNDS[:1]), "attributes": named}

    def choose_values(self):
        """No magnitude is within an error bound of the threshold for features."""
        shape = self.shape + ((self.options["components"],) if "components" in self.options else ())
        is_high = self.random.random(self.shape + (1,) * (len(shape) - len(self.shape))) < 0.3
        real, imaginary = self.random.uniform(0.5, 2, (2, *shape)) + 8 * is_high
        values = {"c": real + 1j * imaginary * (imaginary > 1), "b": real > 5}.get(self.dtype.kind, real)
        values = values.astype(self.dtype)
        for mark in {self.fill, self.missing} - {None}:
            values[self.random.random(self.shape) < 0.15] = self.as_cell(mark)
        return values

    def as_cell(self, mark):
        return np.array(complex(mark, mark) if self.dtype.kind == "c" else mark).astype(self.dtype)

    def boxes(self, step, pieces):
        """(start, values) of at most so many pieces along each axis."""
        def slices(axis):
            shared = "nodal" in self.options and axis >= -3
            edges = np.unique(np.linspace(0, self.shape[axis] - shared, pieces + 1).astype(int))
            return [slice(a, b + shared) for a, b in itertools.pairwise(edges)]

        cuts = itertools.product(*map(slices, range(-len(self.shape), 0)))
        return [([int(along.start) for along in cut], self.values[step][cut]) for cut in cuts]

    def is_allowed(self):
        """By the rules of docs/fields.md."""
        has = self.options.keys()
        return not any([
            "_reserved" in self.options["attributes"],
            "as_float32" in has and (self.dtype not in ("float64", "complex128") or "rel_error" in has),
            "lossless" not in has and self.missing not in (None, self.fill),
            self.dtype.kind == "b" and self.fill is not None,
            self.dtype.kind in "iu" and "holes" in has and self.fill is None,
            has & {"features_above", "pictures"} and (len(self.shape) > 3 or has >= {"nodal", "holes"})])

    def coordinates(self):
        return np.arange(self.shape[-1]) ** 2.0


def send_blocks(case, pool, name):
    fields = {"u": tidepool.Field(case.shape, case.dtype, len(case.boxes(0, 2)), **case.options)}
    if case.is_stretched:
        fields["x"] = tidepool.Field(case.shape[-1:], "float64", 1, lossless=True, static=True)
    sim = pool.open(name, fields=fields)
    for step in STEPS:
        for block, (start, values) in enumerate(case.boxes(step, 2)):
            sim.put(step, "u", block, start, values)
    if case.is_stretched:
        sim.put(0, "x", 0, (0,), case.coordinates())


def send_whole(case, pool, name, writers=1, pieces=1):
    sims = [pool.open(name, writer=writer, writers=writers) for writer in range(writers)]
    for number, writer in itertools.product(STEPS, range(writers)):
        with sims[writer].step(number) as step:
            for start, values in case.boxes(number, pieces)[writer::writers]:
                step.put("u", values, start, case.shape, **case.options)
            if case.is_stretched and number == writer == 0:
                step.put("x", case.coordinates(), static=True)


def send_tiny(case, pool, name):
    send_whole(case, pool, name, writers=5, pieces=6)


def parts_of(values):
    return np.stack([values.real, values.imag], -1) if values.dtype.kind == "c" else values


def check_values(case, sent, read, is_valid):
    """Returns how far a value may have moved."""
    options = case.options
    assert_array_equal(read[~is_valid], sent[~is_valid].astype(read.dtype))
    if "lossless" in options:
        assert_array_equal(read, sent.astype(read.dtype))
        return 0
    valid = sent[is_valid]
    bound = (options.get("abs_error", 0) + options.get("pointwise_error", 0) * np.abs(valid)
             + options.get("rel_error", 0) * (np.ptp(parts_of(valid)) if valid.size else 0))
    assert (np.abs(read[is_valid].astype(complex) - valid) <= bound * (1 + 1e-6)).all()
    return bound.max(initial=0)


def check_figures(figures, values, slack):
    assert figures["count"] == values.size
    if values.size:
        assert_allclose([figures["min"], figures["max"]], [values.min(), values.max()], rtol=1e-6)
        assert_allclose(figures["mean"], values.mean(), rtol=1e-6, atol=slack)
        for share, estimate in figures["quantiles"].items():
            assert_allclose(estimate, np.quantile(values, float(share)), rtol=1e-6,
                            atol=figures["quantile_errors"][share])


def check_step(case, step, shown):
    """Returns the features, which no way of sending may change."""
    sent, field = case.values[step.number], step["u"]
    is_valid, is_unmarked = (np.full(sent.shape, True) if mark is None else sent != case.as_cell(mark)
                             for mark in (case.fill, case.missing))
    moved = check_values(case, sent, field[...], is_valid)
    assert_array_equal(shown.notnull(), is_valid & is_unmarked)
    is_valid &= is_unmarked
    assert field.attributes == case.options["attributes"]

    slack = 2 * moved * ("recount" in field.analysis)
    has_data = is_valid.reshape(*case.shape, -1).all(-1)
    cells = parts_of(sent).reshape(*case.shape, -1).astype(float)
    levels = np.linalg.norm(cells, axis=-1)
    check_figures(field.analysis, parts_of(sent[is_valid]).astype(float), slack)
    if cells.shape[-1] > 1:
        check_figures(field.analysis["magnitude"], levels[has_data], slack)
    features = field.analysis.get("features")
    if "features_above" in case.options:
        is_above = has_data & (levels > case.options["features_above"])
        assert (features["count"], features["cells"]) == (ndimage.label(is_above)[1], is_above.sum())
        assert ("volume" in features) != case.is_stretched
        return [(region["cells"], region["bounding_box"], region.get("centroid"), region.get("mean_index"))
                for region in features["regions"]]
    return features


@pytest.mark.parametrize("seed", range(SEEDS))
def test_each_way_of_sending_gives_the_same_result(shared_pool, seed):
    case, names = Case(seed), []
    with tidepool.connect(shared_pool.file, wait_timeout=120) as pool:
        for send in send_blocks, send_whole, send_tiny:
            with contextlib.suppress(tidepool.Invalid):
                send(case, pool, f"{send.__name__}-{seed}")
                names.append(f"{send.__name__}-{seed}")
    assert len(names) == 3 * case.is_allowed(), (names, case.dtype, case.shape, case.options)
    assert names or not list(shared_pool.store.glob(f"send_*-{seed}/**/*.pack"))
    results = []
    for name in names:
        steps = [published(shared_pool, name, number) for number in STEPS]
        with pytest.warns(UserWarning, match="still open"):
            shown = xarray.open_dataset(shared_pool.store / name, engine="tidepool")["u"]
        results.append([check_step(case, step, shown[step.number]) for step in steps])
    assert all(result == results[0] for result in results)
