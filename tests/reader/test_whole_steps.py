"""What a real pool publishes of whole steps, and what it refuses to."""

import contextlib
import itertools
import json
import pickle
import re
import time

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

import tidepool
from support.build import run_tidepool
from support.layout import RunPaths

GRID = np.random.default_rng(0).random((4, 6, 8), np.float32)
NAMES = (f"sim{n}" for n in itertools.count())


class Job:
    """The writers of one run, in one process."""

    def __init__(self, pool, client, name=None, run="0", writers=2):
        self.pool, self.client, self.name = pool, client, name or next(NAMES)
        self.sims = [client.open(self.name, run=run, writer=n, writers=writers) for n in range(writers)]
        self.run = tidepool.results(pool.file).run(self.name, run)

    def end(self, number, fill, writers=None, **label):
        for writer in writers or reversed(range(len(self.sims))):
            with self.sims[writer].step(number, **label) as step:
                fill(step, writer)
            self.sims[writer].flush(60)

    def publish(self, number, fill, **label):
        self.end(number, fill, **label)
        return self.run.wait(number, timeout=60)

    def command(self, command, *args):
        return run_tidepool(command, self.pool.file, self.name, *args).stdout

    def await_status(self, text):
        deadline = time.monotonic() + 60
        while text not in (status := run_tidepool("status", self.pool.file, "--json", check=False).stdout):
            assert time.monotonic() < deadline, status
            time.sleep(0.05)


@pytest.fixture
def job(shared_pool):
    client = tidepool.connect(shared_pool.file)
    yield Job(shared_pool, client)
    with contextlib.suppress(tidepool.Error):  # Some of these runs cannot be published.
        client.close()


def halves(step, writer, name="rho", **options):
    step.put(name, GRID[2 * writer:2 * writer + 2], start=(2 * writer, 0, 0), shape=GRID.shape, **options)


def test_levels_have_their_own_shapes_boxes_and_figures(job):
    def fill(step, writer):
        halves(step, writer, abs_error=1e-3)
        if writer == 1:
            for x in (8, 0):
                step.put("rho", GRID + x, start=(4, 6, x), shape=(16, 24, 32), level=2, spacing=(.25,) * 3)
            step.put("tag", np.full(2, 7), start=(1,), shape=(4,), level=1, fill_value=-1)

    step = job.publish(41, fill, time=0.31)
    assert (step.number, step.time, list(step), step["rho"].levels) == (41, 0.31, ["rho", "tag"], [0, 2])
    assert_allclose(step["rho"][...], GRID, rtol=0, atol=1e-3)
    fine = pickle.loads(pickle.dumps(step["rho"].level(2)))
    expected = np.full((16, 24, 32), np.nan, np.float32)
    expected[4:8, 6:12, :16] = np.concatenate([GRID, GRID + 8], axis=2)
    assert_array_equal(fine[...], expected)
    assert_array_equal(fine[5, ::-2, 3::3], expected[5, ::-2, 3::3])
    assert fine.boxes() == [((4, 6, 8), GRID.shape), ((4, 6, 0), GRID.shape)]
    assert (fine.spacing, fine.analysis["count"]) == ((.25,) * 3, 2 * GRID.size)
    assert step.analysis["rho"]["max"] == fine.level(0).analysis["max"] == GRID.max()
    assert (step["tag"].level_number, list(step["tag"].level(1)[...])) == (1, [-1, 7, 7, -1])
    with pytest.raises(KeyError, match="no level 1"):
        step["rho"].level(1)


def test_a_step_waits_for_the_late_writer_of_its_finest_level(job):
    def coarse(step, _):
        step.put("rho", np.zeros(3_000_000, "float32"))

    fine = np.arange(6_000_000, dtype="float32")
    for number in 0, 1:
        job.end(number, coarse, writers=[0])
    with job.sims[1].step(0) as step:
        step.put("rho", fine, level=1)
        job.sims[1].flush(60)  # Two of its three parts are saved, and level 0 is covered.
        with pytest.raises(TimeoutError):
            job.run.wait(0, timeout=1)
    assert_array_equal(job.run.wait(0, timeout=60)["rho"].level(1)[...], fine)
    assert job.run.steps() == [0]


def test_a_refined_patch_of_nodes_keeps_its_outer_ones(job):
    def fill(step, writer):
        step.put("e", np.arange(3.) + 2 * writer, start=(2 * writer,), shape=(5,), nodal=True)
        step.put("e", np.arange(3.) + 2 * writer, start=(1 + 2 * writer,), shape=(9,), level=1, nodal=True)

    nodes = job.publish(0, fill)["e"]
    assert_array_equal(nodes[...], range(5))
    assert_array_equal(nodes.level(1)[:7], [np.nan, *range(5), np.nan])


def test_rows_are_in_order_of_writer_and_then_of_call_across_parts(job):
    ids = np.arange(1_500_000)
    cuts = {0: (0, 5, 1_200_000, 1_200_001), 1: (1_200_001, 1_300_000, ids.size)}

    def fill(step, writer):
        for first, end in itertools.pairwise(cuts[writer]):
            step.append("electrons", {"x": ids[first:end] / 2, "id": ids[first:end]})
        step.append("ions", {"x": np.zeros(0)})

    step = job.publish(0, fill)
    assert_array_equal(step["electrons/id"][...], ids)
    assert_array_equal(step["electrons/x"][::1001], ids[::1001] / 2)
    ions = step["ions/x"]
    assert (ions.kind, ions[...].shape, ions.analysis["count"]) == ("rows", (0,), 0)


def test_scalars_and_texts_come_from_any_writer_and_a_disputed_one_is_left_out(job):
    def fill(step, writer):
        step.put("dt", 0.01)
        step.put("energy", 1.0 + writer)
        step.put(*[("solver", "Gödünov\n"), ("empty", "")][writer])

    with pytest.raises(tidepool.InvalidBlock, match="writers 0 and 1 disagree on the value of 'energy'"):
        job.end(0, fill)
        job.client.close()
    step = job.run.wait(0, timeout=60)
    values = {name: field[...] for name, field in step.items()}
    assert values == {"dt": 0.01, "empty": "", "solver": "Gödünov\n"}
    assert (step["dt"].shape, step["dt"].kind, step["solver"].kind) == ((), "scalar", "text")
    assert "dt: 0.01 (float64)" in job.command("show")


def test_fields_come_and_go_and_shapes_move_under_irregular_numbers(job):
    job.publish(-7, halves)
    job.publish(3, lambda step, writer: None)
    job.publish(2**40, lambda step, writer: step.put("rho", np.ones(3), start=(3 * writer,), shape=(6,),
                                                     origin=(9,)))
    job.command("close")
    run = tidepool.results(job.pool.file)[job.name]
    assert [(step.number, list(step)) for step in run.follow()] == [(-7, ["rho"]), (3, []), (2**40, ["rho"])]
    assert (run[-7]["rho"].shape, run.latest()["rho"].origin, run.wait(4).number) == (GRID.shape, (9,), 2**40)
    for absent in (lambda: run[2], lambda: run[2**41], lambda: run[3]["rho"]):
        pytest.raises(KeyError, absent)
    listed = json.loads(job.command("ls", "--json"))[0]
    assert (listed["steps"], listed["fields"]) == ([-7, 3, 2**40], ["rho"])


def test_attributes_and_static_fields_outlast_the_steps_that_gave_them(job):
    def first(step, writer):
        if writer == 0:
            for name, size in (("x", 8), ("y", 6), ("unrelated", 3)):
                step.put(name, np.arange(size) ** 2., start=(0,), shape=(size,), static=True)

    job.publish(10, first)
    job.publish(20, lambda step, writer: halves(step, writer, attributes={"long_name": "density"}),
                attributes={"title": "blast", "stage": 1})
    assert job.publish(30, halves, attributes={"stage": 2}).attributes == {"title": "blast", "stage": 2}
    assert job.run[20].attributes["stage"] == 1 and job.run[10].attributes == {}
    assert "Kept step 10" in job.command("rm", "--before", "31")
    job.publish(45, halves)
    run = tidepool.results(job.pool.file)[job.name]
    assert run.steps() == [10, 45] and run[45].attributes == {"title": "blast", "stage": 2}
    assert run[45]["rho"].attributes == {"long_name": "density"}
    assert_array_equal(run[45]["rho"].coordinates()["x"], np.arange(8.) ** 2)
    assert run[45]["rho"].info.stretched == (False, True, True)
    with pytest.raises(KeyError, match="step 20 .* deleted"):
        run[20]


@pytest.mark.parametrize("harm", [lambda file: file.write_bytes(b"?"), lambda file: file.unlink()],
                         ids=["damaged", "lost"])
def test_unreadable_attributes_hold_up_no_later_step(job, harm):
    given = [{"title": "a" * 1000}, {"stage": 1, "note": "b" * 100}, {"stage": 1}, {"stage": 2}]
    for number in 0, 1:
        job.publish(number, halves, attributes=given[number])
    file = RunPaths(job.pool.store, job.name, "0").numbered("attributes", 1)
    intact = file.read_bytes()
    harm(file)
    for number in 2, 3:
        assert_array_equal(job.publish(number, halves, attributes=given[number])["rho"][...], GRID)
    with pytest.raises(tidepool.Corrupt, match=file.name):
        tidepool.results(job.pool.file)[job.name][3].attributes
    file.write_bytes(intact)
    assert tidepool.results(job.pool.file)[job.name][3].attributes == given[0] | given[1] | given[3]


def test_a_restart_takes_over_the_timeline_even_once_its_first_step_is_deleted(job):
    for number in (5, 17, 40):
        job.publish(number, halves)
    again = Job(job.pool, job.client, job.name, "again")
    timeline = tidepool.results(job.pool.file).timeline(job.name)
    assert timeline.steps() == [5, 17, 40]
    for number in (17, 23):
        again.publish(number, halves)
    assert timeline.sources() == {5: "0", 17: "again", 23: "again"}
    job.command("rm", "--run", "again", "--before", "20")
    assert timeline.sources() == {5: "0", 23: "again"} and timeline[23].run == "again"


def test_each_level_is_analysed(job):
    def fill(step, writer):
        halves(step, writer, features_above=0.5, pictures=True)
        step.put("rho", GRID + 1, start=(4 * writer, 6 * writer, 0), shape=(8, 12, 16), level=1,
                 features_above=0.5)

    rho = job.publish(0, fill)["rho"]
    assert rho.analysis["features"]["cells"] == (GRID > 0.5).sum()
    assert rho.attachments["slice-z.png"].startswith(b"\x89PNG")
    assert rho.level(1).analysis["features"]["count"] == 2
    shown = json.loads(job.command("show", "--json"))["step"]["fields"]["rho"]
    assert [(level["level"], level["shape"]) for level in shown["finer"]] == [(1, [8, 12, 16])]


def line(step, writer, start=None, shape=4, dtype="f4", **options):
    first = 2 * writer if start is None else start
    step.put("f", np.ones(2, dtype), start=(first,), shape=(shape,), **options)


@pytest.mark.parametrize("fill, cause", [
    (lambda step, w: line(step, w, shape=4 + w), "writer 1 disagrees with writer 0: field 'f': shape"),
    (lambda step, w: line(step, w, dtype=["f4", "f8"][w]), "float32, not float64"),
    (lambda step, w: line(step, w, abs_error=1 + w), "absolute 1, not absolute 2"),
    (lambda step, w: line(step, w) if w else step.put("f", 1.0), "field 'f' is a scalar, not an array"),
    (lambda step, w: line(step, w, start=w, level=1), "level 1: boxes of writers 0 and 1 overlap"),
    (lambda step, w: line(step, w, shape=5), "no box covers the hole at start (4)"),
    (lambda step, w: step.append("t", {"xy"[w]: np.ones(3)}), "writer 0 has 3 rows of column 't/x', but 0"),
])
def test_a_step_whose_writers_disagree_is_never_published(job, fill, cause):
    with pytest.raises(tidepool.Error, match=re.escape(cause)):
        job.end(0, fill)
        job.client.close()
    job.await_status(cause)
    assert job.run.steps() == []


def test_a_writer_that_skips_a_number_stops_the_run(job):
    job.publish(10, halves)
    job.end(20, halves, writers=[0])
    with pytest.raises(tidepool.Error, match="writer 0 has 20, but writer 1 has 30"):
        job.end(30, halves, writers=[1])
        job.client.close()
    assert job.run.steps() == [10]


def test_salvage_tells_an_ended_step_from_an_abandoned_attempt(make_pool, tmp_path):
    def fill(step, writer):
        halves(step, writer)
        step.put("note", "half")

    pool = make_pool()
    job = Job(pool, tidepool.connect(pool.file, buffer_bytes=16 << 20))
    job.end(7, fill, writers=[0])
    rows = np.random.default_rng(0).random(5_000_000)
    with pytest.raises(ZeroDivisionError), job.sims[1].step(7) as step:
        step.append("ions", {"x": rows})  # More than the buffer holds, so its first parts are saved.
        raise ZeroDivisionError
    with contextlib.suppress(tidepool.Error):
        job.client.close()
    pool.run("down")
    assert "step 7: 2 arrays written\n  not ended by 1 writer: 1" in job.command("salvage", tmp_path / "out")
    saved, = json.loads((tmp_path / "out/index.json").read_text())["steps"]
    note, rho = saved["blocks"]
    assert (note["text"], rho["writer"], rho["start"]) == ("half", 0, [0] * 3)
    assert saved["missing"] == [{"writer": 1}]
    assert_array_equal(np.load(tmp_path / "out" / rho["file"]), GRID[:2])
    first = min(saved["unended"], key=lambda array: array["start"])
    assert (first["writer"], first["field"], first["start"]) == (1, "ions/x", [0])
    assert_array_equal(np.load(tmp_path / "out" / first["file"]), rows[:first["shape"][0]])
