"""Times put and send through each interface against memcpy, on a local pool, and checks the results."""

import argparse
import ctypes
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, Union

import numpy as np

BUILD = Path(os.environ.get("TIDEPOOL_BUILD", Path(__file__).parents[2] / "build")).resolve()
sys.path.insert(0, str(BUILD / "python"))
sys.path.insert(0, str(Path(__file__).parents[2] / "tests"))
import tidepool  # noqa: E402
from support.uplinks import uplinks  # noqa: E402

SHAPES = {"4KB": (8, 8, 16), "256KB": (32, 32, 64), "8MB": (128, 128, 128), "64MB": (256, 256, 256)}
LAYOUTS = ["contiguous", "fortran-order", "ghosted"]
LANGUAGES = ["c", "cpp", "fortran", "python"]
WARM_UPS = 3
CALLS = ctypes.CDLL(str(BUILD / "lib" / "libinterfaces_bench.so"))
CALLS.bench_memcpy.restype = ctypes.c_double
Three = ctypes.c_int64 * 3


class Compiled:
    def __init__(self, language: str, pool: Path, run: str, shape: tuple[int, ...]):
        self._call, self.flush, self.close = (CALLS[f"{language}_{do}"] for do in ("call", "flush", "close"))
        self._call.restype = ctypes.c_double
        if CALLS[f"{language}_open"](bytes(pool), run.encode(), Three(*shape)):
            raise RuntimeError(tidepool.last_error())

    def call(self, put: bool, step: int, array: Any) -> float:
        strides = Three(*(stride // 4 for stride in array.strides))
        return float(self._call(put, step, array.ctypes, Three(*array.shape), strides))


class Python:
    def __init__(self, pool: Path, run: str, shape: tuple[int, ...]):
        connection = tidepool.connect(pool)
        field = tidepool.Field(shape, "float32", blocks=1, abs_error=1e-3)
        self._sim = connection.open("interfaces", run, fields={"u": field})
        self.flush, self.close = self._sim.flush, connection.close

    def call(self, put: bool, step: int, array: Any) -> float:
        began = time.perf_counter()
        if put:
            self._sim.put(step, "u", 0, (0, 0, 0), array)
        elif not self._sim.send(step, "u", 0, (0, 0, 0), array):
            return -1
        return time.perf_counter() - began


def laid_out(values: Any, layout: str) -> Any:
    if layout == "ghosted":
        return np.pad(values, 2)[2:-2, 2:-2, 2:-2]
    return np.array(values, order="F" if layout == "fortran-order" else "C")


def cpu_clock(pid: int) -> int:
    clock = ctypes.c_int()
    if error := ctypes.CDLL(None).clock_getcpuclockid(pid, ctypes.byref(clock)):
        raise OSError(error, os.strerror(error))
    return clock.value


def measure(pool: Path, language: str, size: str, repeats: int) -> list[dict[str, Any]]:
    """The layouts take turns. Each array is written just before it is timed, as a solver's would be."""
    shape, run = SHAPES[size], f"{language}-{size}"
    z, y, x = (np.linspace(0, 9, length, dtype="float32") for length in shape)
    values = np.sin(z)[:, None, None] * np.cos(y)[:, None] * np.sin(2 * x)
    arrays = {name: laid_out(values, name) for name in LAYOUTS
              if (language, name) != ("fortran", "fortran-order")}
    writer: Union[Python, Compiled] = (
        Python(pool, run, shape) if language == "python" else Compiled(language, pool, run, shape))
    samples: dict[tuple[str, str], list[float]] = {}
    turns = [(layout, verb) for layout in arrays for verb in ("put", "send")] * (WARM_UPS + repeats)
    copy = values.copy()
    clocks = [cpu_clock(pid) for pid in [os.getpid(), *uplinks(pool)]]
    for step, (layout, verb) in enumerate(turns):
        values *= 1
        memcpy = CALLS.bench_memcpy(copy.ctypes, values.ctypes, ctypes.c_size_t(values.nbytes))
        arrays[layout] *= 1
        cpu = sum(map(time.clock_gettime, clocks))
        wall = writer.call(verb == "put", step, arrays[layout])
        if wall < 0 or writer.flush():
            raise RuntimeError(tidepool.last_error())
        cpu = sum(map(time.clock_gettime, clocks)) - cpu
        for name, seconds in ("memcpy", memcpy), (verb, wall), (f"{verb}_cpu", cpu):
            samples.setdefault((layout, name), []).append(seconds)
    writer.close()
    published = tidepool.results(pool).run("interfaces", run)
    for step in range(len(turns)):
        if not np.abs(published.wait(step, timeout=60)["u"][...] - values).max() <= 1e-3:
            raise RuntimeError(f"step {step} of {run} is wrong")
    return [{"size": size, "language": language, "layout": layout,
             **{f"{name}_us": round(1e6 * statistics.median(samples[layout, name][-repeats:]), 1)
                for name in ("memcpy", "put", "put_cpu", "send", "send_cpu")}} for layout in arrays]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sizes", nargs="+", choices=SHAPES, default=SHAPES)
    parser.add_argument("--languages", nargs="+", choices=LANGUAGES, default=LANGUAGES)
    parser.add_argument("--tidepool", default=BUILD / "bin" / "tidepool", help="runs the pool")
    parser.add_argument("--repeats", type=int, default=15)
    parser.add_argument("--json", action="store_true", help="print one object a row instead of a table")
    options = parser.parse_args()
    if not options.json:
        print("Medians in microseconds. CPU is that of the rank and its uplink until the block is saved.")
        print("".join(f"{title:>14}" for title in
                      ("size", "language", "layout", "memcpy", "put", "put CPU", "send", "send CPU")))
    with tempfile.TemporaryDirectory(prefix="tidepool-interfaces-") as folder:
        subprocess.run([options.tidepool, "up", folder, "--helpers", "3"], check=True, capture_output=True)
        try:
            for size in options.sizes:
                for language in options.languages:
                    for row in measure(Path(folder), language, size, options.repeats):
                        line = "".join(f"{cell:>14}" for cell in row.values())
                        print(json.dumps(row) if options.json else line, flush=True)
        finally:
            subprocess.run([options.tidepool, "down", folder], check=True, capture_output=True)


if __name__ == "__main__":
    main()
