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
  // An id may be given to another folder, which must not pass for this one with an emptied disk. So each
  // folder draws a number, and another once it has drained. It is 0 in a folder of an earlier release.
  uint64_t folder_id = 0;
  MSGPACK_DEFINE(id, incarnation, address, domain, folder_id)

  [[nodiscard]] bool has_folder_of(const Identity& other) const {
    return id == other.id && folder_id == other.folder_id;
  }
};

// Of a link's format. Up to version 2 the chain lay in the run's folder.
constexpr uint16_t kLinkVersion = 3;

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
  uint16_t version = 2;
  // The rest is of epochs without members.
  StepIndex published = 0;   // As in its snapshot.
  bool was_away = false;     // The run's folder got no copy of that snapshot.
  bool is_replaced = false;  // Closed by `tidepool restore`.
  MSGPACK_DEFINE(number, kind, snapshot, follows, opened, id, members, failures, pool, has_backlog, folder,
                 is_half_closed, opened_id, version, published, was_away, is_replaced)

  [[nodiscard]] bool is_of_earlier_release() const { return version < kLinkVersion; }
  [[nodiscard]] bool outranks(const Epoch& other) const { return number > other.number; }
  [[nodiscard]] size_t names() const { return domains_to_bear(failures); }
  [[nodiscard]] size_t quorum() const { return quorum_to_bear(failures); }
  // A pool of an earlier release would take the copy in the run's folder for the chain, so it must not read
  // it.
  [[nodiscard]] uint16_t format_version() const { return version; }
  [[nodiscard]] bool parked() const { return !has_members(kind); }
  [[nodiscard]] bool closed() const {
    return is_half_closed || kind == EpochKind::kClosing || kind == EpochKind::kClosed;
  }
  [[nodiscard]] bool has_folder_of(const Identity& helper) const {
    return std::ranges::any_of(members, [&](const Identity& member) { return member.has_folder_of(helper); });
  }
  [[nodiscard]] std::optional<int64_t> position_of(const HelperId& helper) const {
    const auto found = std::ranges::find(members, helper, &Identity::id);
    return found == members.end() ? std::nullopt : std::optional(found - members.begin());
  }
};

}  // namespace tp
