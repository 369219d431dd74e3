"""Installed sources that users compile."""

import re

from support.build import ROOT, run_program


def test_the_fortran_sources_compile_with_default_integers_of_eight_bytes(prefix, tmp_path):
    folder = prefix / "include/tidepool/fortran"
    names = re.findall(r"`(tidepool\w*\.f90)`", (ROOT / "docs/installing.md").read_text())
    command = ["gfortran", "-fsyntax-only", *(folder / name for name in names)]
    run_program(*command, cwd=tmp_path)
    wide = run_program(*command, "-fdefault-integer-8", cwd=tmp_path, check=False)
    assert wide.returncode == 0, wide.stderr


def test_the_installed_plugin_example_builds_by_itself(prefix, tmp_path):
    example = prefix / "share/doc/tidepool/examples/plugin"
    assert (example / "CMakeLists.txt").exists()
    built = run_program("sh", "-c", 'cmake "$0" -DCMAKE_PREFIX_PATH="$1" && cmake --build .', example, prefix,
                        cwd=tmp_path, check=False)
    assert built.returncode == 0, built.stdout + built.stderr
