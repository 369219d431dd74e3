"""The programs in docs/writing.md all write the same result."""

import re
import sys

import pytest

from support.build import BUILD, ROOT, run_program
from support.writing import published

COMPILERS = {"cpp": ["c++", "-std=c++20", "-x", "c++", f"-I{ROOT}/include"],
             "fortran": ["gfortran", "-x", "f95", "-ffree-form", f"-I{BUILD}/fortran"]}
LIBRARIES = [f"-L{BUILD}/lib", f"-Wl,-rpath,{BUILD}/lib", "-ltidepool_fortran", "-ltidepool"]


@pytest.mark.parametrize("language", ["python", "cpp", "fortran"])
def test_the_program_in_the_manual(shared_pool, tmp_path, language):
    source = tmp_path / "source"
    text, = re.findall(f"```{language}\n(.*?)```", (ROOT / "docs/writing.md").read_text(), re.DOTALL)
    source.write_text(text)
    command = [sys.executable, source]
    if language in COMPILERS:
        command = [tmp_path / "program"]
        run_program(*COMPILERS[language], source, "-o", *command, *LIBRARIES)
    run_program(*command, cwd=shared_pool.dir.parent)  # Any difference from the others would be a conflict.
    rho = published(shared_pool, "jet", 100)["rho"][...]
    assert rho.shape == (16, 32, 64) and abs(rho - 1).max() <= 1e-3
