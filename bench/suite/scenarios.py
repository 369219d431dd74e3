"""Every scenario by name. docs/performance.md says what each is for."""

import signal
import statistics
import time
from collections.abc import Callable, Mapping
from functools import partial
from typing import Any

from suite import (all_day, costs, cpu, failures, handover, ill_store, limits, links, many_fields, open_steps,
                   parts, peak_faults, plugins, publishing, reads, step_limits, steps, steps_faults,
                   upgrading, users, visible)
from suite.capped import capped_loopback
from suite.consumers import due_to_read
from suite.derived import beside_a_burst, q_criterion
from suite.peer import run_adios2
from suite.pool import LEAST_HELPERS, fresh_pool, run_load, time_load
from suite.setting import BUILD, Figures, Setting, Unavailable
from suite.windows import mean_over_time

Workload = Mapping[str, object]

PEAK: Workload = {"simulations": 2, "ranks": 64, "steps": 30, "period": 0}
BURST: Workload = {"simulations": 8, "ranks": 64, "steps": 3, "period": 2}
# One simulation has 3 times the ranks of the others, and blocks are due at scattered times.
UNEVEN: Workload = {"simulations": 8, "ranks": 96, "busy_simulations": 1, "busy_factor": 3, "spread": 0.1,
                    "stragglers": 1, "straggler_delay": 0.2, "steps": 2, "period": 3}
# The same, stretched so that a step's records wait on the helpers for its last block.
SPREAD: Workload = {**UNEVEN, "spread": 4, "steps": 1}
CAPPED: Workload = {**UNEVEN, "ranks": 20}
ANALYSES: Workload = {"features_above": 0.2, "pictures": True}
WHOLE_STEPS: Workload = {"simulations": 1, "ranks": 512, "steps": 3, "period": 4}
PEERS: dict[str, dict[str, Any]] = {
    "bp5": {"in_transit": False}, "bp5-raw": {"in_transit": False, "raw": True},
    "sst": {"pause": steps_faults.PERIOD_S},
    "sst-paused": {"pause": steps_faults.PERIOD_S,
                   "reader_pause": steps_faults.PERIOD_S + steps_faults.PAUSE_S},
}
SLOW_STORE = ["env", f"LD_PRELOAD={BUILD / 'lib' / 'libslow_store.so'}"]


def sustained(setting: Setting, **changes: object) -> Figures:
    return run_load(setting, {**PEAK, **changes}).throughput()


def bursts(workload: Workload, setting: Setting, slow_store: bool = False) -> Figures:
    run = run_load(setting, workload, SLOW_STORE if slow_store else [])
    totals = run.report["store"]
    return {**run.waits(), "burst_gb": run.report["raw_gb"] / int(str(workload["steps"])),
            "file_mb": totals["stored_bytes"] / totals["files"] / 1e6}


def overload(setting: Setting) -> Figures:
    """16.8 GB are due every 0.2 s. Each rank's block is computed as it is sent."""
    run = run_load(setting, {"simulations": 8, "ranks": 250, "steps": 2, "period": 0.2, "memory_mb": 0})
    return {**run.throughput(), "answer_max_s": run.report["slowest_answer_s"],
            "stall_max_s": run.report["stall"]["max_s"]}


def neighbour(setting: Setting) -> Figures:
    small: Workload = {"ranks": 24, "steps": 3, "period": 1.5}
    alone = run_load(setting, {**small, "simulations": 1})
    beside = run_load(setting, {**small, "simulations": 2, "busy_simulations": 1, "busy_factor": 20})
    return {"alone_s": statistics.median(alone.stalls(0)), "beside_s": statistics.median(beside.stalls(1)),
            "beside_max_s": max(beside.stalls(1)), "busy_s": statistics.median(beside.stalls(0))}


def drain(setting: Setting) -> Figures:
    """Half of the helpers are told to leave in the middle of the second burst."""
    if len(setting.service_cores) < 2 * LEAST_HELPERS:
        raise Unavailable("too few cores for a pool that can be halved")
    seconds = []
    with fresh_pool(setting) as pool:
        def halve(start: float) -> None:
            time.sleep(max(0, start + 2.3 - time.time()))
            seconds.append(pool.scale(len(setting.service_cores) // 2))

        run = time_load(setting, pool, BURST, halve)
    return {"drain_s": seconds[0], **run.waits()}


def capped(setting: Setting, encode: str) -> Figures:
    with capped_loopback("8gbit"):
        return bursts({**CAPPED, "encode": encode}, setting)


def many_fields_on_adios2(how: Mapping[str, Any], setting: Setting) -> Figures:
    return run_adios2(setting, load="fields", blocks_each=setting.scaled(2000) // len(setting.rank_cores),
                      steps=steps.STEPS, **how)


def large_calls_on_adios2(how: Mapping[str, Any], setting: Setting) -> Figures:
    return run_adios2(setting, load="calls", ranks=setting.scaled(8), steps=steps.STEPS, **how)


Scenario = Callable[[Setting], Figures]
GROUPS: dict[str, dict[str, Scenario]] = {
    "main": {
        "tcp": limits.tcp,
        "disk": limits.disk,
        "sst": run_adios2,
        "sst-ucx": partial(run_adios2, transport="UCX", blocks_each=2, steps=12),
        "sst-paced": partial(run_adios2, pause=0.4, steps=8),
        "inline": partial(run_adios2, in_transit=False),
        "peak": sustained,
        "helper": partial(sustained, encode="helper"),  # As in ADIOS2's SST, the service compresses.
        "helper-private": partial(sustained, encode="helper", uplink="private"),
        "burst": partial(bursts, BURST),
    },
    "targets": {
        "short": partial(sustained, steps=3),
        "overload": overload,
        "neighbour": neighbour,
        "drain": drain,
        "handover": partial(handover.stall, votes=100),
        "handover-large": partial(handover.stall, votes=500_000),
        "analyses": partial(bursts, {**BURST, "period": 1.5, "ranks": 16, "steps": 5, **ANALYSES}),
        "wide": partial(bursts, {"simulations": 1, "ranks": 2000, "steps": 1, "memory_mb": 0, **ANALYSES}),
        "reading": parts.reading,
        "reading-s3": reads.on_slow_s3,
        "codec": parts.codec,
        "cpu": cpu.for_a_raw_gb,
    },
    "costs": costs.SCENARIOS,
    "visible": visible.SCENARIOS,
    "links": {
        "links-ranks": partial(links.burst, links.real_ranks),
        "links-cores": partial(links.burst, links.real_ranks, shape=links.Shape(senders=1, own_cores=True)),
        "links-generator": partial(links.burst, links.generator),
        "links-private": partial(links.burst, partial(links.real_ranks, uplink="private"),
                                 shape=links.Shape(senders=1, own_cores=True)),
        # More senders than helpers, so that the helpers' links are the limit.
        "links-incast": partial(links.burst, links.generator, shape=links.Shape(12, 8, 6)),
        # One sender's link is just its fair share of those, so it can never make up for lost time.
        "links-weak": partial(links.burst, links.generator, shape=links.Shape(12, 8, 10, 8 / 12)),
        "links-fast": partial(links.burst, links.real_ranks, shape=links.Shape(mbit_s_a_rank=100)),
        "links-kill": partial(links.burst, links.real_ranks, fault=links.kill_one),
        "links-pause": partial(links.burst, links.real_ranks, fault=links.pause_one),
        "links-resize": partial(links.burst, links.real_ranks, fault=links.resize),
        "peak-faults-small": peak_faults.SMALL,
    },
    "peak-faults": peak_faults.SCENARIOS,
    "failures": failures.SCENARIOS,
    "soak": {"all-day": all_day.soak},
    "upgrading": {"rolling-upgrade": upgrading.added_stall},
    "users": {
        "rival": users.rival,
        "rival-kill": partial(users.rival, blow=signal.SIGKILL),
        "rival-pause": partial(users.rival, blow=signal.SIGSTOP),
        "rival-link": partial(users.rival, jobs=1, link_mbit_s=3200),
        "rival-link-jobs": partial(users.rival, link_mbit_s=3200),
    },
    "publishing": {
        "slow-s3": publishing.on_slow_s3,
        "slow-s3-analyses": partial(publishing.on_slow_s3, steps=12, ranks=32, pictures=True),
        "slow-s3-kill": publishing.after_a_kill,
        "backlog": publishing.backlog,
        "open-steps": open_steps.pace,
    },
    "steps": {
        "many-fields": steps.many_fields,
        "many-fields-published": many_fields.published,
        **{f"many-fields-{peer}": partial(many_fields_on_adios2, how) for peer, how in PEERS.items()},
        "many-fields-faults": partial(steps_faults.added_waits, steps_faults.MANY_FIELDS),
        "large-calls": steps.large_calls,
        **{f"large-calls-{peer}": partial(large_calls_on_adios2, how) for peer, how in PEERS.items()},
        "large-calls-faults": partial(steps_faults.added_waits, steps_faults.LARGE_CALLS),
        "amr": partial(bursts, {**WHOLE_STEPS, "load": "amr", "fields": 10, "boxes": 16}),
        "particles": partial(bursts, {**WHOLE_STEPS, "load": "particles", "fields": 7, "rows": 200_000}),
    },
    "limits": {
        "most-writers": partial(step_limits.one_step, writers=65536),
        "most-arrays": partial(step_limits.one_step, writers=16, fields=4096, boxes=256),
        "largest-call": partial(step_limits.one_step, cells=1 << 30),
        "too-many-arrays": partial(step_limits.one_step, writers=17, fields=4096, boxes=241,
                                   refusal="16781312 arrays in all"),
        "too-many-of-one": partial(step_limits.one_step, fields=4096, boxes=4097,
                                   refusal="limit of 16777216 arrays"),
    },
    "selections": {
        "selections-large": partial(reads.selections, side=512),
        "selections-small": partial(reads.selections, side=64),
        "selections-large-s3": partial(reads.selections, side=512, on_s3=True),
        "selections-small-s3": partial(reads.selections, side=64, on_s3=True),
    },
    "plugins": plugins.SCENARIOS,
    "stores": {"ill-store": ill_store.phases},
    "ill-store-phases": {f"ill-store-{name}": partial(ill_store.phases, names=[name])
                         for name in ill_store.PHASES},
    "windows": {
        "mean-small": partial(mean_over_time, side=16, blocks=1, steps=1000),
        "mean-large": partial(mean_over_time, side=128, blocks=32, steps=24),
    },
    "derived": {
        "q-criterion": partial(q_criterion, blocks=(4, 6, 6)),
        "q-beside-a-burst": partial(beside_a_burst, workload={**UNEVEN, "steps": 1}),
        "consumers": partial(due_to_read, runs=40),
    },
    "shapes": {
        "4kb": partial(sustained, block="8x8x16", ranks=256, steps=60),
        "256kb": partial(sustained, block="32x32x64", ranks=256, steps=40),
        "64mb": partial(sustained, block="256x256x256", ranks=16, steps=8),
        "float64": partial(sustained, block="64x128x128", dtype="float64", steps=16),
        "thin": partial(sustained, block="1024x1024x2", steps=10),
        "fill": partial(sustained, kind="fill", steps=10),
        "noise": partial(sustained, kind="noise", steps=3),
    },
    "calls": {f"calls-{size.lower()}": partial(parts.calls, size=size)
              for size in ("4KB", "256KB", "8MB", "64MB")},
    "choices": {
        "uneven": partial(bursts, UNEVEN),
        "spread": partial(bursts, SPREAD),
        "slow-store": partial(bursts, UNEVEN, slow_store=True),
        "small": partial(sustained, codec="small", steps=16),
        "uneven-small": partial(bursts, {**UNEVEN, "codec": "small"}),
        "private": partial(sustained, uplink="private"),
        "uneven-helper": partial(bursts, {**UNEVEN, "encode": "helper"}),
        "uneven-private": partial(bursts, {**UNEVEN, "uplink": "private"}),
        **{f"capped-{encode}": partial(capped, encode=encode) for encode in ("helper", "auto")},
    },
}
SCENARIOS = {name: scenario for group in GROUPS.values() for name, scenario in group.items()}
