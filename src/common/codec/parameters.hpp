// How a modelled chunk sends floats, and the quantiser of its codes.
#pragma once

#include "common/codec/bit_stream.hpp"
#include "common/codec/chunk_format.hpp"

namespace tp::codec {

template <class T>
void put_word(uint64_t word, BitWriter& bits) {
  for (size_t done = 0; done < sizeof(T); done += 4) bits.put(word >> 8 * done, 32);
}

template <class T>
Bits<T> get_word(BitReader& bits) {
  uint64_t word = 0;
  for (size_t done = 0; done < sizeof(T); done += 4) word |= uint64_t{bits.get(32)} << 8 * done;
  return word;
}

template <class T>
void put_quantiser(const ChunkHeader& header, BitWriter& bits) {
  bits.put(static_cast<uint8_t>(header.method), 2);
  bits.put(header.shift, 6);
  put_word<T>(header.step_bits, bits);
  put_word<T>(header.base, bits);
}

template <class T>
Quantiser<T> get_quantiser(BitReader& bits) {
  return quantiser_of<T>({.method = static_cast<Method>(bits.get(2)),
                          .shift = std::min<uint8_t>(bits.get(6), kMantissaBits<T>),
                          .step_bits = get_word<T>(bits),
                          .base = get_word<T>(bits)});
}

}  // namespace tp::codec
