#pragma once

#include <map>

#include "common/base/serial.hpp"

namespace tp {

// Fills a list in which no two values serialize alike.
template <class T>
class DistinctValues {
 public:
  explicit DistinctValues(std::vector<T>& values) : values_(values) {}

  // Adds the value if it is new.
  uint32_t position_of(const T& value) {
    const auto [known, is_new] = positions_.try_emplace(serialize(value), values_.size());
    if (is_new) values_.push_back(value);
    return known->second;
  }

 private:
  std::vector<T>& values_;
  std::map<std::string, uint32_t> positions_;
};

}  // namespace tp
