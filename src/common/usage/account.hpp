// What a pool's accountant and its helpers each know of a user, and what follows from that. No I/O.
#pragma once

#include <map>

#include "common/base/serial.hpp"
#include "common/env/loop.hpp"
#include "common/store/store.hpp"

namespace tp {

// What a user who has `own` bytes of a space must leave free. One who has little may take four fifths of what
// is left, so there is always room for the next.
constexpr uint64_t room_to_leave(uint64_t space, uint64_t own) {
  return std::min(last_part_of(space), own / 4);
}

// Near enough to its last part for users' figures to matter.
inline bool is_tight(const std::optional<StoreSpace>& space) {
  return space && space->free_bytes < 2 * last_part_of(space->total_bytes);
}

constexpr Duration kReportPeriod = 1s;

struct UserReport {
  uint64_t taken_bytes = 0;  // First copies, since the helper last had an answer.
  uint64_t held_bytes = 0;
  MSGPACK_DEFINE(taken_bytes, held_bytes)
};

struct Allowance {
  uint64_t used_bytes = 0;  // Stored, or on their way there.
  std::optional<uint64_t> quota_bytes;
  uint64_t leaves_free_bytes = 0;  // On each shard.
  uint64_t report_after_bytes = UINT64_MAX;
  uint64_t last_part_bytes = 0;      // Of each shard, once the store is tight.
  uint64_t part_bytes = UINT64_MAX;  // Of what is left of the quota, for this helper until it hears again.
  MSGPACK_DEFINE(used_bytes, quota_bytes, leaves_free_bytes, report_after_bytes, last_part_bytes, part_bytes)
};

// The accountant's. Between two measurements it goes by what helpers have taken.
class Account {
 public:
  Allowance answer(uint64_t helper, const UserReport& report, Instant now);
  void note_stored(uint64_t bytes, Instant now);
  [[nodiscard]] uint64_t used_bytes() const { return std::max(expected_, stored_.value_or(0)); }

  std::optional<uint64_t> quota_bytes;
  // Of the fullest shard, without what is not Tidepool's. If it is tight, note_stored() is of the same time.
  std::optional<StoreSpace> space;
  size_t shards = 1;
  size_t helpers = 1;

 private:
  struct Reporter {
    Instant heard;
    uint64_t held_bytes = 0;
    uint64_t promised_bytes = 0;  // Of the quota.
  };

  [[nodiscard]] uint64_t leaves_free() const;

  std::optional<uint64_t> stored_;
  uint64_t expected_ = 0;
  std::map<uint64_t, Reporter> reporters_;
  uint64_t promised_bytes_ = 0;
};

// A helper's. It keeps what it last heard of a user for as long as it hears nothing else. Runs of the pool's
// key have no user, and no limit.
class Allowances {
 public:
  // These two give true if a report should go at once.
  bool note_active(const std::string& user, Instant now);
  bool note_taken(const std::string& user, uint64_t bytes);
  // On each user who has lately been active, or has bytes in `held`.
  [[nodiscard]] std::map<std::string, UserReport> reports(const std::map<std::string, uint64_t>& held,
                                                          Instant now) const;
  void note_answer(const std::string& user, const UserReport& reported, const Allowance& allowance);
  // The accountant answers, but the store has told it nothing of the user. No send waits for the store.
  void note_uncounted(const std::string& user);

  [[nodiscard]] bool has_met(const std::string& user) const { return users_.contains(user); }
  // kNoSpace if the user is over their quota, or over this helper's part of it.
  [[nodiscard]] Result<> check_quota(const std::string& user) const;
  // Of the store. Nothing if that is not known yet.
  [[nodiscard]] std::optional<uint64_t> leaves_free(const std::string& user) const;
  // What the user's steps must leave until they are next. 0 while the store has room.
  [[nodiscard]] uint64_t last_part(const std::string& user) const;

 private:
  struct Known {
    std::optional<Allowance> allowance;
    uint64_t taken_bytes = 0;
    Instant active_until = Instant::min();
  };
  std::map<std::string, Known> users_;
};

}  // namespace tp
