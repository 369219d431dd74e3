// What map_share() returns and AnalysisMerger takes.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/base/serial.hpp"

namespace tp::analysis {

constexpr uint32_t kPartialVersion = 2;

struct Part {
  std::optional<std::string> failure;
  std::string bytes;
  MSGPACK_DEFINE(failure, bytes)
};

struct Partial {
  uint32_t version = 0;
  uint64_t cells = 0;       // In the share's blocks.
  std::vector<Part> parts;  // Features and pictures, as far as the field asks for them, or else its plug-in.
  MSGPACK_DEFINE(version, cells, parts)
};

}  // namespace tp::analysis
