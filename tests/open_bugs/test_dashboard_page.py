"""What the dashboard's page gets wrong, or leaves out."""

import contextlib
import re

import numpy as np
import pytest

from open_bugs.expecting import expect, expect_soon, open_bug
from support.whole_steps import Simulation
from support.dashboard import await_text, running_browser, running_dashboard, text_of
from writer.ranks import run


@pytest.fixture
def simulation(make_pool, tmp_path):
    """It is alone in its pool, so the page chooses it."""
    return Simulation(make_pool(), tmp_path)


@contextlib.contextmanager
def page_of(pool):
    with running_dashboard(pool.file, "--interval", 0.2) as dashboard, running_browser() as browser:
        browser.get(dashboard.url)
        yield browser


def panel_of(simulation, fill):
    simulation.write([0], fill)
    with page_of(simulation.pool) as page:
        await_text(page, "#step-name", "Step 0")
        return text_of(page, "#step")


@open_bug("the page gives level 0's statistics as the field's")
def test_the_page_does_not_pass_off_level_0_as_a_refined_field(simulation):
    def fill(step):
        step.put("u", np.ones((4, 4)))
        step.put("u", np.full((2, 2), 503.25), (2, 2), (8, 8), level=1)

    panel = panel_of(simulation, fill)
    expect("503.2" in panel or "level" in panel.lower(), panel)


@open_bug("the page gives statistics of a text's bytes")
def test_the_page_gives_no_mean_of_a_text(simulation):
    panel = panel_of(simulation, lambda step: step.put("status", "converged"))
    expect("Mean" not in panel, panel)


@open_bug("the page shows a scalar as rounded statistics")
def test_the_page_shows_every_digit_of_an_integer_scalar(simulation):
    panel = panel_of(simulation, lambda step: step.put("particles", 123456789012))
    expect("123456789012" in panel.replace(",", ""), panel)


@open_bug("the page counts deleted steps")
def test_the_page_counts_only_the_steps_that_are_kept(simulation):
    results = simulation.write(range(3), lambda step: step.put("u", np.ones(4)))
    with page_of(simulation.pool) as page:
        await_text(page, "#step-name", "Step 2")
        simulation.pool.run("rm", simulation.name, "--before", 2)
        assert results.steps() == [2]
        expect_soon(lambda: text_of(page, "#runs td.number").startswith("1"), 6, "a count of one step")


@open_bug('one missing writer is shown as "writers 4", which reads as a count')
def test_the_page_names_one_missing_writer_in_the_singular(make_pool):
    pool = make_pool()
    assert run(pool, "jet", """
connection = tidepool.connect(sys.argv[1])
for writer in range(4):
    step = connection.open("jet", "r", writer=writer, writers=5).step(0)
    while not step.end():
        pass
os._exit(0)""").returncode == 0
    with page_of(pool) as page:
        await_text(page, "#open-steps", "Missing")
        shown = text_of(page, "#open-steps")
    expect(re.search(r"writer 4\b", shown), shown)
