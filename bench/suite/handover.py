"""The longest wait of a send while a member of a ledger with many unpublished blocks drains."""

import os
import signal
import subprocess
import sys
import time

from harness.service import RunFailed, running_service

from suite.setting import Figures, Setting, pinned

# Step 0 never gets its last block. Once the backlog is in, it sends a block every 5 ms, and answers each line
# of its input with the longest wait since the last.
RANK = """
import os, select, sys, time, numpy, tidepool
one = numpy.ones(1, "float32")
field = tidepool.Field((520_000,), "float32", 520_000, lossless=True)
sim = tidepool.connect(sys.argv[1], uplink="private").open("jet", run="r", fields={"u": field})
for block in range(int(sys.argv[2])):
    sim.put(0, "u", block, (block,), one)
sim.flush(timeout=900)
longest = 0
while True:
    if select.select([sys.stdin], [], [], 0.005)[0]:
        if not sys.stdin.readline():
            os._exit(0)
        print(longest, flush=True)
        longest = 0
    block, began = block + 1, time.monotonic()
    while not sim.send(0, "u", block, (block,), one):
        pass
    longest = max(longest, time.monotonic() - began)
"""
HELPERS = 5
WATCH_S = 2
LONGEST_HANDOVER_S = 60


def stall(setting: Setting, votes: int) -> Figures:
    """The rank uses the Python package of the build that is timed."""
    variables = os.environ | {"PYTHONPATH": str(setting.tidepool.parents[1] / "python")}
    with (setting.folder() as folder,
          running_service(setting.tidepool, folder / "pool", HELPERS, pinned(setting.service_cores)) as pool,
          subprocess.Popen([*pinned(setting.rank_cores), sys.executable, "-c", RANK, pool.folder, str(votes)],
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0, env=variables) as rank):
        def longest_wait_s() -> float:
            assert rank.stdin and rank.stdout
            rank.stdin.write(b"\n")
            if not (line := rank.stdout.readline()):
                raise RunFailed("the rank has ended")
            return float(line)

        longest_wait_s()
        status = pool.status()
        member = status["simulations"][0]["ledger"][0]
        longest_wait_s()
        time.sleep(WATCH_S)
        usual = longest_wait_s()
        began = time.monotonic()
        drainer = next(helper["pid"] for helper in status["helpers"] if helper["id"] == member)
        os.kill(drainer, signal.SIGTERM)
        while not os.waitid(os.P_PID, drainer, os.WEXITED | os.WNOHANG | os.WNOWAIT):
            if time.monotonic() - began > LONGEST_HANDOVER_S:
                raise RunFailed("the member did not drain")
            time.sleep(0.02)
        drain_s = time.monotonic() - began
        time.sleep(WATCH_S)
        return {"stall_s": longest_wait_s(), "usual_s": usual, "drain_s": drain_s}
