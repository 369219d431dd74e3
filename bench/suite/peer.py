"""Tuned ADIOS2, from conda-forge, on the same cores."""

import json
import shutil

from harness.load import as_arguments

from suite.setting import BUILD, ROOT, Figures, Setting, Unavailable, output_of

ENVIRONMENT = ROOT / ".cache" / "adios2"
TUNING = {
    "MPIR_CVAR_ENABLE_HEAVY_YIELD": "1",  # Or waiting ranks starve SST's own threads.
    "MALLOC_MMAP_THRESHOLD_": str(4 << 30),  # These two keep a step's buffers for the next.
    "MALLOC_TRIM_THRESHOLD_": str(16 << 30),
    "FI_PROVIDER": "tcp",
    "OMP_NUM_THREADS": "1",
}


def install() -> None:
    if (ENVIRONMENT / "bin" / "mpiexec").exists():
        return
    if not shutil.which("micromamba"):
        raise Unavailable("ADIOS2 is installed with micromamba, which is not on the PATH")
    output_of(ROOT / "tests/support/install-programs", "adios2")


def run_adios2(setting: Setting, in_transit: bool = True, ranks: int | None = None,
               **options: object) -> Figures:
    """By default a rank simulates on each of the ranks' cores."""
    install()
    rank_cores = setting.rank_cores[:ranks]
    cores = [*rank_cores, *(setting.service_cores if in_transit else [])]
    field_library = BUILD / "lib" / "libbench_field.so"
    with setting.folder() as folder:
        output = output_of(
            ENVIRONMENT / "bin" / "mpiexec", "-n", len(cores), ENVIRONMENT / "bin" / "python", "-m", "mpi4py",
            ROOT / "bench" / "adios2" / "peer.py", folder, "--field-library", field_library,
            "--writers", len(rank_cores), "--cores", *cores, *as_arguments(options), **TUNING)
    return json.loads(output.splitlines()[-1])
