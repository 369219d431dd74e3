"""Faults in random order, as many at a time as the pool bears, and always while it is resized."""

import contextlib
import errno
import random
import signal
import time

import pytest

from faults.rig.shim import Call

ROUNDS = 14


@contextlib.contextmanager
def paused(site, victim, choices):
    with victim.paused():
        yield


@contextlib.contextmanager
def killed(site, victim, choices):
    choices.choice([victim.kill, victim.destroy])()
    yield
    victim.restart()


@contextlib.contextmanager
def cut(site, victim, choices):
    directions = choices.choice([["input"], ["output"], ["input", "output"]])
    hosts = [0, *(helper.host for helper in site.running())]
    site.network.cut(victim.host, directions, choices.choice([None, choices.sample(hosts, 2)]))
    yield
    site.network.mend(victim.host)


@contextlib.contextmanager
def bad_files(site, victim, choices):
    calls = choices.choice([Call.WRITE, Call.SYNC, Call.ANY_FILE])
    effect = choices.choice([{"error": errno.EIO}, {"delay_s": 0.2}, {"delay_s": 600}])
    victim.shim.set(calls, choices.choice([f"{victim.dir}/", site.store]), **effect)
    yield
    victim.shim.clear()


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("failures", [1, 2])
def test_soak(make_drill, failures, seed):
    drill = make_drill(3 + 2 * failures, namespaces=True)
    site = drill.site
    site.run("failures", failures)
    drill.start_usual_load()
    choices = random.Random(seed)
    for _ in range(ROUNDS):
        # The first helper stays, as a seed must.
        leaver = choices.choice(site.running()[1:])
        faults = {}
        for _ in range(failures):
            victim = choices.choice([helper for helper in site.running() if helper not in (leaver, *faults)])
            faults[victim] = choices.choice([paused, killed, cut, bad_files])
            print(f"{time.monotonic():.3f}: {victim.id} {faults[victim].__name__}, {leaver.id} leaves")
        drill.await_burst()
        with contextlib.ExitStack() as stack:
            for victim, fault in faults.items():
                stack.enter_context(fault(site, victim, choices))
            site.grow(1)
            drill.await_burst()
            leaver.signal(signal.SIGTERM)
            time.sleep(choices.choice([0.3, 1, 3, 6]))
        leaver.await_drained()
        for victim in faults:
            site.await_state(victim, "active")
        drill.await_progress()
    drill.finish()
