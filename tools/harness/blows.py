"""Kills or pauses a helper in the middle of one of the generator's bursts."""

import os
import signal
import time
from collections.abc import Callable
from typing import Any

from harness.load import Generator
from harness.service import Service

STRUCK_STEP = 2  # Those before it warm the pool up, and show how long a burst takes.
STEPS = 4  # One more follows, which meets a paused helper that is still in the view.
BLOWS = {"killed": signal.SIGKILL, "paused": signal.SIGSTOP}


def choose_victim(status: dict[str, Any], role: str) -> int:
    """The pid of a run's assembler, or of a helper that has no ledger."""
    ledgers = [run["ledger"] for run in status["simulations"]]
    pids = {helper["id"]: helper["pid"] for helper in status["helpers"]}
    return pids[ledgers[0][0] if role == "member" else min(pids.keys() - set().union(*ledgers))]


def strike(service: Service, generator: Generator, period: float, role: str, blow: str,
           when_due: Callable[[int], object] = lambda victim: None) -> float:
    """A third of the way into the burst. Returns the time. `when_due` gets the pid as the burst begins."""
    due = generator.start_time() + STRUCK_STEP * period
    time.sleep(max(0, due - period / 3 - time.time()))
    victim = choose_victim(service.status(), role)
    peak = due + generator.stall_so_far(STRUCK_STEP - 1) / 3
    time.sleep(max(0, due - time.time()))
    when_due(victim)
    time.sleep(max(0, peak - time.time()))
    os.kill(victim, BLOWS[blow])
    return time.time()
