import pickle
import tracemalloc

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import tidepool
from reader import sample

S = np.s_


@pytest.fixture
def jet(store):
    return tidepool.results(store)["jet"]


def test_lists_simulations_runs_and_steps(store, jet):
    results = tidepool.results(store)
    assert list(results) == [sample.AWKWARD, "died", "jet", "wide"]
    assert [run.run for run in results.runs("jet")] == ["first", "again"]
    assert (jet.run, jet.steps(), jet.closed()) == ("again", [100, 150, 200], True)
    assert results.run("jet", "first").latest().number == 150
    assert 150 in jet and 50 not in jet and "jet" in results and "" not in results


@pytest.mark.parametrize("name", sample.SHAPES)
def test_fields_have_their_own_shape_and_type(jet, name):
    values, expected = jet[np.int64(200)][name][...], sample.jet(name, 200)
    assert (values.shape, values.dtype) == (expected.shape, expected.dtype)
    assert_array_equal(values, expected)


@pytest.mark.parametrize("key", [
    (), -1, S[3, -2, 7], S[..., 4], S[1, ..., 2], S[1, 2, 3, ...], S[::-1], S[2:11:3, ::-4, -7:],
    S[5:2], S[:, 99:], S[-99:99, None, 3], S[::10**30], S[7:1:-2, 14, 19::-19],
    S[[1, 7, -2]], S[[0, 3], :, [8, 2]], S[2, :, [4, 4, 9]],
    S[:, np.arange(15) % 4 == 1], S[[]], S[np.uint8(3), np.array([[1, 2], [5, 9]])], S[-99::-1],
], ids=str)
def test_indexes_as_numpy_does(jet, key):
    values, expected = jet[100]["rho"][key], sample.jet("rho", 100)[key]
    assert type(values) is type(expected) and values.shape == expected.shape
    assert_array_equal(values, expected)


@pytest.mark.parametrize("key", [
    12, -13, 10**30, S[0, 0, 0, 0], S[..., ...], 1.0, "a", True, [True], [0, 12],
], ids=str)
def test_a_bad_index_raises_index_error(jet, key):
    with pytest.raises(IndexError):
        jet[100]["rho"][key]


def test_a_strided_slice_needs_little_memory(store):
    field = tidepool.results(store)["wide"][0]["w"]
    tracemalloc.start()
    values = field[::9, ::-7, ::11]
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak < 10 * values.nbytes
    assert_array_equal(values, sample.cells(0, sample.WIDE)[::9, ::-7, ::11])


def test_unknown_names_and_steps_raise_key_error(store, jet):
    results = tidepool.results(store)
    for lookup, cause in [
        (lambda: results["nope"], "no simulation 'nope'"), (lambda: results[".."], "no simulation"),
        (lambda: results["n" * 999], "no simulation"), (lambda: results.run("jet", "x"), "no run 'x'"),
        (lambda: results.run("jet", ""), "no run"), (lambda: results.timeline("nope"), "no simulation"),
        (lambda: jet[250], "not published"), (lambda: jet[101], "101"),
        (lambda: jet[2**64 + 100], "not published"),
        (lambda: jet[100]["p"], "no field 'p'"), (lambda: jet[150]["slow"], "one step out of every 2"),
        (lambda: jet[100]["rho"].attachments["x.png"], "no attachment"),
    ]:
        with pytest.raises(KeyError, match=cause):
            lookup()


def test_a_missing_store_is_an_error_and_is_not_made(tmp_path):
    with pytest.raises(tidepool.NotFound, match="no store at"):
        tidepool.results(tmp_path / "typo")
    assert not (tmp_path / "typo").exists()


def test_labels_geometry_and_attachments(jet):
    step = jet[150]
    assert (step.number, step.cycle, step.time, list(step)) == (150, 450, 18.75, ["line", "rho", "sea", "u"])
    assert (step["rho"].units, step["rho"].origin, step["sea"].spacing) == ("kg m-3", (1, 2, 3), (0.25, 2))
    assert dict(step["rho"].attachments) == {"slice-z.png": b"\x89PNG\0picture"}
    assert jet.fields["sea"].fill_value == 1e20 and jet.fields["slow"].every == 2


def test_analysis_agrees_with_numpy(jet):
    analysis, values = jet[100].analysis["rho"], sample.jet("rho", 100).astype(float)
    assert (analysis["count"], analysis["min"], analysis["max"]) == (values.size, values.min(), values.max())
    assert (analysis["mean"], analysis["variance"]) == pytest.approx((values.mean(), values.var()))
    assert (analysis["nan_count"], analysis["inf_count"], analysis["fill_count"]) == (0, 0, 0)
    assert analysis["features"] == {"count": 3}
    histogram = analysis["histogram"]
    assert_array_equal(histogram["counts"], np.histogram(values, histogram["edges"])[0])
    error = analysis["quantile_error"]
    assert 0 < error < np.ptp(values) / 10
    assert analysis["quantiles"][0.5] == pytest.approx(np.median(values), abs=error)
    field = jet[100]["rho"]
    for probability in np.linspace(0, 1, 97):
        assert field.quantile(probability) == pytest.approx(np.quantile(values, probability), abs=error)
    with pytest.raises(ValueError, match="from 0 to 1"):
        field.quantile(50)


def test_timeline_takes_each_step_from_the_newest_run(store):
    timeline = tidepool.results(store).timeline("jet")
    assert timeline.sources() == sample.TIMELINE
    assert_array_equal([timeline[step]["rho"][...] for step in timeline], sample.jet_timeline("rho"))
    assert {step.number: step.run for step in timeline.follow()} == sample.TIMELINE


def test_following_ends_with_a_closed_run_and_times_out_on_an_open_one(store, jet):
    assert [step.number for step in jet.follow(101)] == [150, 200]
    with pytest.raises(tidepool.Closed):
        jet.wait()
    results = tidepool.results(store)
    for series in (results["died"], results.timeline("died")):
        steps = series.follow(timeout=0.05)
        assert next(steps).number == 10
        with pytest.raises(TimeoutError):
            next(steps)
    with pytest.raises(TimeoutError):
        results.wait("nope", timeout=0)


def test_objects_pickle_and_outlive_a_change_of_folder(store, monkeypatch):
    monkeypatch.chdir(store)
    field = tidepool.results(".")["jet"][100]["rho"]
    monkeypatch.chdir("/")
    assert_array_equal(pickle.loads(pickle.dumps(field)), sample.jet("rho", 100))
