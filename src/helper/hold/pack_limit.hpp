// On a disk that the store shares with the helpers, records free their room only once they are stored. A pack
// that does not fit there would wait for ever, though a part of it fits and frees more than it takes. So such
// a step's packs shrink until one fits, and then grow again. No I/O.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

namespace tp {

class PackLimit {
 public:
  void note_no_space(size_t records) { most_ = std::max<size_t>(records / 2, 1); }
  void note_written(size_t records) {
    if (most_) most_ = std::max(*most_, 2 * records);
  }
  void lift() { most_.reset(); }

  // The step's packs then go one at a time, or together they would need the same room.
  [[nodiscard]] bool applies() const { return most_.has_value(); }
  [[nodiscard]] size_t most_records() const { return most_.value_or(SIZE_MAX); }

 private:
  std::optional<size_t> most_;
};

}  // namespace tp
