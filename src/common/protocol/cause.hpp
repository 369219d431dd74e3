// Ranks wait for many reasons, and each has another remedy. Whoever refuses or delays a block knows which, so
// it gives the kind with its words, and nobody further on has to guess. docs/troubleshooting.md has a row for
// each kind.
#pragma once

#include <array>

#include "common/base/serial.hpp"

namespace tp {

// The numbers are part of the wire format.
enum class WaitCause : uint8_t {
  kOther = 0,
  kHelpersBusy = 1,
  kHelperFault = 2,  // One is late, or out of reach.
  kTooFewHelpers = 3,
  kHelperMemory = 4,
  kHelperDisk = 5,
  kStoreSlow = 6,
  kStoreFull = 7,
  kStoreFails = 8,
  kQuota = 9,
  kLedger = 10,
  kOpenSteps = 11,
  kRanksLink = 12,
  kHelpersLinks = 13,
  kInTransit = 14,  // Nothing has refused the block, and no link shows a queue.
  kRank = 15,
};

// As scripts and metrics have it.
constexpr std::string_view cause_name(WaitCause cause) {
  constexpr std::array<std::string_view, 16> kNames{
      "other",         "helpers_busy",  "helper_fault", "too_few_helpers",
      "helper_memory", "helper_disk",   "store_slow",   "store_full",
      "store_fails",   "quota",         "ledger",       "open_steps",
      "ranks_link",    "helpers_links", "in_transit",   "rank"};
  const auto index = static_cast<size_t>(cause);
  return kNames[index < kNames.size() ? index : 0];
}

struct Trouble {
  WaitCause cause = WaitCause::kOther;
  std::string words;  // For people. Empty if there is no trouble.
  MSGPACK_DEFINE(cause, words)

  // With `otherwise` for an error that has no kind of its own.
  static Trouble of(const Error& error, WaitCause otherwise) {
    return {error.cause == WaitCause::kOther ? otherwise : error.cause, error.message};
  }
  [[nodiscard]] bool empty() const { return words.empty(); }
  [[nodiscard]] Error as_error(Code code = Code::kUnavailable) const { return {code, words, cause}; }
};

}  // namespace tp
