"""What was acknowledged is published, and outlives the helpers that held it."""

import json
import os
import shutil
import signal

import numpy as np
import pytest

import tidepool
from support.build import ROOT
from support.processes import is_running, wait_until
from support.writing import noise, published, save, uneven_blocks

REAL_FIELDS = ROOT.parent / "shared" / "fields"


def real_fields():
    if not REAL_FIELDS.exists():
        pytest.skip(f"needs {REAL_FIELDS}")
    for entry in json.loads((REAL_FIELDS / "manifest.json").read_text()):
        values = np.fromfile(REAL_FIELDS / entry["file"], entry["dtype"]).reshape(entry["shape"])
        yield entry["name"], values, entry["fill_value"]


def synthetic_fields():
    smooth = noise((60, 70, 90), "float64").cumsum(0).cumsum(1).cumsum(2)
    yield "smooth", smooth, None
    yield "offset", (smooth / 1e3 + 1e4).astype("float32"), None
    yield "land", np.where(smooth > 0, 1e20, smooth).astype("float32"), 1e20
    yield "broken", np.select([smooth > 500, smooth < -500], [np.nan, -np.inf], smooth), None


@pytest.mark.parametrize("source", [pytest.param(real_fields, marks=pytest.mark.outside_data),
                                    synthetic_fields])
def test_fields_cut_unevenly_and_shuffled_read_back_after_down(make_pool, source):
    fields, random, expected = list(source()), np.random.default_rng(2), []
    pool = make_pool(4)
    with tidepool.connect(pool.file) as client:
        for name, values, fill in fields:
            valid = np.isfinite(values) & (values != values.dtype.type(np.nan if fill is None else fill))
            bound = 1e-3 * float(np.ptp(values[valid]))
            blocks = uneven_blocks(values, random)
            sim = client.open(name, fields={
                "v": tidepool.Field(values.shape, values.dtype, len(blocks), bound, fill_value=fill)})
            for block in blocks:
                save(sim, 0, "v", *block)
            expected.append((name, values, valid, bound))
    pool.down()
    for name, values, valid, bound in expected:
        step = tidepool.results(pool.store)[name][0]
        stored, analysis = step["v"][...], step.analysis["v"]
        assert np.abs(stored[valid].astype("float64") - values[valid]).max() <= bound, name
        assert stored[~valid].tobytes() == values[~valid].tobytes(), name
        assert [analysis[key] for key in ("count", "min", "max")] == \
            [valid.sum(), values[valid].min(), values[valid].max()], name


def test_half_built_steps_publish_after_all_their_helpers_drained_and_were_deleted(make_pool):
    pool = make_pool(3)
    steps = [noise((8, 32, 32), seed=step) for step in range(3)]
    with tidepool.connect(pool.file) as client:
        sim = client.open("jet", fields={"u": tidepool.Field((8, 32, 32), "float32", 8, lossless=True)})

        def send(blocks):
            for step, values in enumerate(steps):
                for block in blocks:
                    save(sim, step, "u", block, (block, 0, 0), values[block:block + 1])

        send(range(0, 8, 2))
        holders = pool.helpers()
        pool.scale(6)
        for helper in holders:
            os.kill(helper["pid"], signal.SIGTERM)
            wait_until(lambda: not is_running(helper["pid"]), timeout=60, what="the helper to drain")
            shutil.rmtree(helper["dir"])
        assert tidepool.results(pool.store)["jet"].steps() == []
        send(range(1, 8, 2))
    for step, values in enumerate(steps):
        np.testing.assert_array_equal(published(pool, "jet", step)["u"][...], values)


@pytest.mark.parametrize("encode", ["auto", "helper"])
def test_a_repeat_of_a_saved_block_does_not_change_its_labels(make_pool, encode):
    pool, values = make_pool(5), np.ones(1, "float32")
    with tidepool.connect(pool.file, encode=encode) as client:
        sim = client.open("jet", fields={"u": tidepool.Field((2,), "float32", 2, lossless=True)})
        for step in range(20):
            save(sim, step, "u", 0, (0,), values, cycle=step, time=0.5)
            for _ in range(step % 4):
                save(sim, step, "u", 0, (0,), values)
            save(sim, step, "u", 1, (1,), values)
    steps = [published(pool, "jet", step) for step in range(20)]
    assert [(step.cycle, step.time) for step in steps] == [(step, 0.5) for step in range(20)]
