"""Evidence on whether a late answer was the machine's doing. It excuses no breach."""

import os
import threading
import time

PERIOD_S = 0.05
NOTABLE_S = 0.3


class MachineWatch:
    """Sleeps and syncs a byte, over and over, on the disk that all the helpers share."""

    def __init__(self, folder):
        self._stalls = []
        self._stopping = threading.Event()
        self._thread = threading.Thread(target=self._watch, args=[folder / "probe"], daemon=True)
        self._thread.start()

    def __str__(self):
        stalls = ", ".join(f"{took:.2f} s at {began:.2f}" for began, took in self._stalls) or "none"
        return (f"load average {os.getloadavg()[0]:.0f} on {len(os.sched_getaffinity(0))} cores; "
                f"stalls of the machine or its disk: {stalls}")

    def close(self):
        self._stopping.set()
        self._thread.join()

    def _watch(self, path):
        with open(path, "wb", buffering=0) as file:
            due = time.monotonic() + PERIOD_S
            while not self._stopping.wait(PERIOD_S):
                file.write(b"x")
                os.fdatasync(file)
                if (late := time.monotonic() - due) > NOTABLE_S:
                    self._stalls.append((due, late))
                due = time.monotonic() + PERIOD_S
