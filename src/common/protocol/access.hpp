// Messages on tokens, and on what their holders may have done to their results.
#pragma once

#include <optional>

#include "common/base/serial.hpp"
#include "common/format/over_time.hpp"

namespace tp {

// Adds to the tokens that a helper refuses. The answer is all of them.
struct RevokeTokens {
  static constexpr uint16_t kType = 130;
  using Reply = std::vector<std::string>;
  std::vector<std::string> tokens;
  bool records = false;  // It writes them to the store too, before it answers.
  MSGPACK_DEFINE(tokens, records)
};

// Lines for the person who asked.
struct Printout {
  std::vector<std::string> lines;
  std::vector<std::string> warnings;
  MSGPACK_DEFINE(lines, warnings)
};

// A helper may come to an order long after another has carried it out. So an order names the run as its
// sender saw it, and reaches nothing that has come since.
struct SeenRun {
  RunId id;
  uint64_t published = 0;  // Only for an order to remove steps.
  bool is_closed = false;
  uint64_t rule_changes = 0;
  MSGPACK_DEFINE(id, published, is_closed, rule_changes)
};

// It changes nothing.
struct SeeRun {
  static constexpr uint16_t kType = 134;
  using Reply = SeenRun;
  enum Purpose : uint8_t { kExpire = 0, kRemoveSteps = 1, kRemoveRun = 2, kRestoreOlder = 3 };
  std::string name;
  std::optional<std::string> run;
  uint8_t purpose = kExpire;
  MSGPACK_DEFINE(name, run, purpose)

  // It then finds a deleted run too, if that leaves something to do.
  [[nodiscard]] bool is_to_remove_it() const { return purpose >= kRemoveRun; }
};

// As `tidepool rm`.
struct RemoveResults {
  static constexpr uint16_t kType = 131;
  using Reply = Printout;
  SeenRun run;
  std::optional<int64_t> before;  // Without it, the whole run.
  bool restore_older = false;
  MSGPACK_DEFINE(run, before, restore_older)
};

// As `tidepool share`.
struct ShareResults {
  static constexpr uint16_t kType = 132;
  using Reply = Printout;
  std::optional<std::string> name;
  std::optional<std::string> user;
  std::vector<std::string> add;
  std::vector<std::string> remove;
  uint64_t ticket = 0;  // Random, and the same for each helper that gets this order.

  [[nodiscard]] bool changes() const { return !add.empty() || !remove.empty(); }
  MSGPACK_DEFINE(name, user, add, remove, ticket)
};

// As `tidepool expire`.
struct ExpireResults {
  static constexpr uint16_t kType = 133;
  using Reply = Printout;
  SeenRun run;
  std::optional<std::string> user;  // In place of that.
  std::optional<Expiry> rule;       // Without one, it only shows.
  MSGPACK_DEFINE(run, user, rule)
};

}  // namespace tp
