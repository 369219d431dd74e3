"""As ranks.py, for a load of whole steps."""

import json
import sys
import time

import tidepool
from faults.history import whole_loads
from faults.history.ranks import RETRY_PAUSE_S, Rank, main
from faults.history.record import BUSY, IN_DOUBT

ABANDON_EVERY = 3


class Writer(Rank):
    in_hand = None  # The step and variant of an attempt that has no final answer yet, and that attempt.

    def open(self):
        return self.pool.open(self.load.name, self.load.run, writer=self.block, writers=self.load.ranks)

    def prepare(self, step, variant, due):
        time.sleep(max(0, due - time.monotonic()))
        if self.in_hand is None or self.in_hand[:2] != (step, variant):
            if (step + self.block) % ABANDON_EVERY == 0:
                self.run.step(self.load.number(step)).put("abandoned", 1)
            self.in_hand = step, variant, self.run.step(self.load.number(step))
            self.load.put(self.in_hand[2], step, self.block, variant)
        return self.end

    def end(self):
        in_hand, self.in_hand = self.in_hand, None
        if (outcome := in_hand[2].end()) is not tidepool.Outcome.SAVED:
            self.in_hand = in_hand
        return outcome

    def attempt(self, step, variant, due=0):
        """An empty step has only one variant."""
        return super().attempt(step, variant if self.load.places(step, self.block) else 0, due)

    def resend(self, step):
        """A writer has one step in hand at a time, so it sees this one through."""
        super().resend(step)
        while self.in_hand and self.attempt(*self.in_hand[:2]) in (BUSY, IN_DOUBT):
            time.sleep(RETRY_PAUSE_S)


if __name__ == "__main__":
    main(Writer, getattr(whole_loads, sys.argv[2]), **json.loads(sys.argv[1]))
