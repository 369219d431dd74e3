"""What deriving the Q criterion costs the service, and the bursts beside it."""

import contextlib
import json
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Mapping

from harness.service import RunFailed, Service

from suite.pool import fresh_pool, peak_memory_mb, time_load
from suite.setting import BUILD, ROOT, Figures, Setting, pinned


@contextlib.contextmanager
def held_step(setting: Setting, pool: Service, name: str, blocks: tuple[int, int, int],
              figures: Figures) -> Iterator[Callable[[], None]]:
    """Sends a step but for its last block, and gives the call that sends that."""
    script = ROOT / "bench" / "upkeep" / "time_derived.py"
    command = [*pinned(setting.rank_cores), sys.executable, script, pool.folder, name, *blocks]
    with subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                          env=os.environ | {"PYTHONPATH": str(BUILD / "python")}) as sender:
        assert sender.stdin and sender.stdout
        sender.stdout.readline()
        yield sender.stdin.close
        sender.stdin.close()
        output = sender.stdout.read()
    if sender.returncode != 0:
        raise RunFailed(f"{script.name} exited with {sender.returncode}")
    figures.update(json.loads(output))


def helpers_cpu_s(pool: Service) -> float:
    ticks = 0
    for helper in pool.status()["helpers"]:
        with open(f"/proc/{helper['pid']}/stat") as stat:
            ticks += sum(map(int, stat.read().rpartition(")")[2].split()[11:13]))
    return ticks / os.sysconf("SC_CLK_TCK")


def q_criterion(setting: Setting, blocks: tuple[int, int, int]) -> Figures:
    """All that the helpers do from the step's last block on counts, its publishing too."""
    figures: Figures = {}
    with fresh_pool(setting) as pool:
        with held_step(setting, pool, "q", blocks, figures):
            before = helpers_cpu_s(pool)
        rate = figures["raw_gb"] / (helpers_cpu_s(pool) - before)
        helper_mb = max(peak_memory_mb(helper["pid"]) for helper in pool.status()["helpers"])
    return {**figures, "gb_per_cpu_s": rate, "times_numpy": rate / figures["numpy_gb_per_cpu_s"],
            "helper_mb": helper_mb}


def beside_a_burst(setting: Setting, workload: Mapping[str, object]) -> Figures:
    """A step of 2,016 blocks is published just before a burst. In the twin run nothing is derived from it."""
    figures: Figures = {}
    stalls = []
    for name in "plain", "q":
        blocks = (setting.scaled(12), 7, 8)
        with fresh_pool(setting) as pool, held_step(setting, pool, name, blocks, figures) as send:
            def meanwhile(start: float) -> None:
                time.sleep(max(0, start - 0.5 - time.time()))
                send()

            run = time_load(setting, pool, workload, meanwhile)
        stalls.append(run.report["stall"]["mean_s"])
    return {"derived_s": figures["derived_s"], "plain_stall_s": stalls[0], "stall_s": stalls[1],
            "added_stall": stalls[1] / stalls[0] - 1, "helper_mb": run.helper_mb}
