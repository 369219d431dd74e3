"""What a user who writes without end adds to the stall of another. Their ranks share a machine."""

import contextlib
import os
import shutil
import signal
import time
from collections.abc import Iterator, Mapping, Sequence

from harness.load import Generator, running_generator
from harness.service import RunFailed, Service

from suite.capped import capped_loopback
from suite.pool import fresh_pool
from suite.setting import Figures, Setting, Unavailable, pinned

UIDS = {"endless": 61001, "modest": 61002}
LEAST_HELPERS = 5
PERIOD_S = 1.5


@contextlib.contextmanager
def job_of(pool: Service, user: str, cores: Sequence[int], load: Mapping[str, object]) -> Iterator[Generator]:
    """A generator with the user's token, under an account of its own."""
    home, uid = pool.folder.parent / user, UIDS[user]
    home.parent.chmod(0o755)
    home.mkdir()
    own = Service(home / "tidepool", home / "token.toml")
    own.bystanders = pool.bystanders
    shutil.copy(pool.tidepool, own.tidepool)
    pool.run("token", user, "--output", own.folder)
    for path in home, own.folder:
        os.chown(path, uid, uid)
    prefix = [*pinned(cores), "setpriv", f"--reuid={uid}", f"--regid={uid}", "--clear-groups"]
    options = {**load, "prefix": user, "no_watch": True}
    with running_generator(own, home / "record.tsv", options, prefix) as generator:
        yield generator


def modest_stalls(setting: Setting, jobs: int, encode: str, blow: signal.Signals | None) -> list[float]:
    """Of each step, beside so many endless jobs. The blow hits a helper just before the third."""
    steps, half = 4, len(setting.rank_cores) // 2
    with fresh_pool(setting) as pool, contextlib.ExitStack() as stack:
        pool.scale(max(LEAST_HELPERS, len(setting.service_cores)))
        victim = pool.status()["helpers"][0]["pid"]
        if jobs:
            load = {"simulations": jobs, "ranks": setting.scaled(128 // jobs), "steps": 100_000, "period": 0,
                    "encode": encode}
            rival = stack.enter_context(job_of(pool, "endless", setting.rank_cores[half:], load))
            rival.start_time()
        bursts = {"simulations": 1, "ranks": setting.scaled(16), "steps": steps, "period": PERIOD_S}
        with job_of(pool, "modest", setting.rank_cores[:max(half, 1)], bursts) as modest:
            start = modest.start_time()
            if blow:
                time.sleep(max(0, start + 2 * PERIOD_S - 0.05 - time.time()))
                os.kill(victim, blow)
            modest.figures()
            if jobs and rival.process.poll() is not None:
                raise RunFailed("the endless job has ended")
            stalls = [modest.stall_so_far(step) for step in range(steps)]
    return stalls


def rival(setting: Setting, jobs: int = 16, encode: str = "auto", blow: signal.Signals | None = None,
          link_mbit_s: int = 0) -> Figures:
    """The link is scaled to the machine, as the ranks are."""
    if os.geteuid() != 0:
        raise Unavailable("separate accounts need root")
    link = capped_loopback(f"{setting.scaled(link_mbit_s)}mbit")
    with link if link_mbit_s else contextlib.nullcontext():
        alone, beside = (modest_stalls(setting, count, encode, blow) for count in (0, jobs))
    return {"added_max_s": max(b - a for a, b in zip(alone, beside)), "alone_max_s": max(alone),
            "beside_max_s": max(beside)}
