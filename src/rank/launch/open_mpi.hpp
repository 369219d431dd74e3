// How Open MPI 4 is made to pass variables to its ranks behind ssh.
#pragma once

#include <map>

#include "rank/launch/origin.hpp"

namespace tp {

// The variables to set, so that an mpirun of this command passes `names` on. None if the command, or a script
// that it names, has a list of its own: Open MPI 4 cannot combine two.
std::map<std::string, std::string> open_mpi_4_forwarding(const std::vector<std::string>& names,
                                                         const Surroundings& surroundings,
                                                         const std::vector<std::string>& command);

}  // namespace tp
