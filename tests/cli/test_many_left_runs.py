"""More runs have left the pool than `status` lists."""

import contextlib
import json

import tidepool
from support.processes import wait_until
from support.small_run import BLOCKS, EDGE, field_at

RUNS = [f"{number:03}" for number in range(205)]


def status(pool, *options):
    return json.loads(pool.run("status", "--json", *options).stdout)


def save_and_leave(pool, names, blocks):
    field = tidepool.Field(shape=field_at(0).shape, dtype="float32", blocks=BLOCKS, abs_error=1e-3)
    connection = tidepool.connect(str(pool.file))
    runs = [connection.open("jet", name, fields={"rho": field}) for name in names]
    for run in runs:
        for block in blocks:
            run.put(0, "rho", block=block, start=(block * EDGE, 0, 0), data=field_at(0)[:EDGE])
    for run in runs:
        run.flush(timeout=60)
    with contextlib.suppress(tidepool.Error):  # It objects to a step that lacks blocks.
        connection.close(timeout=5)
    wait_until(lambda: not status(pool, "--brief")["simulations"], 90, "the runs to leave")


def has_too_many(report):
    return any("too many" in alert for alert in report["alerts"])


def unfinished(report):
    return [run["run"] for run in report["simulations"] if run["unpublished"]]


def test_only_runs_with_unpublished_blocks_count_as_too_many(make_pool):
    pool = make_pool(3, "--idle-time", 2)
    save_and_leave(pool, RUNS, [0, 1])
    report = status(pool)
    assert has_too_many(report) and len(unfinished(report)) == 200
    assert report["unlisted_runs"] == 5
    for note in list(pool.store.glob(".unfinished/*/*")):  # As if each run had left twice.
        note.with_name(f"{note.name}0").write_bytes(note.read_bytes())
    report = status(pool)
    assert (len(unfinished(report)), report["unlisted_runs"]) == (200, 5)
    assert any(alert.startswith("Up to 5 runs") for alert in report["alerts"])
    assert "and at most 5 more runs" in pool.run("status").stdout
    assert has_too_many(status(pool, "--simulation", "jet"))

    save_and_leave(pool, RUNS[1:], [2, 3])
    report = status(pool)
    assert not has_too_many(report) and (unfinished(report), report["unlisted_runs"]) == (RUNS[:1], 0)
    report = status(pool, "--simulation", "jet")
    assert not has_too_many(report) and (unfinished(report), report["unlisted_runs"]) == (RUNS[:1], 4)
