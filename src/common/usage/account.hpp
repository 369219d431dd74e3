// What a pool's accountants and its helpers each know of a user, and what follows from that. No I/O.
#pragma once

#include <map>

#include "common/base/serial.hpp"
#include "common/env/loop.hpp"
#include "common/store/store.hpp"
#include "common/usage/user_bytes.hpp"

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
// An accountant that has not looked at the store for so long may have lost it.
constexpr Duration kFreshFor = 2 * kReportPeriod;

// What a helper last heard, for an accountant that is new or lacks the store.
struct HeardOfQuota {
  uint64_t quota_bytes = 0;
  uint64_t stored_bytes = 0;
  uint64_t used_bytes = 0;
  int64_t age_ms = 0;  // Of the look at the store.
  bool is_recent = false;
  MSGPACK_DEFINE(quota_bytes, stored_bytes, used_bytes, age_ms, is_recent)
};

struct UserReport {
  uint64_t taken_bytes = 0;  // First copies, since the helper last had an answer.
  uint64_t held_bytes = 0;   // Of staging space, with every copy.
  WaitingByRun to_pack;      // This and the next only for a user with a quota.
  std::optional<HeardOfQuota> heard;
  MSGPACK_DEFINE(taken_bytes, held_bytes, to_pack, heard)
};
using UserReportsByName = std::map<std::string, UserReport>;

struct Allowance {
  uint64_t used_bytes = 0;  // Stored, or on their way there.
  std::optional<uint64_t> quota_bytes;
  uint64_t leaves_free_bytes = 0;  // On each shard.
  uint64_t report_after_bytes = UINT64_MAX;
  uint64_t last_part_bytes = 0;      // Of each shard, once the store is tight.
  uint64_t part_bytes = UINT64_MAX;  // Of what is left of the quota, for this helper until it hears again.
  int64_t age_ms = 0;                // Of the look at the store that it rests on.
  uint64_t stored_bytes = 0;         // These three are parts of `used_bytes`.
  uint64_t waiting_bytes = 0;
  uint64_t empty_runs_bytes = 0;
  std::map<RunUid, StepIndex> lets_in_before;  // The steps that pass a quota which is reached.
  MSGPACK_DEFINE(used_bytes, quota_bytes, leaves_free_bytes, report_after_bytes, last_part_bytes, part_bytes,
                 age_ms, stored_bytes, waiting_bytes, empty_runs_bytes, lets_in_before)
};

// An accountant's. Between two measurements it goes by what helpers have taken.
class Account {
 public:
  // Takes over what the helper has heard, if that is well newer than what this account rests on.
  void catch_up(const HeardOfQuota& heard, Instant now);
  Allowance answer(uint64_t helper, const UserReport& report, Instant now);
  void note_stored(StoredBytes stored, Instant now);
  [[nodiscard]] uint64_t used_bytes() const { return std::max({expected_, seen_before_, seen_bytes()}); }

  std::optional<uint64_t> quota_bytes;
  // Of the mean shard, without what is not Tidepool's. If it is tight, note_stored() is of the same time.
  std::optional<StoreSpace> space;
  size_t shards = 1;
  size_t helpers = 1;
  std::optional<Instant> looked;  // When some accountant last did, at the store.

 private:
  struct Reporter {
    Instant heard;
    uint64_t held_bytes = 0;
    uint64_t promised_bytes = 0;  // Of the quota.
    WaitingByRun to_pack;
    bool is_since_measuring = true;
  };
  struct Sums {
    uint64_t held_bytes = 0;
    uint64_t promised_bytes = 0;
    uint64_t unmeasured_bytes = 0;  // That were still to be packed after the last measurement.
    WaitingByRun waiting;
  };

  void take_over(const HeardOfQuota& heard, Instant now);
  void add_up(Instant now);
  void add(const Reporter& reporter);
  void subtract(const Reporter& reporter);
  [[nodiscard]] uint64_t stored_bytes() const { return stored_ ? stored_->all : 0; }
  [[nodiscard]] uint64_t seen_bytes() const { return stored_bytes() + sums_.unmeasured_bytes; }
  [[nodiscard]] uint64_t leaves_free() const;
  std::map<RunUid, StepIndex> lets_in_before();

  std::optional<StoredBytes> stored_;
  uint64_t expected_ = 0;
  uint64_t seen_before_ = 0;             // Between the last two measurements, less what has been deleted.
  Instant hears_all_ = Instant::min();   // When every holder will have reported to a new accountant.
  Instant adds_up_at_ = Instant::min();  // Again, without helpers that have stopped reporting.
  std::map<uint64_t, Reporter> reporters_;
  Sums sums_;
  std::optional<std::pair<RunUid, StepIndex>> going_on_;  // The step that was last let past the quota.
};

// A helper's. It keeps what it last heard of a user for as long as it hears nothing else. Runs of the pool's
// key have no user, and no limit.
class Allowances {
 public:
  // These two give true if a report should go at once.
  bool note_active(const std::string& user, Instant now);
  bool note_taken(const std::string& user, uint64_t bytes);
  // On each user who has lately been active, or is in `held`, which says what the helper has of them.
  [[nodiscard]] UserReportsByName reports(UserReportsByName held, Instant now) const;
  void note_answer(const std::string& user, const UserReport& reported, const Allowance& allowance,
                   Instant now);
  // The accountants answer, but know nothing of the user. No send waits for the store.
  void note_uncounted(const std::string& user);

  [[nodiscard]] bool has_met(const std::string& user) const { return users_.contains(user); }
  [[nodiscard]] bool has_news_of(const std::string& user, Instant now) const;
  // kNoSpace if the user is over their quota, or over this helper's part of it.
  [[nodiscard]] Result<> check_quota(const std::string& user) const;
  // The same for a block of this step, for a new run's declaration, and for the manifests of steps with no
  // field due. Each passes the quota where the user would otherwise be left with nothing to delete.
  [[nodiscard]] Result<> check_block(const std::string& user, RunUid run, StepIndex step) const;
  [[nodiscard]] Result<> check_declaration(const std::string& user, uint64_t bytes) const;
  [[nodiscard]] Result<> check_manifests(const std::string& user, uint64_t bytes) const;
  // What the pool may still derive from the user's steps. That passes the quota by as much again, since steps
  // may have to wait for it before they can be deleted.
  [[nodiscard]] uint64_t room_to_derive(const std::string& user) const;
  // Of the store. Nothing if that is not known yet.
  [[nodiscard]] std::optional<uint64_t> leaves_free(const std::string& user) const;
  // What the user's steps must leave until they are next. 0 while the store has room.
  [[nodiscard]] uint64_t last_part(const std::string& user) const;
  // True if the store is tight, and the user may still write into its last part.
  [[nodiscard]] bool has_little(const std::string& user) const {
    return leaves_free(user).value_or(UINT64_MAX) < last_part(user);
  }

  // A job that starts at the quota can open such a run, and then waits like any other.
  static constexpr uint64_t kSmallDeclarationBytes = uint64_t{16} << 10;

 private:
  struct Known {
    std::optional<Allowance> allowance;
    Instant answered;
    uint64_t taken_bytes = 0;
    Instant active_until = Instant::min();
  };

  // Null unless the user is known to have a quota.
  [[nodiscard]] const Known* with_quota(const std::string& user) const;

  std::map<std::string, Known> users_;
};

}  // namespace tp
