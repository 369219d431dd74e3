// Follows etcd, and does what each run's ledger needs of this helper: a publisher where it is a member, and
// in its turn a handover, or the settling of a parked ledger.
#pragma once

#include "helper/fellow_watch.hpp"
#include "ledger/members.hpp"
#include "publish/publisher.hpp"

namespace tp {

class Keeper {
 public:
  Keeper(Node& node, Members& members, Proposer& proposer, Assembler& assembler);

  // Has this helper try, for a few seconds, to give a parked ledger members.
  void wake(const RunId& run);
  // True if no ledger depends on this helper.
  [[nodiscard]] bool is_free() const;

 private:
  struct Duty {
    bool settle = false;  // Otherwise a handover.
    bool sealed = false;
    Duration delay{0};  // Those that should act first get the time to.
    bool operator==(const Duty&) const = default;
  };
  struct Tending {
    explicit Tending(Loop& loop) : changed(loop) {}
    Bell changed;
    std::optional<Revision> settle_tried;
  };

  Task<> review_runs();
  void update_publisher(const RunRef& run);
  [[nodiscard]] std::optional<Duty> duty(const RunEntry& run) const;
  [[nodiscard]] std::optional<Duty> parked_duty(const RunEntry& run) const;
  [[nodiscard]] bool is_last_resort() const;
  [[nodiscard]] Instant next_lull(const RunEntry& run) const;
  [[nodiscard]] Duration longest_wait_for_lull() const;
  Task<> tend(RunId id, Tending& tending);

  Node& node_;
  Members& members_;
  Proposer& proposer_;
  Assembler& assembler_;
  std::map<RunId, Instant> wished_until_;
  std::map<RunId, Tending> tending_;
  std::map<RunId, std::unique_ptr<Publisher>> publishers_;
  Bell review_;
  FellowWatch fellows_{node_, review_};
  Scope scope_;
};

}  // namespace tp
