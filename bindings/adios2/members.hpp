// Which processes a communicator has. One engine serves every MPI, so it has no mpi.h, and finds the calls in
// the program.
#pragma once

#include <vector>

namespace tp::adios {

// `library` is ADIOS2's for MPI, which is loaded, and `communicator` an adios2::helper::Comm of `size` ranks.
std::vector<int> ranks_in_world(const char* library, const void* communicator, int size);

}  // namespace tp::adios
