"""The tests' ADIOS2 is built with MPICH, so Open MPI gets a stand-in for its library."""

import shutil

import pytest

from support.build import ROOT, run_program
from support.launchers import OPEN_MPI

LIBRARY = """
#include <mpi.h>
namespace adios2::helper {
struct Comm { MPI_Comm handle; };
MPI_Comm CommAsMPI(const Comm& given) { return given.handle; }
}
"""
PROGRAM = """
#include <dlfcn.h>
#include <mpi.h>
#include <cstdio>
#include "members.hpp"
int main(int, char** arguments) {
  MPI_Init(nullptr, nullptr);
  dlopen(arguments[1], RTLD_NOW);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm pair;
  MPI_Comm_split(MPI_COMM_WORLD, rank == 1, -rank, &pair);
  if (rank != 1) {
    const std::vector<int> members = tp::adios::ranks_in_world(arguments[1], &pair, 2);
    std::printf("%d %d\\n", members[0], members[1]);
  }
  MPI_Finalize();
}
"""


def test_the_engine_finds_a_communicator_s_ranks_under_open_mpi(tmp_path):
    if not shutil.which("mpicxx.openmpi"):
        pytest.skip("needs Open MPI")
    engine = ROOT / "bindings/adios2"
    build = "mpicxx.openmpi", "-std=c++20", "-DOMPI_SKIP_MPICXX", "-x", "c++", "-"
    run_program(*build, "-shared", "-fPIC", "-o", tmp_path / "library.so", input=LIBRARY)
    run_program(*build, engine / "members.cpp", "-I", engine, "-I", ROOT / "src", "-I", ROOT / "include",
                "-lfmt", "-o", tmp_path / "program", input=PROGRAM)
    done = run_program(*OPEN_MPI, "-n", 3, tmp_path / "program", tmp_path / "library.so")
    assert done.stdout == "2 0\n" * 2
