// A program that closes a default run while the pool is down looks to the pool like one that has crashed. So
// it keeps its leaving in a temporary file, and the rank's next program, which runs on the same machine,
// delivers it. Without that file the next program is refused, so no failure here can mix two simulations.
#pragma once

#include <filesystem>

#include "base/digest.hpp"
#include "format/visit.hpp"
#include "writer/launcher.hpp"

namespace tp {

class Farewell {
 public:
  // Of that rank of the launch.
  Farewell(const Digest& pool, const RunId& run, const Launch& launch);

  void keep(const Visit& leaving) const;
  // One for each process.
  [[nodiscard]] std::vector<Visit> read() const;
  void discard(const Visit& leaving) const;

 private:
  [[nodiscard]] bool is_own() const;

  std::filesystem::path folder_;
};

}  // namespace tp
