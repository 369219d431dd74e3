"""The ADIOS2 engine and the ParaView reader, as their users call them."""

import json
import time
from collections.abc import Callable, Mapping
from functools import partial
from typing import Any

from suite.peer import install, run_adios2
from suite.pool import fresh_pool, time_load
from suite.setting import BUILD, ROOT, Figures, Setting, Unavailable, output_of, pinned

LOADS: dict[str, dict[str, Any]] = {"small": {"load": "fields", "steps": 20, "pause": 0.2},
                                    "large": {"blocks_each": 8, "steps": 5, "pause": 1}}


def through_engine(setting: Setting, **options: Any) -> Figures:
    engine = setting.tidepool.parents[1] / "lib" / "libtidepool_adios2.so"
    if not engine.exists():
        raise Unavailable(f"no {engine}: run tests/support/install-programs adios2 before building")
    with fresh_pool(setting) as pool:
        return run_adios2(setting, in_transit=False, engine=engine, pool=pool.folder, **options)


def in_paraview(workload: Mapping[str, object], setting: Setting) -> Figures:
    pvpython = install("paraview") / "bin" / "pvpython"
    with fresh_pool(setting) as pool, setting.folder() as folder:
        time_load(setting, pool, {"simulations": 1, **workload})
        began = time.perf_counter()
        output_of(*pinned(setting.rank_cores), setting.tidepool, "export", pool.folder, "sim-0",
                  "--vtk", folder / "vtk")
        export_s = time.perf_counter() - began
        output = output_of(*pinned(setting.rank_cores), pvpython, ROOT / "bench/reader/time_paraview.py",
                           pool.folder, "sim-0", PV_PLUGIN_PATH=str(BUILD / "python/tidepool/paraview"),
                           PYTHONPATH=str(ROOT / "examples/paraview"))
    return {**json.loads(output.splitlines()[-1]), "export_s": export_s}


ENGINES: dict[str, Callable[..., Figures]] = {
    "": through_engine, "-sst": run_adios2, "-bp5": partial(run_adios2, in_transit=False),
    "-bp5-raw": partial(run_adios2, in_transit=False, raw=True)}
SCENARIOS: dict[str, Callable[[Setting], Figures]] = {
    **{f"engine-{size}{ending}": partial(run, **load)
       for size, load in LOADS.items() for ending, run in ENGINES.items()},
    "paraview-small": partial(in_paraview, {"ranks": 8, "block": "16x16x16", "steps": 1000, "period": 0.02}),
    "paraview-large": partial(in_paraview, {"ranks": 64, "steps": 3, "period": 1}),
}
