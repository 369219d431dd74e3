"""Plots throughput from the file of `./run bench main --json FILE`, which has a line for each run."""

import argparse
import json
import statistics
from pathlib import Path

from matplotlib.figure import Figure
from suite.comparison import raw_gb_s

BARS = {
    "sst": "ADIOS2 SST over TCP, ZFP",
    "sst-ucx": "ADIOS2 SST over UCX, ZFP",
    "inline": "ADIOS2 inline, ZFP",
    "helper": "Tidepool, helpers compress",
    "helper-private": "The same, with private uplinks",
    "peak": "Tidepool, ranks compress (default)",
    "disk": "Limit: synced writes",
    "tcp": "Limit: plain TCP",
}
COLOURS = {**dict.fromkeys(("peak", "helper", "helper-private"), "#1f77b4"),
           **dict.fromkeys(("disk", "tcp"), "#d5d5d5")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", type=Path)
    parser.add_argument("picture", type=Path)
    options = parser.parse_args()
    runs = [json.loads(line) for line in options.runs.read_text().splitlines()]
    figure = Figure(figsize=(8, 3), layout="constrained")
    axes = figure.subplots()
    for name, label in BARS.items():
        if not (speeds := [raw_gb_s(run, name) for run in runs if name in run]):
            continue
        axes.barh(label, statistics.median(speeds), color=COLOURS.get(name, "#e69f45"))
        axes.plot(speeds, [label] * len(speeds), "k|")
    axes.invert_yaxis()
    axes.set_xlabel("Raw GB/s (bar: median; tick: one run)")
    axes.spines[["top", "right"]].set_visible(False)
    figure.savefig(options.picture, dpi=110)


if __name__ == "__main__":
    main()
