// Applies a Quantiser. Code is uint16_t for kNarrowGrid and Bits<T> otherwise. Arrays of codes are aligned
// and have room for whole words.
#pragma once

#include "common/codec/quantiser.hpp"

namespace tp::codec {

// Sets the bit in `escapes` of each cell that its code would not bring back as promised, and clears the rest.
template <class T, class Code>
void quantise(const Quantiser<T>& quantiser, ByteSpan values, Code* codes, uint64_t* escapes);

template <class T, class Code>
void dequantise(const Quantiser<T>& quantiser, const Code* codes, std::span<std::byte> values);

}  // namespace tp::codec
