// Numbers as messages give them.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace tp {

// Such as "1 step" or "3 steps".
inline std::string counted(size_t count, std::string_view thing) {
  return fmt::format("{} {}{}", count, thing, count == 1 ? "" : "s");
}

// Such as "1.5 GB".
inline std::string size_text(uint64_t bytes) {
  if (bytes < 1000) return fmt::format("{} B", bytes);
  auto size = static_cast<double>(bytes) / 1000;
  const char* prefix = "kMGTPE";
  for (; size >= 1000; size /= 1000) ++prefix;
  return fmt::format("{:.1f} {}B", size, *prefix);
}

}  // namespace tp
