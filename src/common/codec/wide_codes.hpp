// The wave coding takes 16 bits of a code. Of a wider code it takes the *middle*: the lowest 16 that still
// tell how far a cell is from its neighbours. The bits below are mostly noise, and those above follow from
// the cell before. The *rest* is what that leaves of the code, and is small.
#pragma once

#include <span>

#include "common/base/box.hpp"

namespace tp::codec {

struct Middles {
  const uint16_t* codes = nullptr;
  Extent extent{};
  unsigned shift = 0;      // The bits below the middle. It counts modulo the width of a code.
  bool has_marks = false;  // If so, a cell whose middle is kEscapeMark is left out.
};

// Returns the shift.
template <class Code>
unsigned take_middles(std::span<const Code> codes, const Extent& extent, uint16_t* middles);

template <class Code>
void take_rests(std::span<const Code> codes, const Middles& middles, Code* rests);

// Turns the rests into the codes.
template <class Code>
void add_middles(const Middles& middles, std::span<Code> rests);

}  // namespace tp::codec
