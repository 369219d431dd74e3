"""Whole-field analyses through a real pool, against SciPy and NumPy on the published arrays."""

import contextlib
import dataclasses
import io
import json
import shutil
import tempfile
from pathlib import Path

import numpy as np
import pytest
from PIL import Image
from scipy import ndimage

import tidepool
from support.build import BUILD, ROOT
from support.processes import kill_and_wait, wait_until
from support.writing import save

REAL_FIELDS = ROOT.parent / "shared" / "fields"
REAL_NAMES = ["turb_wmag", "echam5_temp", "foam_ocean_fill", "convection_temp", "ocean_u", "femm_bz"]


@dataclasses.dataclass
class Sample:
    """An array, and an uneven cut of it whose faces do not line up."""

    values: np.ndarray
    fill: float | None = None

    def __post_init__(self):
        random = np.random.default_rng(1)
        self.boxes = [tuple(slice(0, size) for size in self.values.shape)]
        while len(self.boxes) < 23:
            box = self.boxes.pop(0)
            long_axes = [axis for axis, cells in enumerate(box) if cells.stop - cells.start > 1]
            axis = random.choice(long_axes or [0])
            cut = int(random.integers(box[axis].start, box[axis].stop))
            for half in slice(box[axis].start, cut), slice(cut, box[axis].stop):
                self.boxes.append((*box[:axis], half, *box[axis + 1:]))
        self.order = [int(block) for block in random.permutation(len(self.boxes))]

    def valid(self, array):
        return np.isfinite(array) & (array != array.dtype.type(np.nan if self.fill is None else self.fill))

    def field(self, quantile=0.8, **analyses):
        good = self.values[self.valid(self.values)]
        return tidepool.Field(self.values.shape, self.values.dtype, len(self.boxes), fill_value=self.fill,
                              abs_error=1e-3 * float(np.ptp(good)),
                              features_above=float(np.quantile(good, quantile)), **analyses)

    def put(self, simulation, name, step=0, blocks=slice(None)):
        for block in self.order[blocks]:
            box = self.boxes[block]
            simulation.put(step, name, block, [cells.start for cells in box], self.values[box])
        simulation.flush()


def synthetic(shape, dtype="float32", fill=None):
    random = np.random.default_rng(2)
    values = ndimage.gaussian_filter(random.normal(size=shape), 1.5).astype(dtype)
    for invalid in (np.nan, np.inf, fill) if fill else ():
        values[random.random(shape) < 0.01] = invalid
    return Sample(values, fill)


def real(name):
    if not REAL_FIELDS.is_dir():
        pytest.skip(f"needs {REAL_FIELDS}")
    entry = next(e for e in json.loads((REAL_FIELDS / "manifest.json").read_text()) if e["name"] == name)
    return Sample(np.fromfile(REAL_FIELDS / entry["file"], entry["dtype"]).reshape(entry["shape"]),
                  entry["fill_value"])


def publish(pool, name, sample, fields):
    with tidepool.connect(pool.file) as client:
        simulation = client.open(name, fields=fields)
        for field in fields:
            sample.put(simulation, field)
    return tidepool.results(pool.store)[name].wait(0, timeout=60)


def check_features(step, name, sample, field):
    array, features = step[name][...], step.analysis[name]["features"]
    assert features["status"] == "ok", features
    above = sample.valid(array) & (array > field.features_above)
    labels, count = ndimage.label(above)
    assert (features["count"], features["cells"]) == (count, above.sum())
    assert features["mass"] == pytest.approx(array[above].sum(dtype=float), rel=1e-9)

    boxes, sizes = ndimage.find_objects(labels), np.bincount(labels.ravel())[1:]
    ranked = sorted((-sizes[i], [axis.start for axis in box], [axis.stop for axis in box], i)
                    for i, box in enumerate(boxes))[:100]
    assert len(features["regions"]) == len(ranked) > 0
    for region, (negative_size, start, stop, i) in zip(features["regions"], ranked):
        inside = labels[boxes[i]] == i + 1
        assert (region["cells"], region["bounding_box"]) == (-negative_size, {"start": start, "stop": stop})
        assert region["mass"] == pytest.approx(array[boxes[i]][inside].sum(dtype=float), rel=1e-9)
        assert region["centroid"] == pytest.approx(np.add(start, ndimage.center_of_mass(inside)))


def check_thresholds(pool, name, sample):
    fields = {f"above-{quantile}": sample.field(quantile) for quantile in (0.3, 0.8, 0.97)}
    step = publish(pool, name, sample, fields)
    for field_name, field in fields.items():
        check_features(step, field_name, sample, field)


@pytest.fixture(scope="module")
def plugin_pool(make_module_pool, tmp_path_factory):
    folder = tmp_path_factory.mktemp("plugins")
    shutil.copy(BUILD / "plugins" / "profile.so", folder)
    shutil.copy(BUILD / "test_plugins" / "faulty.so", folder)
    return make_module_pool(3, "--plugin-dir", folder)


@pytest.mark.outside_data
@pytest.mark.parametrize("name", REAL_NAMES)
def test_features_of_real_fields_equal_scipy(plugin_pool, name):
    check_thresholds(plugin_pool, name, real(name))


@pytest.mark.parametrize("shape, dtype, fill", [
    ((90, 100, 110), "float32", None), ((30, 50, 70), "float64", 1e35), ((300, 400), "float32", 1e20),
    ((5000,), "float32", None)])
def test_features_of_synthetic_fields_equal_scipy(plugin_pool, shape, dtype, fill):
    check_thresholds(plugin_pool, f"synthetic-{shape[0]}", synthetic(shape, dtype, fill))


@pytest.mark.parametrize("names", [[], pytest.param(REAL_NAMES, marks=pytest.mark.outside_data)],
                         ids=["synthetic", "real"])
def test_a_resize_and_a_killed_helper_change_nothing(make_pool, names):
    samples = {name: real(name) for name in names} or {"rho": synthetic((90, 100, 110), fill=1e20)}
    fields = {name: sample.field(pictures=True) for name, sample in samples.items()}
    pool = make_pool(4)
    with tidepool.connect(pool.file) as client:
        simulation = client.open("jet", fields=fields)

        def put(step, blocks=slice(None)):
            for name, sample in samples.items():
                sample.put(simulation, name, step, blocks)

        put(0)
        calm = tidepool.results(pool.store)["jet"].wait(0, timeout=60)
        put(1, slice(0, 10))
        pool.scale(7)
        assembler = pool.helper_pids()[pool.ledger("jet")[0]]
        put(2, slice(0, 10))
        put(1, slice(10, None))
        kill_and_wait([assembler])
        put(2, slice(10, None))
        pool.scale(3)

    for number in 1, 2:
        step = tidepool.results(pool.store)["jet"].wait(number, timeout=60)
        for name, sample in samples.items():
            check_features(step, name, sample, fields[name])
            assert step.analysis[name]["features"] == calm.analysis[name]["features"]
            assert dict(step[name].attachments) == dict(calm[name].attachments)


def test_pools_of_two_sizes_cut_a_field_into_the_same_shares(make_pool):
    """Near the limits on memory, the shares decide whether an analysis fails."""
    noise = Sample(np.random.default_rng(3).random((256, 256, 256), "float32"))
    fields = {"count in report": noise.field(0.999, plugins=["faulty"])}
    pools = (make_pool(helpers, "--plugin-dir", BUILD / "test_plugins") for helpers in (3, 7))
    small, large = (publish(pool, "noise", noise, fields).analysis["count in report"] for pool in pools)
    assert small["plugins"]["faulty"]["result"] > 1 and small["features"]["count"] > 0
    np.testing.assert_equal(small, large)


def test_pictures_show_the_published_array(plugin_pool):
    sample = synthetic((40, 60, 128), fill=1e20)
    step = publish(plugin_pool, "pictured", sample, {"rho": sample.field(pictures=True)})
    array, attachments = step["rho"][...], step["rho"].attachments
    cells = np.ma.array(array, dtype=float, mask=~sample.valid(array))
    images = step.analysis["rho"]["pictures"]["images"]
    assert len(images) == 6
    for image in images:
        axis = "zyx".index(image["axis"])
        expected = cells.take(array.shape[axis] // 2, axis) if image["kind"] == "slice" else cells.mean(axis)
        low, high = image["range"]
        assert (low, high) == pytest.approx((expected.min(), expected.max()))
        picture = Image.open(io.BytesIO(attachments[image["name"]]))
        alpha = np.asarray(picture.convert("RGBA"))[::-1, :, 3]
        assert np.array_equal(alpha == 0, np.ma.getmaskarray(expected))
        assert abs(np.asarray(picture)[::-1] - (expected - low) / (high - low) * 254).max() < 0.501

    preview = np.load(io.BytesIO(attachments["preview.npy"]))
    assert preview.dtype == array.dtype
    assert step.analysis["rho"]["pictures"]["preview"]["cells_per_voxel"] == [5, 7, 8]
    padded = np.ma.concatenate([cells, np.ma.masked_all((40, 3, 128))], axis=1)
    means = padded.reshape(8, 5, 9, 7, 16, 8).mean((1, 3, 5))
    np.testing.assert_allclose(preview, means.filled(np.nan), atol=1e-7)


def test_pictures_are_written_under_the_names_that_the_analysis_gives(plugin_pool, tmp_path):
    sample = synthetic((20, 30, 40))
    field = sample.field(pictures=True, axes=["\u044f" * 40, "\u00e9", "x"])
    step = publish(plugin_pool, "abroad", sample, {"rho": field})
    plugin_pool.run("show", "abroad", "--attachments", tmp_path / "out")
    written = {file.name: file.read_bytes() for file in (tmp_path / "out" / "rho").iterdir()}
    assert written == dict(step["rho"].attachments)
    assert {image["name"] for image in step.analysis["rho"]["pictures"]["images"]} < set(written)


def test_pictures_are_a_small_share_of_the_store(plugin_pool):
    workload = "--prefix small --simulations 1 --ranks 1 --block 64x64x64 --steps 1 --pictures"
    plugin_pool.run("generate", *workload.split())
    field, = tidepool.results(plugin_pool.store)["small-0"].wait(0, timeout=60).values()
    assert len(field.attachments) == 7
    assert sum(map(len, field.attachments.values())) < field.stored_bytes / 5


def test_a_step_with_faulty_plugins_still_publishes(plugin_pool):
    sample = synthetic((20, 30, 40))
    causes = {"crash in map": "crashed with signal 11", "hang in report": "time limit",
              "flood in save": "wrote more than", "garble in report": "bad JSON",
              "die in map": "crashed with signal 9", "die in merge": "crashed with signal 9"}
    field = sample.field(plugins=["profile", "faulty", "absent"])
    step = publish(plugin_pool, "plugged", sample, dict.fromkeys(causes, field))
    for name, cause in causes.items():
        plugins = step.analysis[name]["plugins"]
        assert plugins["faulty"]["status"] == plugins["absent"]["status"] == "failed"
        assert cause in plugins["faulty"]["error"]
        assert "not installed" in plugins["absent"]["error"]
        layer_means = step[name][...].mean((1, 2), dtype=float)
        assert plugins["profile"]["result"]["mean"] == pytest.approx(layer_means)
        check_features(step, name, sample, field)
    assert len(plugin_pool.helpers()) == 3


@pytest.mark.parametrize("function", ["map", "merge"])
def test_a_plugin_that_is_ended_from_outside_runs_again(plugin_pool, function):
    sample = synthetic((20, 30, 40))
    with tempfile.TemporaryDirectory() as folder:  # Short enough for a field's name.
        name = f"{folder}/ended once in {function}"
        step = publish(plugin_pool, f"ended-{function}", sample, {name: sample.field(plugins=["faulty"])})
        assert Path(name).exists()
    assert step.analysis[name]["plugins"]["faulty"]["status"] == "ok"


def plugin_hosts(pool):
    hosts = set()
    for pid in pool.pids():
        with contextlib.suppress(OSError):
            if Path(f"/proc/{pid}/exe").readlink().name == "tidepool-plugin-host":
                hosts.add(pid)
    return hosts


def test_a_plugin_that_hangs_in_many_runs_holds_up_no_other_plugin(make_pool, tmp_path):
    for plugin in BUILD / "plugins" / "profile.so", BUILD / "test_plugins" / "faulty.so":
        shutil.copy(plugin, tmp_path)
    pool = make_pool(3, "--plugin-dir", tmp_path)
    cell = np.zeros(1, "float32")
    field = tidepool.Field((1,), "float32", 1, lossless=True, plugins=["faulty"])
    with tidepool.connect(pool.file) as client:
        for run in range(40):
            hung = client.open(f"hung-{run}", fields={"hang in report": field})
            save(hung, 0, "hang in report", 0, (0,), cell)
        client.close(timeout=0)  # Or it would wait for the steps.
    wait_until(lambda: len(plugin_hosts(pool)) >= 6, what="the plug-in to hang on every helper")
    hanging = plugin_hosts(pool)

    sample = synthetic((20, 30, 40))
    other = publish(pool, "other", sample, {"rho": sample.field(plugins=["profile"])})
    assert other.analysis["rho"]["plugins"]["profile"]["status"] == "ok"
    assert hanging & plugin_hosts(pool)


def test_a_hanging_plugin_costs_one_time_limit_and_holds_up_no_other_simulation(plugin_pool):
    zeros = np.zeros((8, 512, 512), "float32")
    field = tidepool.Field((800, 512, 512), "float32", 100, abs_error=1, plugins=["faulty"])  # Four shares.
    results = tidepool.results(plugin_pool.store)
    with tidepool.connect(plugin_pool.file) as client:
        hung = client.open("hung", fields={"hang in map": field})
        for block in range(100):
            save(hung, 0, "hang in map", block, (8 * block, 0, 0), zeros)
        client.close(timeout=0)  # Or it would wait for the step.
    wait_until(lambda: len(plugin_hosts(plugin_pool)) == 3, what="the plug-in to hang on every helper")
    hanging = plugin_hosts(plugin_pool)

    sample = synthetic((20, 30, 40))
    other = publish(plugin_pool, "other", sample, {"rho": sample.field(pictures=True, plugins=["profile"])})
    assert other.analysis["rho"]["plugins"]["profile"]["status"] == "ok"
    assert plugin_hosts(plugin_pool) == hanging

    later_hosts = set()
    wait_until(lambda: later_hosts.update(plugin_hosts(plugin_pool)) or results["hung"].steps(), timeout=60)
    assert later_hosts == hanging
    assert "time limit" in results["hung"][0].analysis["hang in map"]["plugins"]["faulty"]["error"]
