"""What a block costs real C ranks, their uplink and the helpers in CPU. The data is made beforehand."""

import ctypes
import dataclasses
import json
import os
import statistics
import subprocess
import time
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from harness.service import RunFailed, children_cpu_s
from suite.many_fields import package
from suite.pool import fresh_pool, peak_memory_mb
from suite.senders import start_bursts
from suite.setting import BUILD, SERVICE_CORES, Figures, Setting, pinned

BOUND = 1e-3
DIFFERENT_BLOCKS = 32
WARM_STEPS = 2
ENCODE = {"rank": 1, "auto": 2, "helper": 3}  # As tidepool_encode.


@dataclasses.dataclass(frozen=True)
class Load:
    shape: tuple[int, int, int]
    ranks_a_core: int
    steps: int
    period_s: float = 0  # 0: each rank sends its next block as soon as the last is saved.
    call: str = "send"  # Or "put" with a flush, or "steps" for whole steps.
    encode: str = "auto"
    service_cores: int = SERVICE_CORES  # At most.


def turbulence(shape: tuple[int, int, int]) -> NDArray[np.float32]:
    fill = ctypes.CDLL(str(BUILD / "lib" / "libbench_field.so")).bench_fill
    side = max(shape)
    cube = np.empty((side, side, side), "float32")
    blocks = np.empty((DIFFERENT_BLOCKS, *shape), "float32")
    for number, block in enumerate(blocks):
        corner = (ctypes.c_uint64 * 3)(number // 16 * 128, number // 4 % 4 * 128, number % 4 * 128)
        fill(ctypes.c_uint64(0), corner, ctypes.c_uint64(side), cube.ctypes)
        block[...] = cube[:shape[0], :shape[1], :shape[2]]
    return blocks


def check_cells(field: Any, blocks: NDArray[np.float32], ranks: int) -> None:
    for rank in range(ranks):
        sent = blocks[rank % len(blocks)]
        stored = field.read(slice(rank * len(sent), (rank + 1) * len(sent)))
        if not np.abs(np.subtract(stored, sent, dtype="float64")).max() <= BOUND:
            raise RunFailed(f"the block of rank {rank} is wrong")


def cost_of(load: Load, setting: Setting) -> Figures:
    """CPU is counted from after the warm steps until the last step is visible, whose cells are checked."""
    setting = dataclasses.replace(setting, service_cores=setting.service_cores[:load.service_cores])
    ranks, blocks = load.ranks_a_core * len(setting.rank_cores), turbulence(load.shape)
    with fresh_pool(setting, least=SERVICE_CORES) as pool:  # Fewer helpers would have no full stripes.
        service = children_cpu_s().keys()
        blocks.tofile(file := pool.folder.parent / "blocks.f32")
        arguments = ranks, WARM_STEPS, load.steps, load.period_s, *load.shape, load.call, ENCODE[load.encode]
        with subprocess.Popen(
                [*pinned(setting.rank_cores), BUILD / "bin" / "bench_ranks", pool.folder, file,
                 *map(str, arguments)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                env=os.environ | {"LD_LIBRARY_PATH": str(setting.tidepool.parents[1] / "lib")}) as sender:
            start = start_bursts([sender])
            time.sleep(max(0, start - time.time() - 0.2))
            before = children_cpu_s()  # This process has adopted the uplink too.
            if not sender.stdout or not (line := sender.stdout.readline()):
                raise RunFailed("a rank has failed")
            run = package(setting).results(pool.folder).wait("costs")
            while len(run.steps()) < WARM_STEPS + load.steps:
                if time.time() > start + 300:
                    raise RunFailed("the last step is not published")
                time.sleep(0.01)
            seconds = time.time() - start
            spent = {pid: cpu_s - before.get(pid, 0) for pid, cpu_s in children_cpu_s().items()}
        helper_mb = max(peak_memory_mb(helper["pid"]) for helper in pool.status()["helpers"])
        fields = [run[step]["u"] for step in run.steps()[WARM_STEPS:]]
        check_cells(fields[-1], blocks, ranks)
        stored_bytes = sum(field.stored_bytes for field in fields)
    report = json.loads(line)
    cpu_s = {"ranks": report["ranks_cpu_s"], "uplink": sum(spent[pid] for pid in spent.keys() - service),
             "helpers": sum(spent[pid] for pid in service)}
    cpu_s["all"] = sum(cpu_s.values())
    raw_bytes = ranks * load.steps * blocks[0].nbytes
    unit, count = ("us", ranks * load.steps / 1e6) if load.period_s else ("s_gb", raw_bytes / 1e9)
    return {**{f"{part}_{unit}": part_s / count for part, part_s in cpu_s.items()},
            **({} if load.period_s else {"gb_s": raw_bytes / 1e9 / seconds}),
            "stall_s": statistics.median(report["stalls"]), "ratio": raw_bytes / stored_bytes,
            "helper_mb": helper_mb}


LARGE = Load((128, 128, 128), ranks_a_core=8, steps=12)
SMALL = Load((8, 8, 16), ranks_a_core=32, steps=20, period_s=0.2)
LOADS = {
    "8mb": LARGE,
    "256kb": dataclasses.replace(SMALL, shape=(32, 32, 64)),
    "4kb": SMALL,
    "one-core": dataclasses.replace(LARGE, steps=8, encode="rank", service_cores=1),
    "8mb-put": dataclasses.replace(LARGE, call="put"),
    "4kb-put": dataclasses.replace(SMALL, call="put"),
    "8mb-steps": dataclasses.replace(LARGE, call="steps"),
    "4kb-steps": dataclasses.replace(SMALL, call="steps"),
}
SCENARIOS: dict[str, Callable[[Setting], Figures]] = {
    f"cost-{name}": partial(cost_of, load) for name, load in LOADS.items()}
