"""How many small steps of one run are published in a second."""

import time

from harness.load import running_generator, verify
from harness.service import RunFailed, Service, running_service

from suite.pool import LEAST_HELPERS
from suite.setting import Figures, Setting, Unavailable
from suite.slow_s3 import slow_s3

TINY: dict[str, object] = {"simulations": 1, "ranks": 8, "block": "8x8x16", "period": 0, "run": "r"}
LONGEST_BACKLOG_S = 300


def check_record(pool: Service) -> None:
    if not (report := verify(pool, pool.folder.parent / "record.tsv"))["ok"]:
        raise RunFailed(f"promises were broken: {report['breaches']}")


def on_slow_s3(setting: Setting, steps: int = 100, **changes: object) -> Figures:
    """Every request takes 100 ms more. The time runs from the first block until a reader has seen all."""
    with slow_s3(0.1) as store, setting.folder() as folder:
        if store is None:
            raise Unavailable("no S3 server: run tests/support/install-programs s3-server")
        options = ["--store", store]
        with running_service(setting.tidepool, folder / "pool", LEAST_HELPERS, (), options) as pool:
            with running_generator(pool, folder / "record.tsv", dict(TINY, steps=steps, **changes)) as load:
                start = load.start_time()
                load.figures()
                seen = [int(line[2]) / 1e6 - start for line in load.lines("visible")]
            check_record(pool)
    return {"steps_s": steps / max(seen), "first_s": min(seen)}


def backlog(setting: Setting, steps: int = 300) -> Figures:
    """The steps were saved while the store took no pack. Then the whole pool is killed, and starts again."""
    with setting.folder() as folder, running_service(setting.tidepool, folder / "pool", 8) as pool:
        obstacle = pool.folder / "store" / "sim-0" / "r" / "steps"
        manifests = obstacle.with_name("manifests")
        workload = dict(TINY, steps=steps, no_watch=True, start_at=time.time() + 3)
        with running_generator(pool, folder / "record.tsv", workload) as load:
            load.start_time()
            obstacle.touch()
            load.figures()
        pool.kill()
        obstacle.unlink()
        pool.run("up")
        deadline = time.monotonic() + LONGEST_BACKLOG_S
        while len(times := [file.stat().st_mtime for file in manifests.glob("0*")]) < steps:
            if time.monotonic() > deadline:
                raise RunFailed(f"only {len(times)} steps were published")
            time.sleep(0.2)
        check_record(pool)
    return {"steps_s": (steps - 1) / (max(times) - min(times))}
