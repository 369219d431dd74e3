// Which processes a communicator has. One engine serves every MPI, so it has no mpi.h, and finds the calls in
// the program.
#pragma once

#include <cstdint>

namespace tp::adios {

// `library` is ADIOS2's for MPI, which is loaded, and `communicator` an adios2::helper::Comm of `size` ranks.
uint64_t digest_of_members(const char* library, const void* communicator, int size);

}  // namespace tp::adios
