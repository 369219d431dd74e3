// Has holders write a run's packs before an assembler needs them. The leader of its ledger does that.
#pragma once

#include "helper/ledger/member.hpp"
#include "helper/publish/finished_holders.hpp"
#include "helper/publish/flusher.hpp"

namespace tp {

class EarlyFlush {
 public:
  EarlyFlush(Node& node, Flusher& flusher, RunRef run, const Member& member)
      : node_(node), flusher_(flusher), run_(std::move(run)), member_(member) {}

  // Lets packs be written while their step fills, or waits for a straggler.
  void watch_filling(StepIndex step);
  // Lets the packs of a full step be written while earlier ones are published.
  void flush_ahead(StepIndex step);
  void forget_before(StepIndex published);

 private:
  struct Filling {
    FinishedHolders holders;
    bool watched = false;  // By flush_early().
  };

  Task<> flush_early(StepIndex step);
  void flush(StepIndex step, std::span<const Vote* const> votes);
  Task<> send(std::vector<FlushOrder> orders);

  Node& node_;
  Flusher& flusher_;
  RunRef run_;
  const Member& member_;
  std::set<StepIndex> flushed_ahead_;
  std::map<StepIndex, Filling> filling_;
  Scope scope_;
};

}  // namespace tp
