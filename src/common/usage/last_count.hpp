// Only a survey of the whole store finds all of a user's runs, and a pool that has just started has made
// none. So accountants leave their last count in the store. It tells the next which simulations to measure
// first, and stands for each until that is done. It is never more than a start: a survey outranks it.
#pragma once

#include <algorithm>
#include <map>

#include "common/usage/user_settings.hpp"

namespace tp {

struct LastCount {
  static constexpr std::string_view kName = "count";
  static constexpr FileKind kKind = FileKind::kLastCount;
  std::map<std::string, uint64_t> bytes;  // By simulation.
  MSGPACK_DEFINE(bytes)

  bool operator==(const LastCount&) const = default;

  [[nodiscard]] uint64_t total() const {
    uint64_t sum = 0;
    for (const auto& [name, own] : bytes) sum += own;
    return sum;
  }

  // A count that grows changes at every look, and is written only now and then.
  [[nodiscard]] bool outdates(const LastCount& written, bool is_at_rest) const {
    constexpr uint64_t kParts = 16;
    const auto name_of = [](const auto& item) { return item.first; };
    if (!std::ranges::equal(bytes, written.bytes, {}, name_of, name_of)) return true;
    const uint64_t now = total();
    const uint64_t before = written.total();
    return std::max(now, before) - std::min(now, before) > (is_at_rest ? 0 : before / kParts);
  }
};

}  // namespace tp
