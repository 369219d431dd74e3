// Switches for comparing designs in one build. Not for release.
#pragma once

#include <cstdint>
#include <cstdlib>

namespace tp {

inline uint64_t trial(const char* name, uint64_t usual) {
  const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return text == nullptr ? usual : std::strtoull(text, nullptr, 10);
}

}  // namespace tp
