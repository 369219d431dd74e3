"""Resizes a pool and strikes its helpers at set steps of a running generator."""

import math
import os
import signal
import sys
import time
from dataclasses import dataclass

from harness.load import Generator, Report
from harness.service import Service


@dataclass
class Fault:
    name: str
    began: float
    ended: float

    def overlaps(self, step: Report) -> bool:
        return step["due"] <= self.ended and step["last_answer"] >= self.began


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


class Script:
    """Does things to the pool at set steps of a running generator."""

    def __init__(self, service: Service, generator: Generator, period: float, victims: int = 1) -> None:
        self.victims = victims  # Of each fault.
        self.service = service
        self.generator = generator
        self.period = period
        self.start = generator.start_time()
        self.burst_s: float | None = None

    def due(self, step: float) -> float:
        return self.start + step * self.period

    def say(self, text: str) -> None:
        print(f"{time.time() - self.start:6.1f} s: ** {text}", file=sys.stderr, flush=True)

    def resize(self, step: float, helpers: int) -> float:
        sleep_until(self.due(step))
        self.say(f"resizing the pool to {helpers} helpers")
        seconds = self.service.scale(helpers)
        self.say(f"the pool has {helpers} helpers")
        return seconds

    def time_burst(self, step: int) -> float:
        """The shortest burst before this step."""
        return min(self.generator.stall_so_far(earlier) or math.inf for earlier in range(step))

    def aim_by_first_burst(self) -> None:
        """For many ranks, whose record soon takes so long to read that a strike would miss its step."""
        sleep_until(self.due(0.75))
        self.burst_s = self.time_burst(1)

    def strike(self, step: int, simulation: str, fault: signal.Signals) -> list[int]:
        """Signals ledger members of the simulation a third of the way into a burst. Returns their pids."""
        sleep_until(self.due(step) - self.period / 2)
        status = self.service.status()
        ledger = next(run["ledger"] for run in status["simulations"] if run["name"] == simulation)
        members = [h for h in status["helpers"] if h["id"] in ledger and h["state"] == "active"]
        victims = members[:self.victims]
        burst_s = self.burst_s or self.time_burst(step)
        sleep_until(self.due(step) + min(burst_s, self.period) / 3)
        for victim in victims:
            os.kill(victim["pid"], fault)
            self.say(f"{fault.name} to helper {victim['id']}, which is in the ledger of {simulation}")
        return [victim["pid"] for victim in victims]

    def kill(self, step: int) -> Fault:
        self.strike(step, "sim-0", signal.SIGKILL)
        return Fault("kill", time.time(), self.due(step + 1.5))

    def pause(self, step: int, seconds: float) -> Fault:
        pids = self.strike(step, "sim-1", signal.SIGSTOP)
        began = time.time()
        time.sleep(seconds)
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
            self.say("the paused helper runs again")
        return Fault("pause", began, time.time())
