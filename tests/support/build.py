"""The build under test: $TIDEPOOL_BUILD, or build/."""

import os
import re
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ.get("TIDEPOOL_BUILD", ROOT / "build")).resolve()
TIDEPOOL = BUILD / "bin" / "tidepool"
WIRE_VERSION = int(re.findall(r"kWireVersion = (\d+)", (ROOT / "src/common/env/wire_version.hpp").read_text())[0])


def run_tidepool(*args, **options):
    return run_program(TIDEPOOL, *args, **options)


def run_program(*args, check=True, timeout=180, **options):
    """Returns the finished process, with its output as text."""
    command = list(map(str, args))
    done = subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)
    if check and done.returncode != 0:
        raise AssertionError(f"{' '.join(command)} exited {done.returncode}\n{done.stdout}{done.stderr}")
    return done
