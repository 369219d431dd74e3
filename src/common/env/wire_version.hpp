#pragma once

#include <cstdint>

namespace tp {

// Programs of different versions refuse each other's links.
constexpr uint8_t kWireVersion = 6;

}  // namespace tp
