"""Tuned ADIOS2, from conda-forge, on the same cores."""

import json
import shutil
from pathlib import Path

from harness.load import as_arguments

from suite.setting import BUILD, ROOT, Figures, Setting, Unavailable, output_of

TUNING = {
    "MPIR_CVAR_ENABLE_HEAVY_YIELD": "1",  # Or waiting ranks starve SST's own threads.
    "MALLOC_MMAP_THRESHOLD_": str(4 << 30),  # These two keep a step's buffers for the next.
    "MALLOC_TRIM_THRESHOLD_": str(16 << 30),
    "FI_PROVIDER": "tcp",
    "OMP_NUM_THREADS": "1",
}


def install(name: str) -> Path:
    folder = ROOT / ".cache" / name
    if not folder.exists() and not shutil.which("micromamba"):
        raise Unavailable(f"{name} is installed with micromamba, which is not on the PATH")
    output_of(ROOT / "tests/support/install-programs", name)
    return folder


def run_adios2(setting: Setting, in_transit: bool = True, ranks: int | None = None,
               **options: object) -> Figures:
    """By default a rank simulates on each of the ranks' cores."""
    programs = install("adios2") / "bin"
    rank_cores = setting.rank_cores[:ranks]
    cores = [*rank_cores, *(setting.service_cores if in_transit else [])]
    field_library = BUILD / "lib" / "libbench_field.so"
    with setting.folder() as folder:
        output = output_of(
            programs / "mpiexec", "-n", len(cores), programs / "python", "-m", "mpi4py",
            ROOT / "bench" / "adios2" / "peer.py", folder, "--field-library", field_library,
            "--writers", len(rank_cores), "--cores", *cores, *as_arguments(options), **TUNING)
    return json.loads(output.splitlines()[-1])
