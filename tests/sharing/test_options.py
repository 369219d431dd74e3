"""Every language has the same defaults and choices, and tells why a block was refused."""

import contextlib
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import tidepool
from support.build import BUILD
from support.dashboard import running_dashboard
from support.processes import wait_until
from support.uplinks import uplinks
from support.writing import paused

CPP = [BUILD / "bin/choosing_rank"]
PROGRAMS = {"c": CPP, "cpp": CPP, "fortran": [BUILD / "bin/choosing_fortran_rank"],
            "python": [sys.executable, Path(__file__).with_name("choosing_rank.py")]}
DEFAULTS = ["c-null", "c-zeroed", "cpp", "fortran", "python"]
CHOSEN = [f"{language}-chosen" for language in PROGRAMS]  # encode = helper, and uplink = private.
RELEASED = ["c-released"]  # With the first header, in which 0 is TIDEPOOL_ENCODE_HELPER.


def send(ranks):
    for rank in ranks:
        print(file=rank.stdin, flush=True)
    return [rank.stdout.readline() for rank in ranks]


@pytest.mark.parametrize("ways, by_rank, shared", [(DEFAULTS, True, True), (CHOSEN, False, False),
                                                   (RELEASED, False, True)],
                         ids=["default", "chosen", "released"])
def test_who_compresses_whose_uplink_it_is_and_why_it_is_busy(make_pool, tmp_path, ways, by_rank, shared):
    pool = make_pool(3)
    with running_dashboard(pool.file) as dashboard, contextlib.ExitStack() as stack:
        def count(event):
            return sum(dashboard.metric("helper_events_total", event=event))

        ranks = []
        for way in ways:
            file = shutil.copy(pool.file, tmp_path / f"{way}.toml")  # Each file has an uplink of its own.
            command = [*PROGRAMS[way.partition("-")[0]], file, way]
            ranks.append(stack.enter_context(
                subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)))
            stack.callback(ranks[-1].kill)
            assert ranks[-1].stdout.readline() == "open\n"
            assert len(uplinks(file)) == shared, way

        assert send(ranks) == ["0 \n"] * len(ways)
        wait_until(lambda: count("pieces_held") >= 2 * len(ways), what="the helpers' reports")
        assert count("pieces_compressed") == 0 if by_rank else count("pieces_compressed") >= len(ways)

        with paused(pool):
            for answer in send(ranks):
                assert re.fullmatch(rf"{tidepool.Outcome.BUSY.value} 127\.0\.0\.1:\d+: .* late\n", answer)


def test_an_unknown_uplink_is_refused(shared_pool):
    with pytest.raises(tidepool.Invalid, match="uplink.*shared.*private"):
        tidepool.connect(shared_pool.file, uplink="mine")
