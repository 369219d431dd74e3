// A run is a chain of epochs. Each names the only judge of its successor: its members, or the store if it has
// none. A link never changes once it is decided, so any copy of one is at worst stale.
#pragma once

#include "common/format/ledger_snapshot.hpp"
#include "common/protocol/admin.hpp"
#include "common/protocol/failures.hpp"
#include "common/protocol/names.hpp"

namespace tp {

struct Identity {
  HelperId id;
  Incarnation incarnation{};
  Address address;
  std::string domain;
  MSGPACK_DEFINE(id, incarnation, address, domain)
};

// The link that took a ledger out of the store. It is created in the run's folder itself, so it tells that
// folder from the run's other copies, which have the same uid.
struct Opening {
  uint64_t number = 0;
  ConfigId id{};
  bool is_passed_on = false;  // Every epoch of it has the id. Under 0.3.0 only the first had.
  auto operator<=>(const Opening&) const = default;
  MSGPACK_DEFINE(number, id, is_passed_on)

  // Before its first opening, a run has nothing to copy.
  [[nodiscard]] bool is_resumption() const { return number > 1; }
  [[nodiscard]] bool may_be(const Opening& other) const {
    const bool is_untold =
        (id == ConfigId{} || other.id == ConfigId{}) && !is_passed_on && !other.is_passed_on;
    return number == other.number && (id == other.id || is_untold);
  }
};

// Stored as FileKind::kEpoch. Its first three fields are those of EpochLink. Epoch 0 is parked and empty.
struct Epoch {
  uint64_t number = 0;
  EpochKind kind = EpochKind::kParked;
  uint64_t snapshot = 0;  // The number of the last one, or 0. Without members, that is the ledger.
  uint64_t follows = 0;   // The number of its predecessor.
  uint64_t opened = 0;    // Of the epoch in which the ledger last came out of the store.
  ConfigId id{};
  // A name that has no member is vacant. It counts in every quorum as one that never answers.
  std::vector<Identity> members;
  uint32_t failures = 1;     // The pool's setting when it was proposed.
  PoolName pool;             // That proposed it.
  bool has_backlog = false;  // Parked by a stop before a long row of steps with no field due.
  uint64_t folder = 0;       // layout::folder_hash() of the name under which its members know the run.
  // Parked in the middle of its closing, since its folder was away. It takes no blocks, and the next `close`
  // goes on from there.
  bool is_half_closed = false;
  ConfigId opened_id{};  // The id of the epoch `opened`. Release 0.3.0 left it out.
  MSGPACK_DEFINE(number, kind, snapshot, follows, opened, id, members, failures, pool, has_backlog, folder,
                 is_half_closed, opened_id)

  [[nodiscard]] Opening opening() const {
    return {opened, opened == number ? id : opened_id, opened_id != ConfigId{}};
  }
  [[nodiscard]] bool shares_opening(const Epoch& other) const { return opening().may_be(other.opening()); }
  // True if no chain can have both. A folder that is restored from a backup uses numbers again.
  [[nodiscard]] bool rules_out(const Epoch& other) const {
    return std::min(opened, other.opened) > 1 && !shares_opening(other) &&
           std::max(opened, other.opened) <= std::min(number, other.number);
  }
  [[nodiscard]] bool outranks(const Epoch& other) const { return number > other.number && !rules_out(other); }
  [[nodiscard]] size_t names() const { return domains_to_bear(failures); }
  [[nodiscard]] size_t quorum() const { return quorum_to_bear(failures); }
  // A pool of release 0.3.0 would misread the run's records, so it must not find the ledger.
  [[nodiscard]] uint16_t format_version() const { return 2; }
  [[nodiscard]] bool parked() const { return !has_members(kind); }
  [[nodiscard]] bool closed() const {
    return is_half_closed || kind == EpochKind::kClosing || kind == EpochKind::kClosed;
  }
  [[nodiscard]] std::optional<int64_t> position_of(const HelperId& helper) const {
    const auto found = std::ranges::find(members, helper, &Identity::id);
    return found == members.end() ? std::nullopt : std::optional(found - members.begin());
  }
};

}  // namespace tp
