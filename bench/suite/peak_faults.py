"""What the loss of a machine adds to a burst that the helpers' links limit."""

import dataclasses
import json
import re
import signal
import sys
import time
from collections.abc import Callable, Sequence
from functools import partial

from suite.machines import Cluster, capped_cluster
from suite.senders import reports_of, start_sender
from suite.setting import Figures, Setting

SENDERS = 12
RANKS_OF_A_SENDER = 128
BLOCK = "32x64x64"  # Of noise, which is sent as it is.
BURST_MBIT = SENDERS * RANKS_OF_A_SENDER * 32 * 64 * 64 * 32 / 1e6
WITH_PARITY = 1.2
BURST_S = 9
SENDER_SPEED = 10  # Times that of a helper's link.
PREPARING_S = 10

# Each strikes the first helper, which has a machine and a failure domain to itself.
BLOWS: dict[str, Callable[[Cluster], None]] = {
    "killed": lambda cluster: cluster.helpers[0].kill(),
    "paused": lambda cluster: cluster.helpers[0].send_signal(signal.SIGSTOP),
    "cut": lambda cluster: cluster.cut_off(cluster.machines[1]),
}


@dataclasses.dataclass(frozen=True)
class Burst:
    stall_s: float
    visible_s: float  # From when it was due.
    exposed_s: float  # The longest that a helper has logged. Under a second counts as 0.
    in_doubt: int
    answer_max_s: float


def time_burst(setting: Setting, helpers: int, mbit_s: float, blow: str = "", after_s: float = 0) -> Burst:
    """On a fresh pool. Every cell is verified."""
    with capped_cluster(setting, helpers, mbit_s, has_bucket=True) as cluster:
        machines = [cluster.add_machine(SENDER_SPEED) for _ in range(SENDERS)]
        records = [cluster.path(f"record-{part}.tsv") for part in range(SENDERS)]
        start = round(time.time() + PREPARING_S)
        senders = [
            start_sender(setting, [*machine.prefix, *cluster.environment, setting.tidepool, "generate"],
                         cluster.pool, simulations=1, ranks=SENDERS * RANKS_OF_A_SENDER, steps=1, block=BLOCK,
                         kind="noise", bound="lossless", encode="rank", processes=1, start_at=start,
                         part=f"{part}/{SENDERS}", record=records[part], json=True)
            for part, machine in enumerate(machines)]
        if blow:
            time.sleep(max(0, start + after_s - time.time()))
            BLOWS[blow](cluster)
        reports_of(senders)
        whole = json.loads(cluster.pool.run("verify", "--record", *records, "--json", "--allow-in-doubt"))
        logs = "".join(cluster.path(f"{machine.address}.log").read_text()
                       for machine in cluster.machines[1:helpers + 1])
    step, = whole["steps"]
    exposures = re.findall(r"protected again, after ([\d.]+) s", logs)
    return Burst(step["stall_s"], step["stall_s"] + step["lag_s"], max(map(float, exposures), default=0),
                 whole["outcomes"].get("in_doubt", 0), whole["slowest_answer_s"])


def worst_of(setting: Setting, domains: int, blows: Sequence[str] = tuple(BLOWS),
             moments: Sequence[float] = (0.1, 0.3, 0.5, 0.7, 0.9)) -> Figures:
    """Against a pool that lacks the victim from the start. The moments are shares of the burst."""
    mbit_s = BURST_MBIT * WITH_PARITY / (domains - 1) / BURST_S
    usual = time_burst(setting, domains - 1, mbit_s)
    struck = []
    for blow in blows:
        for moment in moments:
            after_s = moment * usual.stall_s * (1 - 1 / domains)  # The whole pool is quicker.
            struck.append(time_burst(setting, domains, mbit_s, blow, after_s))
            print(f"  {blow} at {moment:.0%}: {struck[-1]}", file=sys.stderr)
    return {"stall_s": usual.stall_s,
            "added_stall_max_s": max(burst.stall_s for burst in struck) - usual.stall_s,
            "visible_s": usual.visible_s,
            "added_visible_max_s": max(burst.visible_s for burst in struck) - usual.visible_s,
            "exposed_max_s": max(burst.exposed_s for burst in struck),
            "in_doubt": sum(burst.in_doubt for burst in struck),
            "answer_max_s": max(burst.answer_max_s for burst in struck)}


SCENARIOS: dict[str, Callable[[Setting], Figures]] = {
    "peak-faults-8": partial(worst_of, domains=8),
    "peak-faults-19": partial(worst_of, domains=19),
}
SMALL = partial(worst_of, domains=8, blows=["killed"], moments=[0.5])
