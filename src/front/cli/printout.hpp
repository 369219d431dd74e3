#pragma once

#include "common/protocol/access.hpp"

namespace tp::cli {

inline void print_out(const Printout& printout) {
  for (const std::string& line : printout.lines) fmt::print("{}\n", line);
  std::fflush(stdout);
  for (const std::string& line : printout.warnings) fmt::print(stderr, "{}\n", line);
}

}  // namespace tp::cli
