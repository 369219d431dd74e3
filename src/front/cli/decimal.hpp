// CLI11 reads whole numbers as C does: 0100 is 64, -1 wraps around, and too many digits give the largest
// value. Step numbers come padded with zeros, so every option of every command is read in decimal instead.
// NaN is refused, except as a fill value.
#pragma once

#include <CLI/CLI.hpp>

namespace tp::cli {

// Call it once the command has all its options.
void read_numbers_as_decimal(CLI::App& command);

}  // namespace tp::cli
