"""Evidence on whether a late answer was the machine's doing. It excuses no breach."""

import os
import threading
import time

PERIOD_S = 0.05
NOTABLE_S = 0.3


class MachineWatch:
    """Sleeps and syncs a byte, over and over, on the disk that all the helpers share."""

    def __init__(self, folder):
        self._probes = []  # When each was due, and how much later it ended.
        self._stopping = threading.Event()
        self._thread = threading.Thread(target=self._watch, args=[folder / "probe"], daemon=True)
        self._thread.start()

    def __str__(self):
        stalls = ", ".join(f"{late:.2f} s at {due:.2f}" for due, late in self._probes if late > NOTABLE_S)
        slow = sum(late for _, late in self._probes if late > PERIOD_S)
        return (f"load average {os.getloadavg()[0]:.0f} on {len(os.sched_getaffinity(0))} cores; "
                f"syncs of over {PERIOD_S} s took {slow:.1f} s in all; "
                f"stalls of the machine or its disk: {stalls or 'none'}")

    def close(self):
        self._stopping.set()
        self._thread.join()

    def _watch(self, path):
        with open(path, "wb", buffering=0) as file:
            due = time.monotonic() + PERIOD_S
            while not self._stopping.wait(PERIOD_S):
                file.write(b"x")
                os.fdatasync(file)
                self._probes.append((due, time.monotonic() - due))
                due = time.monotonic() + PERIOD_S
