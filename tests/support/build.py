"""The build under test: $TIDEPOOL_BUILD, or build/."""

import os
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ.get("TIDEPOOL_BUILD", ROOT / "build")).resolve()
TIDEPOOL = BUILD / "bin" / "tidepool"


def run_tidepool(*args, check=True, timeout=180, **options):
    """Runs the command line, and returns the finished process with its output as text."""
    command = [str(TIDEPOOL), *map(str, args)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)
    if check and done.returncode != 0:
        raise AssertionError(f"{' '.join(command)} exited {done.returncode}\n{done.stdout}{done.stderr}")
    return done
