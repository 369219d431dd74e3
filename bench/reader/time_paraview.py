"""Times ParaView on a store. Usage: pvpython time_paraview.py STORE NAME"""

import json
import statistics
import sys
import time
from collections.abc import Callable
from typing import Any

from paraview import simple


def timed(call: Callable[..., Any], *arguments: Any, **options: Any) -> tuple[Any, float]:
    began = time.perf_counter()
    return call(*arguments, **options), time.perf_counter() - began


reader, open_s = timed(simple.TidepoolReader, FileName=sys.argv[1], Simulation=sys.argv[2])
step_s = statistics.median(timed(reader.UpdatePipeline, each)[1] for each in reader.TimestepValues[:20])
points = reader.GetDataInformation().GetNumberOfPoints()
assert points > 0
print(json.dumps({"open_s": open_s, "step_s": step_s, "reload_s": timed(simple.ReloadFiles, reader)[1],
                  "points": points}))
