"""How long after its last step is due a window is published, and its snapshots are gone."""

import json
import sys

from suite.pool import fresh_pool, peak_memory_mb
from suite.setting import BUILD, ROOT, Figures, Setting, output_of


def mean_over_time(setting: Setting, side: int, blocks: int, steps: int) -> Figures:
    with fresh_pool(setting) as pool:
        output = output_of(sys.executable, ROOT / "bench" / "upkeep" / "time_windows.py", pool.folder, side,
                           blocks, steps, PYTHONPATH=str(BUILD / "python"))
        helper_mb = max(peak_memory_mb(helper["pid"]) for helper in pool.status()["helpers"])
    return {**json.loads(output), "helper_mb": helper_mb}
