// What a run's ledger needs of this helper, and how soon. No I/O.
#pragma once

#include "helper/core/fellow_watch.hpp"
#include "helper/core/idle_watch.hpp"
#include "helper/ledger/handover.hpp"

namespace tp {

// Each goes on by itself, so one that waits for the store or for etcd holds up no other.
enum class Chore : uint8_t {
  kMove,    // A handover to members.
  kPark,    // A handover to the store.
  kRecord,  // Writing a link to the store.
  kTell,    // Telling a tombstone's fellows.
  kLookUp,  // Reading the store's chain.
  kPost,    // Bringing etcd's hint up to date.
  kLeave,   // Removing a parked run from etcd and from the directory.
};
inline constexpr std::array kChores{Chore::kMove,   Chore::kPark, Chore::kRecord, Chore::kTell,
                                    Chore::kLookUp, Chore::kPost, Chore::kLeave};

struct Duty {
  Duration delay{0};        // Those that should act first get the time to.
  Aim aim = Aim::kMembers;  // Of a handover.
  bool when_idle = false;   // The delay runs from when a sender last wanted the ledger.
  bool operator==(const Duty&) const = default;
};

// What the helper has been asked for, or has found out, about a run.
struct Concerns {
  bool to_resume = false;
  bool to_close = false;
  bool is_in_doubt = false;  // As in Handover.
};

class Duties {
 public:
  Duties(const Node& node, const Members& members, const FellowWatch& fellows, const IdleWatch& idle,
         Duration idle_time)
      : node_(node), members_(members), fellows_(fellows), idle_(idle), idle_time_(idle_time) {}

  [[nodiscard]] std::optional<Duty> of(const RunId& id, Chore chore, Concerns concerns) const;

 private:
  [[nodiscard]] std::optional<Duty> to_move(const RunEntry& run, Concerns concerns) const;
  [[nodiscard]] std::optional<Duty> to_move_as_member(const RunEntry& run, int64_t position) const;
  [[nodiscard]] std::optional<Duty> to_park(const RunEntry& run) const;
  [[nodiscard]] std::optional<Duty> to_record(const RunId& id) const;
  [[nodiscard]] std::optional<Duty> to_tell(const RunId& id) const;
  [[nodiscard]] std::optional<Duty> to_post(const RunEntry& run) const;
  [[nodiscard]] std::optional<Duty> to_leave(const RunEntry& run) const;
  [[nodiscard]] bool stands_by_for(const RunEntry& run) const;
  [[nodiscard]] bool pool_stops() const;
  [[nodiscard]] bool has_offer(const RunId& id) const;

  const Node& node_;
  const Members& members_;
  const FellowWatch& fellows_;
  const IdleWatch& idle_;
  Duration idle_time_;
};

}  // namespace tp
