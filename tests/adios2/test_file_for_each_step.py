"""Jobs that open a file for each step, and are restarted or run again."""

import pytest

import tidepool
from support.adios2_site import WRITE, values_in


def test_a_restart_with_a_file_for_each_step_keeps_the_earlier_files(site):
    site.use_pool(Name="files", Finish="false")
    results = tidepool.results(site.pool.store)
    for job, (files, values) in enumerate([([0, 1], [0, 1]), ([2, 3], [0, 1, 12, 13]), ([1, 2], [0, 21, 22]),
                                           ([0], [30])]):
        site.python(WRITE + "".join(f"write('out{file}.bp', 'w', {10 * job + file})\n" for file in files))
        assert values_in(site, "files", files[-1]) == values
        assert len(results.runs("files")) == job + 1


def timeline_after_job(site, name, job, files):
    site.use_pool(Name=name, Finish="false")
    site.python(WRITE + "".join(f"write('out{file}.bp', 'w', {10 * job + file})\n" for file in files))
    results = tidepool.results(site.pool.store)
    site.pool.run("close", name, "--run", results[name].run)
    timeline = results.timeline(name)
    return [int(timeline[number]["n"][...]) for number in timeline.steps()]


@pytest.mark.parametrize("name, deleted", [("begun", ["--before", 1]), ("whole", ["--all"])])
def test_a_job_that_is_run_again_replaces_all_even_if_its_first_file_is_deleted(site, name, deleted):
    timeline_after_job(site, name, 0, [0, 1])
    first = tidepool.results(site.pool.store)[name].run
    assert timeline_after_job(site, name, 1, [2, 3]) == [0, 1, 12, 13]
    site.pool.run("rm", name, "--run", first, *deleted)
    assert timeline_after_job(site, name, 2, [0, 1]) == [20, 21]
    assert timeline_after_job(site, name, 3, [2]) == [20, 21, 32]


def test_a_file_that_began_a_superseded_run_is_new(site):
    for job, files in enumerate([[0, 1, 2], [3], [0]]):
        timeline_after_job(site, "superseded-file", job, files)
    assert timeline_after_job(site, "superseded-file", 3, [3]) == [20, 33]
    assert tidepool.results(site.pool.store).timeline("superseded-file").steps() == [0, 1]


def test_a_restart_begins_at_the_latest_job_s_copy_of_its_file(site):
    for job, files in enumerate([[0, 2], [1, 2]]):
        timeline_after_job(site, "twice", job, files)
    assert timeline_after_job(site, "twice", 2, [2, 3]) == [0, 2, 11, 22, 23]


def test_a_restart_at_a_deleted_file_replaces_the_later_ones(site):
    timeline_after_job(site, "gone", 0, [0, 1, 2])
    site.pool.run("rm", "gone", "--before", 2)
    assert timeline_after_job(site, "gone", 1, [1, 2]) == [11, 12]


def test_a_restart_at_a_file_of_a_deleted_run_replaces_the_later_ones(site):
    timeline_after_job(site, "all-gone", 0, [0, 1, 2])
    first = tidepool.results(site.pool.store)["all-gone"].run
    timeline_after_job(site, "all-gone", 1, [3, 4])
    site.pool.run("rm", "all-gone", "--run", first, "--all")
    assert timeline_after_job(site, "all-gone", 2, [1]) == [21]
    assert tidepool.results(site.pool.store).timeline("all-gone").steps() == [1]


def test_a_new_file_follows_steps_that_are_all_deleted(site):
    timeline_after_job(site, "bare", 0, [0, 1])
    site.pool.run("rm", "bare", "--before", 2)
    timeline_after_job(site, "bare", 1, [2])
    assert tidepool.results(site.pool.store).timeline("bare").steps() == [2]
