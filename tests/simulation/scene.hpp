// Everything in one run of the simulation, and the operator who acts on it.
#pragma once

#include "checks/ledger_checks.hpp"
#include "ranks.hpp"

namespace tp::sim {

enum class Regime : uint8_t {
  kOneFaultyHelper,  // All else works, and every promise holds, those of time too.
  kChaos,            // Anything, but only one helper's disk loses data. Nothing is promised of time.
  kDoubleFault,      // Two disks lose their records.
};

struct Scene {
  // The seed chooses the regime, unless one is given.
  Scene(uint64_t seed, bool tracing, std::optional<Regime> given = std::nullopt);

  // Asks a random helper that runs.
  template <class Request>
  Task<Result<typename Request::Reply>> ask(Request request) {
    const std::vector<Host*> hosts = cluster.running();
    if (hosts.empty()) co_return fail(Code::kUnavailable, "no helper runs");
    const LinkId link = rpc.open(random.pick(hosts)->config.address);
    const Result<typename Request::Reply> reply = co_await rpc.ask(link, request, 3s);
    rpc.close(link);
    co_return reply;
  }
  SimulatedRank& add_rank(RankPlan plan) {
    return ranks.emplace_back(history, answers, fmt::format("r{}", ranks.size()), std::move(plan));
  }
  void add_ranks(std::vector<RankPlan> plans) {
    for (RankPlan& plan : plans) add_rank(std::move(plan));
  }

  World world;
  Scheduler& scheduler = world.scheduler;
  Random& random = world.random;
  const Regime regime;
  History history{world};
  LedgerChecks ledger{history};
  DataChecks data{history};
  AnswerChecks answers{history, data, regime == Regime::kOneFaultyHelper};
  Site machine{"machine"};  // For ranks that share a link.
  Site desk{"operator"};
  Process loop{scheduler, desk};  // Never paused or killed.
  Endpoint network{world.fabric, loop};
  Rpc rpc{loop, network};
  Cluster cluster;
  const Host* faulty_helper = nullptr;  // While it is the only one.
  std::list<SimulatedRank> ranks;
};

}  // namespace tp::sim
