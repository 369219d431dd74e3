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

// As `tidepool rm`.
struct RemoveResults {
  static constexpr uint16_t kType = 131;
  using Reply = Printout;
  std::string name;
  std::optional<std::string> run;
  std::optional<int64_t> before;
  bool all = false;
  bool restore_older = false;
  MSGPACK_DEFINE(name, run, before, all, restore_older)
};

// As `tidepool share`.
struct ShareResults {
  static constexpr uint16_t kType = 132;
  using Reply = Printout;
  std::optional<std::string> name;
  std::optional<std::string> user;
  std::vector<std::string> add;
  std::vector<std::string> remove;
  bool apply = false;

  [[nodiscard]] bool changes() const { return !add.empty() || !remove.empty(); }
  MSGPACK_DEFINE(name, user, add, remove, apply)
};

// As `tidepool expire`.
struct ExpireResults {
  static constexpr uint16_t kType = 133;
  using Reply = Printout;
  std::string name;
  std::optional<std::string> run;
  std::optional<std::string> user;  // In place of those two.
  std::optional<Expiry> rule;       // Without one, it only shows.
  MSGPACK_DEFINE(name, run, user, rule)
};

}  // namespace tp
