"""What a reader of the store sees of one run."""

import threading
import time
import zlib

import tidepool
from faults.history.record import Listing, Result

LOOK_EVERY_S = 0.02


def read_result(run, load, step):
    """A Result, or why there is none."""
    try:
        published = run[load.number(step)]
        values, analysis = load.read(step, published)
        return Result(values, analysis, (published.published, zlib.crc32(values)))
    except (tidepool.Error, KeyError) as error:
        return f"{type(error).__name__}: {error}"


class Watcher:
    """Notes each change in the list of steps, and reads each step as soon as it is listed."""

    def __init__(self, store, load):
        self.load = load
        self.run = tidepool.results(str(store)).run(load.name, load.run)
        self.listings = [Listing(time.monotonic(), ())]
        self.first_fingerprints = {}
        self._stopping = threading.Event()
        self._thread = threading.Thread(target=self._watch, daemon=True)
        self._thread.start()

    def steps(self):
        return self.listings[-1].steps

    def stop(self):
        self._stopping.set()
        self._thread.join()

    def look(self):
        steps = tuple(map(self.load.step_of, self.run.steps()))
        at = time.monotonic()
        for step in set(steps) - self.first_fingerprints.keys():
            result = read_result(self.run, self.load, step)
            self.first_fingerprints[step] = getattr(result, "fingerprint", result)
        if steps != self.steps():
            self.listings.append(Listing(at, steps))

    def _watch(self):
        while not self._stopping.wait(LOOK_EVERY_S):
            self.look()
