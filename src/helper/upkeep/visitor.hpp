// A helper's visits to runs, whose windows it spreads over the pool, and its shares of other visitors'
// windows.
#pragma once

#include "helper/node/node.hpp"
#include "helper/node/user_meter.hpp"
#include "helper/publish/analyst.hpp"
#include "helper/upkeep/messages.hpp"
#include "helper/upkeep/pool_clock.hpp"

namespace tp::upkeep {

class Job;

class Visitor {
 public:
  Visitor(Node& node, UserMeter& users, Analyst& analyst);

 private:
  struct Spread;

  Task<> visit(VisitRun request, Caller caller);
  Task<Result<WindowResult>> spread(const WindowPlan& plan);
  Task<Result<>> analyse(const WindowPlan& plan, WindowResult& result);
  Task<> place(ComputeShare request, Spread& spread);
  Task<> compute(ComputeShare request, Caller caller);
  void log(const VisitReport& report);

  Node& node_;
  UserMeter& users_;
  Analyst& analyst_;
  ShardCalls shards_{node_, Lane::kUpkeep};
  PoolClock clock_{node_};
  std::map<std::string, const Job*> visiting_;   // By note.
  std::map<std::string, std::string> problems_;  // The last that was logged of each run.
  std::set<std::string> doubted_;                // The runs of which it has logged a doubt.
  std::map<std::string, size_t> windows_;        // How many it spreads for each owner.
  // Only the first is computed, which bounds its memory and its cores. An owner has one, so they take turns.
  std::list<std::string> shares_;
  Signal share_ended_{node_.loop};
  Scope scope_;
};

}  // namespace tp::upkeep
