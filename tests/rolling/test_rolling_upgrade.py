"""This release beside a next one, which has a new field and a new message."""

import contextlib
import json
import signal

import pytest

from rolling import next_release
from rolling.mixed_pool import HELPERS, MixedPool
from support.build import TIDEPOOL, WIRE_VERSION, run_program
from support.processes import wait_until
from support.small_run import assert_published, open_run, save

pytestmark = [pytest.mark.slow, pytest.mark.xdist_group("next-release")]
LOAD = ("--simulations", 2, "--ranks", 8, "--block", "32x32x64", "--steps", 10, "--period", 0.1,
        "--processes", 1)
FINISHED = f"finished its upgrade to level {WIRE_VERSION + 1}"


@pytest.fixture(scope="module")
def later():
    return next_release.build()


@pytest.fixture
def pool(tmp_path):
    with contextlib.closing(MixedPool(tmp_path / "site")) as made:
        made.start(*HELPERS)
        yield made


def finish(program, pool, **options):
    return run_program(program, "upgrade", pool.file, "--finish", **options)


def await_greeting(pool, name, answer):
    wait_until(lambda: f"greeting: {answer}" in pool.log(name), what=f"{name} to log '{answer}'")


def await_noted_level(pool):
    wait_until(lambda: all((pool.dir / name / "level").exists() for name in HELPERS),
               what="the level to be noted")


def test_jobs_of_both_releases_outlast_an_upgrade_a_way_back_and_a_second_upgrade(pool, later):
    job = open_run(pool.file, run="r")
    with pool.under_load([TIDEPOOL, later], LOAD) as reports:
        save(job, 0, [0])
        pool.replace(later, *HELPERS[:2])
        await_greeting(pool, HELPERS[0], "unsupported")
        save(job, 0, [1])
        pool.replace(later, *HELPERS[2:])
        save(job, 0, [2])
        pool.replace(TIDEPOOL, HELPERS[0], kill=True)
        pool.replace(TIDEPOOL, *HELPERS[1:])
        save(job, 0, [3])
        save(job, 1, [0, 1])
        pool.replace(later, *HELPERS[:2])
        pool.replace(later, HELPERS[2], kill=True)
        pool.replace(later, *HELPERS[3:])
        assert not any(f"at level {WIRE_VERSION + 1}" in pool.log(name) for name in HELPERS)
        finish(later, pool)
        await_greeting(pool, HELPERS[0], f"at level {WIRE_VERSION + 1}")
        save(job, 1, [2, 3])
    save(job, 2)
    assert_published(pool.store, [0, 1, 2])
    assert len(reports) > 2 and all(report["ok"] for report in reports)


def test_status_names_the_helpers_whose_release_differs_from_most(pool, later):
    def await_alerts(program, expected):
        def about_releases():
            alerts = json.loads(run_program(program, "status", pool.file, "--json").stdout)["alerts"]
            return [alert for alert in alerts if "of release" in alert]
        wait_until(lambda: about_releases() == expected, what=f"the alerts {expected}")

    this = run_program(TIDEPOOL, "--version").stdout.split()[1]
    first, *between, last = HELPERS
    pool.replace(later, first)
    await_alerts(TIDEPOOL, [f"1 helper of release 99.0.0, while the others are of {this}: {first}"])
    pool.replace(later, *between)
    await_alerts(later, [f"1 helper of release {this}, while the others are of 99.0.0: {last}"])
    pool.replace(later, last)
    await_alerts(later, [])


def test_an_upgrade_is_not_finished_while_an_earlier_helper_is_listed(pool, later):
    pool.replace(later, *HELPERS[:-1])
    pool.signal(signal.SIGKILL, HELPERS[-1])
    refused = finish(later, pool, check=False)
    assert refused.returncode > 0 and f"helpers of an earlier release: {HELPERS[-1]}." in refused.stderr
    assert "level" not in pool.settings()
    pool.replace(later, HELPERS[-1], kill=True)
    for _ in range(2):
        assert finish(later, pool).stdout == f"The pool has level {WIRE_VERSION + 1}.\n"
    assert pool.settings()["level"] == WIRE_VERSION + 1
    assert FINISHED in finish(TIDEPOOL, pool, check=False).stderr


def test_earlier_helpers_stay_out_of_an_upgraded_pool_even_with_an_old_etcd_and_pool_file(pool, later):
    old_file, old_etcd = pool.file.read_text(), pool.back_up()
    pool.replace(later, *HELPERS)
    finish(later, pool)
    await_noted_level(pool)
    assert FINISHED in pool.refusal_to_start(TIDEPOOL, "by-pool-file")
    pool.file.write_text(old_file)
    assert FINISHED in pool.refusal_to_start(TIDEPOOL, "by-etcd")
    pool.restore(old_etcd)
    assert FINISHED in pool.refusal_to_start(TIDEPOOL, HELPERS[0])
    pool.programs[HELPERS[0]] = later
    pool.start(*HELPERS)
    assert FINISHED in pool.refusal_to_start(TIDEPOOL, "by-restored-etcd")
    assert sorted(pool.helper_pids()) == sorted(HELPERS)


def test_an_emptied_etcd_does_not_finish_an_upgrade(pool, later):
    pool.restore(None)
    pool.lose_folder(HELPERS[0])
    pool.programs[HELPERS[0]] = later
    pool.start(HELPERS[0])
    pool.start(*HELPERS[1:])
    save(open_run(pool.file, run="r"), 0)
    assert_published(pool.store, [0])
