#pragma once

#include <fmt/core.h>

#include <array>
#include <string>
#include <vector>

namespace tp::cli {

template <size_t Columns>
void print_table(const std::vector<std::array<std::string, Columns>>& rows) {
  std::array<size_t, Columns - 1> widths{};
  for (const auto& row : rows) {
    for (size_t i = 0; i < widths.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  for (const auto& row : rows) {
    for (size_t i = 0; i < widths.size(); ++i) fmt::print("{:{}}  ", row[i], widths[i]);
    fmt::print("{}\n", row.back());
  }
}

}  // namespace tp::cli
