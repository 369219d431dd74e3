"""Commits that wait for the retry: of a block that was staged too late, or is in doubt."""

import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import tidepool
from faults.history.ranks import Rank
from faults.history.reader import Watcher
from faults.history.record import BUSY, IN_DOUBT
from faults.history.workload import Load
from faults.rig.drill import assert_kept
from faults.rig.shim import Call

SMALL = Load("small", ranks=20, block_shape=(2, 16, 16), period_s=1)  # Its values ride with the offer.
SLOW_SYNC_S = 1.1  # Just beyond a rank's cut-off for commits.


def together(function, *columns):
    with ThreadPoolExecutor(len(columns[0])) as threads:
        return list(threads.map(function, *columns))


@contextlib.contextmanager
def ranks_in_this_process(site, simulation):
    """They hang up at the end, or they would wait at exit for a pool that has gone."""
    with open(simulation.record, "ab", buffering=0) as record:
        ranks = together(lambda block: Rank(site.file, SMALL, block, record), range(SMALL.ranks))
        simulation.watcher = Watcher(site.store, SMALL)
        try:
            yield ranks
        finally:
            for rank in ranks:
                with contextlib.suppress(tidepool.Error):
                    rank.pool.close(timeout=0)


def insist(rank, step, variant):
    deadline = time.monotonic() + 20
    while rank.attempt(step, variant) in (BUSY, IN_DOUBT):
        assert time.monotonic() < deadline, "the block is never saved"
        time.sleep(0.02)


@pytest.fixture
def refused(make_drill):
    """A drill, a simulation, and its ranks, whose blocks of step 0 were refused while syncs were slow."""
    drill = make_drill(12)
    site = drill.site
    simulation = drill.simulation(SMALL)
    with ranks_in_this_process(site, simulation) as ranks:
        for helper in site.running():
            helper.shim.set(Call.SYNC, f"{helper.dir}/", delay_s=SLOW_SYNC_S)
        assert set(together(lambda rank: rank.attempt(0, 0), ranks)) == {BUSY}
        site.mend_files()
        time.sleep(0.2)  # For STAGED to reach the ranks.
        yield drill, simulation, ranks


def test_the_retry_has_the_same_values_or_others_or_two_threads_or_never_comes(refused):
    drill, simulation, ranks = refused
    variants = [[0], [1], [0, 1], [0, 0], []]
    retries = [(rank, 0, variant) for rank in ranks for variant in variants[rank.block % len(variants)]]
    together(insist, *zip(*retries))
    history, _ = drill.close_and_salvage(simulation)
    assert_kept(history, one_fault=False)
    assert len(history.salvaged) == SMALL.ranks * 4 // 5


def test_a_rank_whose_values_keep_changing_gets_past_a_slow_ledger(make_drill):
    drill = make_drill(6)
    site = drill.site
    simulation = drill.simulation(SMALL)
    with ranks_in_this_process(site, simulation) as ranks:
        for helper in site.running():
            helper.shim.set(Call.SYNC, f"{helper.dir}/", delay_s=0.33)  # For the copy, and for the prepare.
        assert any(ranks[0].attempt(0, variant) != BUSY for variant in range(8))
        site.mend_files()


def destroy_all_but(site, members):
    doomed = [helper for helper in site.running() if helper not in members]
    for helper in doomed:
        helper.signal(signal.SIGSTOP)
    for helper in doomed:
        helper.destroy()


def test_both_holders_are_lost_before_the_retry(refused):
    drill, simulation, ranks = refused
    site = drill.site
    destroy_all_but(site, site.ledger_members(SMALL.name))
    site.grow(3)
    time.sleep(3)
    together(lambda rank: insist(rank, 0, 0), ranks)
    drill.await_published(simulation, 0)
    assert_kept(simulation.history(), one_fault=False)


def test_both_holders_are_lost_after_a_commit_that_had_no_answer(make_drill):
    drill = make_drill(10)
    site = drill.site
    simulation = drill.simulation(SMALL)
    with ranks_in_this_process(site, simulation) as ranks:
        members = site.ledger_members(SMALL.name)
        for helper in members:
            helper.shim.set(Call.SYNC, f"{helper.dir}/", delay_s=600)
        assert IN_DOUBT in together(lambda rank: rank.attempt(0, 0), ranks)
        destroy_all_but(site, members)
        site.mend_files()
        together(lambda rank: insist(rank, 0, 0), ranks)
        drill.await_published(simulation, 0)
    assert_kept(simulation.history(), one_fault=False)
