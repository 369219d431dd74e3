// What a run's ledger needs of this helper, and how soon. No I/O.
#pragma once

#include "helper/fellow_watch.hpp"
#include "helper/idle_watch.hpp"

namespace tp {

struct Duty {
  enum class Kind : uint8_t {
    kMove,     // A handover to new members, or to the store if the run is closed or the pool stops.
    kPark,     // A handover to the store, once no sender has wanted the ledger for `delay`.
    kResume,   // A handover from the store.
    kRelease,  // A handover from the store to the store, which ends a claim that led to nothing.
    kSettle,   // Publishing the complete steps of a parked ledger.
    kLeave,    // Removing a parked run from etcd.
  };
  Kind kind = Kind::kMove;
  Duration delay{0};  // Those that should act first get the time to.
  bool sealed = false;
  bool until_wanted = false;  // A sender's call makes it due sooner, and nothing announces such a call.
  bool operator==(const Duty&) const = default;
};

class Duties {
 public:
  Duties(const Node& node, const Members& members, const FellowWatch& fellows, const IdleWatch& idle,
         Duration idle_time)
      : node_(node), members_(members), fellows_(fellows), idle_(idle), idle_time_(idle_time) {}

  // For a ledger that this helper has not been asked to resume.
  [[nodiscard]] std::optional<Duty> of(const RunEntry& run) const;

 private:
  [[nodiscard]] std::optional<Duty> as_member(const RunEntry& run, int64_t position) const;
  [[nodiscard]] std::optional<Duty> while_parked(const RunEntry& run) const;
  [[nodiscard]] bool stands_by_for(const RunEntry& run) const;

  const Node& node_;
  const Members& members_;
  const FellowWatch& fellows_;
  const IdleWatch& idle_;
  Duration idle_time_;
};

template <class Range, class... Projection>
std::optional<int64_t> position_in(const Range& range, const HelperId& id, Projection... projection) {
  const auto found = std::ranges::find(range, id, projection...);
  if (found == range.end()) return std::nullopt;
  return found - range.begin();
}

}  // namespace tp
