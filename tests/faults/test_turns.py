"""Ranks take turns when aligned runs need the links of a few machines for over a second."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.processes import wait_until

RANKS = 2700  # One such run is too small for turns on three machines, and two are not.
TURNS = "ranks take turns to call in a large burst"
SHRUNK = "the pool has lost many machines"


def generate(site, steps, *options):
    """Gives each attempt's simulation, step, block and reason, once the results are verified."""
    record = site.dir / "record.tsv"
    load = f"--simulations 2 --ranks {RANKS} --block 4x4x4 --period 5 --steps {steps}"
    site.run("generate", "--record", record, *load.split(), *options)
    site.run("verify", "--record", record)
    rows = (line.split("\t") for line in record.read_text().splitlines() if line.startswith("attempt"))
    return [(row[1], int(row[2]), row[3], row[11]) for row in rows]


@pytest.mark.alone
def test_a_run_learns_that_a_later_one_is_aligned_with_it(make_drill):
    attempts = generate(make_drill(3).site, 5, "--stagger", 5)
    first = min(simulation for simulation, *_ in attempts)

    def put_off(step):
        return {block for *key, block, reason in attempts if key == [first, step] and reason == TURNS}
    assert not put_off(0)
    assert len(put_off(4)) > 0.9 * RANKS


@pytest.mark.alone
def test_turns_are_drawn_anew_when_most_machines_leave(make_drill):
    site = make_drill(6).site
    with ThreadPoolExecutor() as threads:
        load = threads.submit(generate, site, 5)
        wait_until(lambda: sum(run["published"] >= 2 for run in site.status()["simulations"]) == 2, 120)
        site.drain(site.running()[3:])
        assert any(reason.endswith(SHRUNK) for *_, reason in load.result())
