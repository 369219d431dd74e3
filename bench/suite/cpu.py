"""What a raw GB costs real ranks, their uplink and the helpers in CPU-seconds."""

from harness.service import children_cpu_s

from suite.pool import fresh_pool
from suite.senders import REAL_RANKS, reports_of, start_bursts, start_sender
from suite.setting import SERVICE_CORES, Figures, Setting


def for_a_raw_gb(setting: Setting) -> Figures:
    """Bursts of the generator's turbulence in the `fast` coding, from Python's `send`."""
    with fresh_pool(setting, least=SERVICE_CORES) as pool:  # Fewer helpers would have no full stripes.
        service = children_cpu_s().keys()
        ranks = start_sender(setting, REAL_RANKS, pool, machine=0, machines=1, ranks=32, steps=24, period=0.2,
                             encode="rank")
        start_bursts([ranks])
        before = children_cpu_s()  # This process has adopted the uplink too.
        (report,) = reports_of([ranks])
        spent = {pid: seconds - before.get(pid, 0) for pid, seconds in children_cpu_s().items()}
    raw_gb = report["raw_bytes"] / 1e9
    return {"rank": report["ranks_cpu_s"] / raw_gb,
            "uplink": sum(spent[pid] for pid in spent.keys() - service) / raw_gb,
            "helpers": sum(spent[pid] for pid in service) / raw_gb,
            "ratio": report["raw_bytes"] / report["compressed_bytes"]}
