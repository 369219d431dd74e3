"""How soon a burst from real ranks is visible when the store is about as slow as the burst."""

import dataclasses
import statistics
from collections.abc import Callable
from functools import partial
from pathlib import Path

from harness.service import adopted_service
from support.s3 import MINIO, NOT_INSTALLED

from suite.links import STEPS, Senders, real_ranks
from suite.machines import Cluster, Machine
from suite.pool import peak_memory_mb
from suite.s3_machines import S3Machine, s3_keys
from suite.setting import BUILD, Figures, Setting, Unavailable


@dataclasses.dataclass(frozen=True)
class Shape:
    store_mbit_s: float = 200
    mbit_s: float = 150  # Of every other link.
    senders: int = 2
    ranks: int = 48  # Of each.
    helpers: int = 8
    is_folder: bool = False
    has_one_rate: bool = False  # For both directions of a helper's link.


def share_one_rate(machine: Machine, mbit_s: float) -> None:
    machine.run("ip link add name both up type ifb")
    machine.cap("both", mbit_s)
    machine.run("tc qdisc add dev wire clsact")
    for way in "ingress", "egress":
        machine.run(f"tc filter add dev wire {way} u32 match u32 0 0 action mirred egress redirect dev both")


def burst(shape: Shape, setting: Setting) -> Figures:
    with s3_keys(), setting.folder() as folder, adopted_service(setting.tidepool, folder / "pool") as pool:
        cluster = Cluster(setting, pool, shape.mbit_s, 1)
        if shape.is_folder:
            cluster.environment += [f"LD_PRELOAD={BUILD / 'lib' / 'libcapped_store.so'}",
                                    f"CAPPED_STORE_MBIT_S={shape.store_mbit_s / shape.helpers}"]
            store = cluster.make_folder()
        elif MINIO:
            server = S3Machine(cluster, MINIO)
            server.cap(shape.store_mbit_s)
            server.await_serving()
            store = server.location
        else:
            raise Unavailable(NOT_INSTALLED)
        cluster.start_pool(shape.helpers, store)
        for machine in cluster.machines[-shape.helpers:] if shape.has_one_rate else ():
            share_one_rate(machine, shape.mbit_s)
        machines = [cluster.add_machine() for _ in range(shape.senders)]
        outcome = real_ranks(Senders(setting, cluster, machines, shape.ranks, None))
        files = folder if shape.is_folder else Path(f"/proc/{server.mount.pid}/root{server.folder}")
        return {"stall_s": statistics.median(max(stalls) for stalls in zip(*outcome.stalls)),
                "visible_s": statistics.median(outcome.visible_s), "visible_max_s": max(outcome.visible_s),
                "packs_a_step": sum(1 for _ in files.rglob("*.pack")) / STEPS,
                "helper_mb": max(peak_memory_mb(helper.pid) for helper in cluster.helpers)}


# Three helpers, whose links limit the burst, get several packs' worth each.
FULL_LINKS = Shape(store_mbit_s=1500, mbit_s=600, senders=6, ranks=40, helpers=3)
SCENARIOS: dict[str, Callable[[Setting], Figures]] = {
    "visible-s3": partial(burst, Shape()),
    "visible-folder": partial(burst, Shape(is_folder=True)),
    "visible-full-links": partial(burst, FULL_LINKS),
    "visible-one-rate": partial(burst, dataclasses.replace(FULL_LINKS, has_one_rate=True)),
}
