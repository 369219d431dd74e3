"""Runs the benchmarks of single parts, and picks out their main figures."""

import json
import re
import sys

from suite.pool import fresh_pool, time_load
from suite.setting import BUILD, ROOT, Figures, Setting, Unavailable, output_of


def calls(setting: Setting, size: str) -> Figures:
    """Milliseconds that a rank spends on one contiguous block."""
    script = ROOT / "bench" / "interfaces" / "time_calls.py"
    output = output_of(sys.executable, script, "--json", "--sizes", size, "--languages", "c", "python",
                       "--tidepool", setting.tidepool, TMPDIR=str(setting.scratch))
    rows = [row for row in map(json.loads, output.splitlines()) if row["layout"] == "contiguous"]
    figures = {f"{row['language']}_{call}_ms": row[f"{call}_us"] / 1e3
               for row in rows for call in ("put", "send")}
    return {"memcpy_ms": rows[0]["memcpy_us"] / 1e3, **figures}


def reading(setting: Setting) -> Figures:
    with fresh_pool(setting) as pool:
        time_load(setting, pool, {"simulations": 1, "ranks": 64, "steps": 1, "encode": "rank"})
        output = output_of(sys.executable, ROOT / "bench" / "reader" / "read_speed.py", pool.folder, "sim-0",
                           PYTHONPATH=str(BUILD / "python"))
    whole = re.findall(r"whole field +(\d+) threads.* ([\d.]+) GB/s", output)
    slices = re.findall(r"(one|first|last) (?:cell|axis) +1 threads +([\d.]+) ms", output)
    return {**{f"gb_s_{threads}": float(speed) for threads, speed in whole},
            **{f"{name}_ms": float(ms) for name, ms in slices}}


def codec(setting: Setting) -> Figures:
    if setting.fields is None:
        raise Unavailable("it needs --fields")
    output = output_of(BUILD / "bin" / "codec_bench", setting.fields)
    means = re.findall(r"geometric mean +(\S+) +([\d.]+) +([\d.]+)", output)
    return {f"{name}_{what}": float(value) for name, ratio, speed in means
            for what, value in (("ratio", ratio), ("gb_s", speed))}
