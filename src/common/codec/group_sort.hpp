// Sorts a plane's groups into streams by their bit width, and gathers them back.
#pragma once

#include "common/codec/lorenzo.hpp"

namespace tp::codec {

// Stream 0 holds the widths, and stream w the groups of width w: four cells a byte up to width 2, two a byte
// up to width 4, and otherwise one.
constexpr size_t kStreams = 9;

// Both advance the pointers, and may touch a group's length beyond where they leave them.
void sort_groups(const Plane& plane, size_t words, std::array<uint8_t*, kStreams>& streams);
// The widths must have passed are_widths().
void gather_groups(std::array<const uint8_t*, kStreams>& streams, size_t words, Plane& plane);

}  // namespace tp::codec
