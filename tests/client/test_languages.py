"""What the compiled interfaces write reads back with the right values, axes and labels."""

import json
import sys

import numpy as np

import tidepool
from support.build import BUILD, ROOT, run_program
from support.writing import published


def declare_every_option(pool, run):
    """The compiled ranks declare the same, or get a conflict."""
    field = tidepool.Field((2, 3, 4), "float64", 5, rel_error=0.25, codec="small", every=6, fill_value=-7,
                           holes=True, units="m/s", origin=(3, 2, 1), spacing=(6, 5, 4), features_above=8,
                           pictures=True, plugins=["one", "two"])
    tidepool.connect(pool.file).open("options", run, -9, 10, fields={"u": field})


def test_c_and_cpp(shared_pool):
    declare_every_option(shared_pool, "cpp")
    run_program(BUILD / "bin/cpp_rank", shared_pool.file)
    step = published(shared_pool, "cpp", 0)
    np.testing.assert_array_equal(step["u"][...], np.arange(6).reshape(2, 3))
    assert (step.cycle, step.time, step["u"].units, step.analysis["u"]["count"]) == (7, 0.5, "m", 5)
    step = published(shared_pool, "mode", 0)
    figures = [step.analysis["u"][key] for key in ("fill_count", "min", "max")]
    assert (step.time, *figures) == (3e-310, 1, 2e-310, 2.0**64)


def test_fortran_reads_back_with_reversed_axes(shared_pool):
    declare_every_option(shared_pool, "fortran")
    assert run_program(BUILD / "bin/fortran_rank", shared_pool.file).stderr == ""
    step, values = published(shared_pool, "fortran", 10), np.arange(24).reshape(2, 3, 4)
    np.testing.assert_array_equal(step["u"][...], values)
    np.testing.assert_allclose(step["surface"][...], values[1], atol=1e-3)
    np.testing.assert_array_equal(step["line"][-4:], [np.nan, 1, 5, 9])
    assert (step["u"].units, step["u"].origin, step["u"].spacing) == ("m s-1", (3, 2, 1), (2, 0.25, 0.5))
    assert (step.cycle, step.time, step.analysis["surface"]["count"]) == (7, 0.5, 11)


def test_the_benchmark_covers_every_interface():
    benchmark = ROOT / "bench/interfaces/time_calls.py"
    rows = run_program(sys.executable, benchmark, "--sizes=4KB", "--repeats=1", "--json").stdout.splitlines()
    assert {json.loads(row)["language"] for row in rows} == {"c", "cpp", "fortran", "python"}
