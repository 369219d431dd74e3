// The wave coding: lossless, for an array of 16-bit codes. Like the lattice coding it predicts each code by
// fitted weights, and codes the error by its context. But the lattice's reader must go cell by cell, and here
// 32 rows advance together, each with an entropy coder of its own.
#pragma once

#include "common/codec/bit_stream.hpp"
#include "common/codec/wave_history.hpp"

namespace tp::codec {

// Writes the model to `bits`, and returns the coders' states and words, which stay in the thread's memory.
// The sheets are as fit_wave_weights() takes them.
std::span<const uint16_t> write_wave(const WaveShape& shape, const uint16_t* codes, const uint16_t* marked,
                                     bool wraps, BitWriter& bits);

// It cannot fail: any bytes give some codes. An escape gets kEscapeMark.
void read_wave(const WaveShape& shape, bool has_escapes, BitReader& bits, std::span<const uint8_t> words,
               uint16_t* sheet);

}  // namespace tp::codec
