// A helper's time of day, by its own clock and those of a few other failure domains. It counts on by the
// monotonic clock, so a clock that jumps changes nothing until the others have been asked.
#pragma once

#include "helper/node/node.hpp"
#include "helper/upkeep/time_of_day.hpp"

namespace tp::upkeep {

// It keeps the node's date_unix_ms() right.
class PoolClock {
 public:
  explicit PoolClock(Node& node);

  [[nodiscard]] TimeOfDay now() const;

 private:
  [[nodiscard]] int64_t own_origin() const;
  [[nodiscard]] std::vector<Address> witnesses() const;
  Task<> keep_time();
  Task<bool> compare();
  Task<> watch_store_clock();
  Task<> note_uptime();

  Node& node_;
  std::optional<TimeOfDay> origin_;         // When the monotonic clock read zero.
  bool is_one_machine_ = true;              // Its witnesses are all on its own, whatever their domains.
  int64_t believed_origin_ = own_origin();  // As a second clock last had it, or else its own at the start.
  size_t domains_ = 0;
  Bell changed_;
  Bell joined_{node_.loop};
  Scope scope_;
};

}  // namespace tp::upkeep
