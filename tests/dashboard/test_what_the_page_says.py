"""The page says of steps, runs and users what `show`, `ls` and `status` do."""

import contextlib
import os
import re
import signal

import numpy as np
import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

import tidepool
from support.dashboard import await_text, running_browser, running_dashboard, text_of
from support.processes import wait_until
from support.whole_steps import Simulation
from support.writing import published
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


@pytest.mark.parametrize("options", [{}, {"pictures": True}], ids=["plain", "pictures"])
def test_the_page_does_not_pass_off_level_0_as_a_refined_field(simulation, options):
    def fill(step):
        step.put("u", np.ones((4, 4)), **options)
        step.put("u", np.full((2, 2), 503.25), (2, 2), (8, 8), level=1, **options)

    panel = panel_of(simulation, fill)
    assert re.findall(r"Level (\d).*?Maximum\s+(\S+)", panel, re.S) == [("0", "1"), ("1", "503.25")]


def test_the_page_gives_no_mean_of_a_text(simulation):
    panel = panel_of(simulation, lambda step: step.put("status", "converged"))
    assert panel == '"converged"'


@pytest.mark.parametrize("value, text", [(2**60 + 1, "1152921504606846977 (int64)"),
                                         (-np.inf, "-inf (float64)"), (1 + 2j, "1, 2 (complex128)")])
def test_the_page_shows_a_scalar_as_it_is(simulation, value, text):
    assert panel_of(simulation, lambda step: step.put("n", value, units="m")) == f"{text}, in m"
    assert f"n: {text}, in m" in simulation.pool.run("show", simulation.name).stdout


@pytest.mark.parametrize("values, options, names", [
    ([3 + 4j], {}, ["Real part", "Imaginary part"]),
    ([[3.0, 4.0]], {"components": 2}, ["Component 0", "Component 1"])])
def test_the_page_keeps_components_apart(simulation, values, options, names):
    panel = panel_of(simulation, lambda step: step.put("u", np.array(values), **options))
    means = re.findall(r"(.+)\s+Minimum(?s:.*?)Mean\s+(\S+)", panel)
    assert means == list(zip(["Magnitude", *names], "534"))


def test_the_page_counts_only_the_steps_that_are_kept(simulation):
    results = simulation.write(range(3), lambda step: step.put("u", np.ones(4)))
    with page_of(simulation.pool) as page:
        await_text(page, "#step-name", "Step 2")
        simulation.pool.run("rm", simulation.name, "--before", 2)
        assert results.steps() == [2]
        wait_until(lambda: text_of(page, "#runs td.number").strip() == "1", what="a count of one step")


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
    assert "Missing: writer 4" in shown


def test_the_page_counts_the_steps_of_a_run_whose_ledger_does_not_answer(make_pool, connect):
    pool = make_pool()
    sim = connect(pool.file).open("jet", writer=0, writers=1)
    for number in range(3):
        with sim.step(number) as step:
            step.put("u", np.ones(4))
    published(pool, "jet", 2)
    with contextlib.ExitStack() as resuming:
        for helper in pool.status()["helpers"][:2]:
            os.kill(helper["pid"], signal.SIGSTOP)
            resuming.callback(os.kill, helper["pid"], signal.SIGCONT)
        with page_of(pool) as page:
            await_text(page, "#runs", "unknown\t3\t")
            wait_until(lambda: text_of(page, "#alert-count")
                       == f"{len(text_of(page, '#notice').splitlines())} alerts")


def test_a_step_that_no_writer_has_ended_is_shown(make_pool, connect):
    pool = make_pool()
    step = connect(pool.file).open("jet", writer=0, writers=1).step(0)
    step.put("u", np.ones(3_000_000))
    wait_until(lambda: "step 0: 0 of 1 writers have ended it" in pool.run("status").stdout)
    assert pool.status()["healthy"]
    with page_of(pool) as page:
        await_text(page, "#open-steps", "0 of 1 writers have ended it")
        step.submit()
        wait_until(lambda: not text_of(page, "#open-steps"))


def test_a_user_at_the_quota_needs_attention(make_pool):
    pool = make_pool()
    token = pool.token("ann")
    with tidepool.connect(token) as connection, connection.open("jet", writer=0, writers=1).step(0) as step:
        step.put("u", np.ones(4))
    pool.run("quota", "ann", "--store", "1")
    with page_of(pool) as page:
        await_text(page, "#alerts", "User ann has reached the quota of 1 B")


def test_the_page_shows_the_windows_of_a_run_whose_steps_are_gone(simulation):
    with tidepool.connect(simulation.pool.file) as connection:  # No wait for a step: the pool drops them.
        sim = connection.open(simulation.name, "r", writer=0, writers=1)
        for number in range(2):
            with sim.step(number) as step:
                step.put("u", np.full(4, 10.0 + number), mean_over=2, drop_snapshots=True)
        sim.finish(1)
    with page_of(simulation.pool) as page:
        await_text(page, "#step", f"windows are in {simulation.name}.over2")
        Select(page.find_element(By.ID, "series")).select_by_visible_text(f"{simulation.name}.over2")
        await_text(page, "#field", "u_mean")
        Select(page.find_element(By.ID, "field")).select_by_visible_text("u_mean")
        wait_until(lambda: re.search(r"Mean\s+10.5\b", text_of(page, "#step")), what="the window's mean")


def test_the_page_gives_the_extremes_of_integers_exactly(simulation):
    panel = panel_of(simulation, lambda step: step.put("n", np.array([-7654321, 12346], dtype="int32")))
    assert re.findall(r"(?:Minimum|Maximum)\s+(\S+)", panel) == ["-7654321", "12346"]


@pytest.mark.parametrize("values, can", [(np.ones(4), True), (np.ones((2, 2, 2, 2)), False)], ids=["1", "4"])
def test_the_page_suggests_pictures_only_for_fields_that_can_have_them(simulation, values, can):
    assert ("pictures=True" in panel_of(simulation, lambda step: step.put("u", values))) == can


def test_a_field_named_like_a_method_of_javascript_may_be_absent(simulation):
    names = iter(["u", "constructor"])
    simulation.write(range(2), lambda step: step.put(next(names), np.ones(4)))
    with page_of(simulation.pool) as page:
        await_text(page, "#step-name", "Step 1")
        page.find_element(By.ID, "previous").click()
        await_text(page, "#step", "This field is not in this step.")
