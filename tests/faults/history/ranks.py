"""A process of ranks, each a thread with its own connection. simulation.py starts it.

It says "ready" once the run is open. Its input is then the time of the first burst, and the last step.
"""

import json
import math
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, replace

import tidepool
from faults.history.record import BUSY, IN_DOUBT, SAVED, Attempt
from faults.history.workload import BOUND, FIELD, Load

RETRY_PAUSE_S = 0.02
RESEND_EVERY = 5


class Rank:
    def __init__(self, pool_file, load, block, record):
        self.load, self.block, self.record = load, block, record
        self.pool = tidepool.connect(pool_file, **load.way(block))
        self.run = self.open()
        self.saved = {}  # The variant of each step.

    def open(self):
        load = self.load
        declared = tidepool.Field(shape=load.shape, dtype="float32", blocks=load.ranks, abs_error=BOUND)
        return self.pool.open(load.name, load.run, load.first_step, fields={FIELD: declared})

    def prepare(self, step, variant, due):
        """Returns the call that is to be timed, once it is due."""
        values = self.load.values(step, self.block, variant)
        start = (self.load.planes(self.block).start, 0, 0)
        time.sleep(max(0, due - time.monotonic()))
        return lambda: self.run.send(step, FIELD, self.block, start, values)

    def attempt(self, step, variant, due=0):
        send = self.prepare(step, variant, due)
        attempt = Attempt(step, self.block, variant, time.monotonic())
        self.note(attempt)
        try:
            answer = {"outcome": send().name}
        except tidepool.Error as error:
            answer = {"outcome": type(error).__name__, "message": str(error)}
        self.note(replace(attempt, ended=time.monotonic(), **answer))
        return answer["outcome"]

    def note(self, attempt):
        self.record.write(json.dumps(asdict(attempt)).encode() + b"\n")

    def save(self, step, due):
        """Every other refused block is retried with other bytes."""
        variant = 0
        while (outcome := self.attempt(step, variant, due)) in (BUSY, IN_DOUBT):
            variant += outcome == BUSY and (step + self.block) % 2 == 0
            time.sleep(RETRY_PAUSE_S)
        if outcome == SAVED:
            self.saved[step] = variant

    def resend(self, step):
        """In turn the latest block and an old one, each with the saved bytes and with others."""
        turn = (step + self.block) // RESEND_EVERY
        earlier = step if turn % 2 else (self.load.first_step + step) // 2
        if earlier in self.saved:
            self.attempt(earlier, self.saved[earlier] + turn // 2 % 2)

    def send_steps(self, start, wanted):
        step = self.load.first_step
        while wanted(step):
            self.save(step, start + (step - self.load.first_step) * self.load.period_s)
            if (step + self.block) % RESEND_EVERY == 0:
                self.resend(step)
            step += 1


def main(rank_type, load_type, pool_file, load, blocks, record_file, last_step=math.inf):
    load = load_type(**load)
    os.environ.pop("LD_PRELOAD", None)  # A shim is for these ranks, and not for an uplink that they start.
    with open(record_file, "ab", buffering=0) as record, ThreadPoolExecutor(len(blocks)) as threads:
        ranks = list(threads.map(lambda block: rank_type(pool_file, load, block, record), blocks))
        print("ready", flush=True)
        start = float(input())

        def await_last_step():
            nonlocal last_step
            last_step = min(last_step, int(input()))

        threading.Thread(target=await_last_step).start()
        list(threads.map(lambda rank: rank.send_steps(start, lambda step: step <= last_step), ranks))


if __name__ == "__main__":
    main(Rank, Load, **json.loads(sys.argv[1]))
