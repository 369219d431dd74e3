// Which releases can work together. A release has a wire version, which rises when it adds messages, fields
// or stored formats. A pool's level is the wire version whose additions its helpers may use. It rises only
// by `tidepool upgrade --finish`, so helpers of two successive releases can serve together until then.
// docs/protocol.md says what a new release may change.
#pragma once

#include <algorithm>
#include <cstdint>

namespace tp {

constexpr uint8_t kWireVersion = 6;

// The level of a pool that has never been given one. Earlier wire versions work only with their own.
constexpr uint8_t kFirstLevel = 6;
constexpr uint8_t kLowestLevelServed = std::max<uint8_t>(kFirstLevel, kWireVersion - 1);

// Both ends of a link reach the same verdict.
constexpr bool works_with(uint8_t wire_version) {
  return wire_version >= kLowestLevelServed && wire_version <= kWireVersion + 1;
}

constexpr bool serves_level(uint8_t level) { return level >= kLowestLevelServed && level <= kWireVersion; }

}  // namespace tp
