// A helper's visits to runs, whose windows it spreads over the pool, and its shares of other visitors'
// windows.
#pragma once

#include "helper/node/node.hpp"
#include "helper/node/user_meter.hpp"
#include "helper/upkeep/messages.hpp"
#include "helper/upkeep/pool_clock.hpp"

namespace tp::upkeep {

class Job;

class Visitor {
 public:
  Visitor(Node& node, UserMeter& users);

 private:
  struct Spread;

  Task<> visit(VisitRun request, Caller caller);
  Task<Result<WindowResult>> spread(const WindowPlan& plan);
  Task<> place(ComputeShare request, Spread& spread);
  Task<> compute(ComputeShare request, Caller caller);
  void log(const VisitReport& report);

  Node& node_;
  UserMeter& users_;
  PoolClock clock_{node_};
  std::map<std::string, const Job*> visiting_;   // By note.
  std::map<std::string, std::string> problems_;  // The last that was logged of each run.
  bool is_computing_ = false;                    // One share at a time bounds its memory, and its cores.
  Scope scope_;
};

}  // namespace tp::upkeep
