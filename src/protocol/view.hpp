// A rank's picture of the pool, and how it routes by it. A stale view costs balance, never correctness.
#pragma once

#include "env/network.hpp"
#include "format/declaration.hpp"

namespace tp {

// The addresses of the active helpers. They are padded to one width and kept in one string, because every
// rank holds a copy.
class View {
 public:
  View() = default;
  View(int64_t version, const std::vector<Address>& helpers);

  [[nodiscard]] int64_t version() const { return version_; }
  [[nodiscard]] size_t size() const { return width_ == 0 ? 0 : addresses_.size() / width_; }
  [[nodiscard]] size_t machines() const;  // By their host names or addresses.
  [[nodiscard]] Address at(size_t position) const;

  // A group's helpers in order of preference. The first choices of consecutive groups go round the pool, and
  // the next size() - 1 choices name each other helper once. Requires a view that is not empty.
  [[nodiscard]] Address choice(uint64_t group, uint64_t preference) const;

  MSGPACK_DEFINE(version_, width_, addresses_)

 private:
  int64_t version_ = 0;
  uint32_t width_ = 0;
  std::string addresses_;
};

// Neighbouring blocks form a group and prefer the same helpers, which keeps packs large.
uint32_t group_size(const Declaration& declaration);
uint64_t group_count(const Declaration& declaration);

}  // namespace tp
