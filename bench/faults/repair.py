"""How long blocks stay on one disk after a helper is lost: see docs/promises.md."""

import argparse
import contextlib
import errno
import json
import os
import shutil
import signal
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path
from subprocess import DEVNULL, check_call
from typing import Any

import numpy as np

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ.get("TIDEPOOL_BUILD", ROOT / "build"))
sys.path[:0] = [str(ROOT / "tools"), str(ROOT / "tests"), str(BUILD / "python")]

import tidepool  # noqa: E402
from faults.rig.shim import Call, Shim  # noqa: E402
from harness.service import RunFailed, Service, running_service  # noqa: E402
from support.s3 import BUCKET, S3Server  # noqa: E402

SLOW_REQUEST_S = 0.04
SAMPLE_S = 0.02
QUIET_S = 3  # With no write, repair has ended.
LONGEST_WAIT_S = 600
MIB = 1 << 20


@dataclass
class Trial:
    store: str
    lost_mb: float  # That the helper held.
    written_mb: float  # By the others, to their own disks.
    exposed_s: float
    plain_copy_s: float  # What dd takes for as many bytes, on the same disk.
    load_average: float


class Load:
    """Blocks that do not compress, each of them different."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.runs, self.steps, self.blocks = options.runs, options.steps, options.blocks
        self.noise = np.random.default_rng().integers(-2**31, 2**31, options.block_kib * 256, "int32")

    def values(self, run: int, step: int, block: int) -> Any:
        return self.noise ^ np.int32((run * self.steps + step) * self.blocks + block)

    def open(self, pool: Any) -> list[Any]:
        field = tidepool.Field(shape=(self.noise.size * self.blocks,), dtype="int32", blocks=self.blocks)
        return [pool.open(f"s{run}", "r", fields={"a": field}) for run in range(self.runs)]

    def send(self, runs: list[Any], blocks: range) -> None:
        for step in range(self.steps):
            for number, run in enumerate(runs):
                for block in blocks:
                    run.put(step, "a", block, (self.noise.size * block,), self.values(number, step, block))
        for run in runs:
            run.flush(timeout=LONGEST_WAIT_S)

    def verify(self, store: str) -> None:
        for number in range(self.runs):
            run = tidepool.results(store).run(f"s{number}", "r")
            for step in range(self.steps):
                got = run[step]["a"][...].reshape(self.blocks, -1)
                if not np.array_equal(got, [self.values(number, step, one) for one in range(self.blocks)]):
                    raise RunFailed(f"step {step} of run {number} has wrong values")


def written_bytes(thread: Path) -> int:
    """To disks. The store is reached through sockets, so it does not count."""
    return int(dict(map(str.split, (thread / "io").read_text().splitlines()))["write_bytes:"])


def watch_writes(pids: list[int]) -> tuple[float, int]:
    """How long these helpers go on writing from now, and how much. It takes no helper's word for it."""
    began = moved = time.monotonic()
    # The thread that has written most is that of the records, and not that of the votes.
    threads = [max(Path(f"/proc/{pid}/task").iterdir(), key=written_bytes) for pid in pids]
    first = last = sum(map(written_bytes, threads))
    while time.monotonic() - moved < QUIET_S:
        time.sleep(SAMPLE_S)
        before, last = last, sum(map(written_bytes, threads))
        if last > before:
            moved = time.monotonic()
    return moved - began, last - first


def time_plain_copy(folder: Path, size: int, streams: int) -> float:
    """The roofline of a pool on one disk: reading so many bytes, and writing and syncing them."""
    count = size // streams // (4 * MIB) + 1

    def dd(source: object, target: Path, *flags: str) -> None:
        check_call(["dd", f"if={source}", f"of={target}", "bs=4M", f"count={count}", "oflag=direct",
                    "conv=fsync", *flags], stderr=DEVNULL)

    with ThreadPoolExecutor(streams) as threads:
        list(threads.map(lambda i: dd("/dev/zero", folder / f"from{i}"), range(streams)))
        began = time.monotonic()
        list(threads.map(lambda i: dd(folder / f"from{i}", folder / f"to{i}", "iflag=direct"),
                         range(streams)))
        return time.monotonic() - began


def await_steps(service: Service, count: int) -> None:
    deadline = time.monotonic() + LONGEST_WAIT_S
    while sum(run.get("published", 0) for run in service.status()["simulations"]) < count:
        if time.monotonic() > deadline:
            raise RunFailed("not every step was published after the second loss")
        time.sleep(1)


def run_trial(work: Path, store: str, options: argparse.Namespace) -> Trial:
    """Loses one helper, waits for the repair, loses another, and reads every block back."""
    load, shim = Load(options), Shim(work / "rule")
    with S3Server(work / "s3") as s3:
        os.environ.update(s3.variables)
        prefix = ["env", *(f"{name}={value}" for name, value in shim.variables.items())]
        with running_service(BUILD / "bin" / "tidepool", work / "pool", options.helpers, prefix,
                             ["--store", s3.location()]) as service:
            helpers = {helper["id"]: helper["pid"] for helper in service.status()["helpers"]}
            with contextlib.closing(tidepool.connect(str(service.folder / "pool.toml"))) as pool:
                runs = load.open(pool)
                shim.set(Call.SEND, f" /{BUCKET}", error=errno.ECONNRESET)
                # No step is complete, or its assembler would have records fetched that are not at risk.
                load.send(runs, range(1, load.blocks))
                if store == "slow":
                    shim.set(Call.SEND, f" /{BUCKET}", delay_s=SLOW_REQUEST_S)
                time.sleep(2)  # Each helper has tried the store again by then.
                first, second = (service.folder / "helpers" / name for name in sorted(helpers)[1:3])
                held = sum(file.stat().st_size for file in first.rglob("*") if file.is_file())
                os.kill(helpers.pop(first.name), signal.SIGKILL)
                exposed_s, written = watch_writes(list(helpers.values()))
                if service.status().get("exposed_bytes"):
                    raise RunFailed("the helpers have stopped writing, and blocks are still exposed")
                if options.verify:
                    os.kill(helpers[second.name], signal.SIGKILL)
                    time.sleep(0.5)
                    shutil.rmtree(first)
                    shutil.rmtree(second)
                    shim.clear()
                    service.run("up")
                    load.send(runs, range(1))
                    await_steps(service, load.runs * load.steps)
                    load.verify(s3.location())
                else:
                    shim.clear()
                    load.send(runs, range(1))
    shutil.rmtree(work / "pool")
    plain_s = time_plain_copy(work, written, options.helpers - 1)
    return Trial(store, held / 1e6, written / 1e6, exposed_s, plain_s, os.getloadavg()[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--helpers", type=int, default=4, help="at least 4")
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--blocks", type=int, default=21, help="in each step, of which one is sent last")
    parser.add_argument("--block-kib", type=int, default=8192, help="over 128")
    parser.add_argument("--stores", nargs="+", choices=["down", "slow"], default=["down", "slow"],
                        help=f"a slow one takes {SLOW_REQUEST_S} s for each request")
    parser.add_argument("--verify", action=argparse.BooleanOptionalAction, default=True,
                        help="then lose a second helper, and read every block")
    parser.add_argument("--folder", type=Path, help="where to put the pool")
    options = parser.parse_args()
    for store in options.stores:
        with tempfile.TemporaryDirectory(prefix="tidepool-repair-", dir=options.folder) as work:
            print(json.dumps(asdict(run_trial(Path(work), store, options))), flush=True)


if __name__ == "__main__":
    try:
        main()
    except RunFailed as error:
        sys.exit(str(error))
