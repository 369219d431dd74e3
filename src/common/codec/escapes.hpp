// Escapes are the cells that are stored bit for bit. They come in runs, such as land in an ocean model.
// The arrays of runs, patterns and codes are Scratch, since the loops here run a little past their ends.
#pragma once

#include "common/codec/cells.hpp"

namespace tp::codec {

// Turns a bitmap of `cells` bits into lengths: by turns, of a run of coded cells and of a run of escapes.
// Coded cells at the end are left out. `runs` has room for cells + 1.
std::span<uint32_t> find_runs(const uint64_t* bitmap, size_t cells, uint32_t* runs);

// Sets the bit of each cell that has `code`, and clears the others.
void find_code(std::span<const uint16_t> codes, uint16_t code, uint64_t* bitmap);
// Gives each escape that code.
void fill_runs(std::span<const uint32_t> runs, uint16_t code, uint16_t* codes);
// Whether any code has its top bit set.
bool needs_16_bits(std::span<const uint16_t> codes);

// Copies the escapes to `patterns` and counts them. Each one's code repeats the code before it, which
// predicts well.
template <class Pattern, class Code>
size_t take_escapes(std::span<const uint32_t> runs, ByteSpan values, Code* codes, Pattern* patterns);

// False if the runs do not fit the values and the patterns.
template <class Pattern>
[[nodiscard]] bool restore_escapes(std::span<const uint32_t> runs, std::span<const Pattern> patterns,
                                   std::span<std::byte> values);

}  // namespace tp::codec
