"""The demo, with small blocks and a short pause."""

import json
import subprocess
import sys

import pytest
from PIL import Image

from support.build import ROOT, TIDEPOOL
from support.processes import pids_working_in
from support.uplinks import uplinks


@pytest.mark.alone
def test_the_demo_keeps_every_promise_and_cleans_up(tmp_path):
    figures, work = tmp_path / "figures.json", tmp_path / "work"
    work.mkdir()
    options = "--ranks 4 --block 64x64x64 --period 1 --pause 3 --largest 8".split()
    command = [
        sys.executable,
        ROOT / "tools/demo.py",
        "--tidepool",
        TIDEPOOL,
        "--dir",
        work,
        "--json",
        figures,
        "--picture",
        tmp_path / "demo.png",
    ]
    output = subprocess.check_output(command + options, text=True, timeout=300)
    assert len(Image.open(output.split()[-1]).getcolors()) > 100
    report = json.loads(figures.read_text())
    assert report["ok"]
    assert report["store"]["blocks"] == report["blocks"] == 16 * report["workload"]["steps"]
    assert report["service_cpu_s"] > 0 and report["uplinks_cpu_s"] > 0
    assert report["stall_with_fault"]["count"] > 0 and report["stall_without_fault"]["count"] > 0
    assert not pids_working_in(work) and not uplinks(work)
    assert not list(work.iterdir())
