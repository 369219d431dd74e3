// Everything in one run of the simulation, and the operator who acts on it.
#pragma once

#include "checks/ledger_checks.hpp"
#include "checks/send_checks.hpp"
#include "ranks.hpp"

namespace tp::sim {

// Where the pool bears two failures, each "one helper" here is two.
enum class Regime : uint8_t {
  kOneFaultyHelper,  // All else works, and every promise holds, those of time too.
  kOneFaultyUplink,  // The same, with no faulty helper.
  kChaos,            // Anything, but only one helper's disk loses data. Nothing is promised of time.
  kDoubleFault,      // All the disks with some block lose their records.
};

// Where the next ranks run.
struct Seating {
  size_t ranks_on_a_machine = 1;
  double sharing = 0;                // The chance that a rank uses its machine's uplink.
  double link_bytes_per_second = 0;  // Of a machine.
};

struct Scene {
  // The seed chooses the regime, unless one is given.
  Scene(uint64_t seed, bool tracing, std::optional<Regime> given = std::nullopt, uint32_t to_bear = 1);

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
  // On the newest machine, unless that is full.
  SimulatedRank& add_rank(RankPlan plan);
  Machine& add_machine();
  void add_ranks(std::vector<RankPlan> plans) {
    for (RankPlan& plan : plans) add_rank(std::move(plan));
  }

  [[nodiscard]] bool has_one_fault() const { return regime <= Regime::kOneFaultyUplink; }
  // Of serving helpers. A pool that is set to bear two failures opens no run with too few.
  [[nodiscard]] bool has_enough_domains(const Host* without = nullptr);
  // Helpers that have the same count as one failure.
  [[nodiscard]] const std::string& fate_of(const Host& host) const {
    return domains_fail ? host.config.domain : host.site.name;
  }

  World world;
  Scheduler& scheduler = world.scheduler;
  Random& random = world.random;
  const Regime regime;
  const uint32_t failures;  // That the pool is set to bear, at least in the end.
  bool domains_fail = false;
  History history{world};
  DataChecks data{history};
  LedgerChecks ledger{history, data};
  SendChecks sends{history};
  AnswerChecks answers{history, data, has_one_fault()};
  Site desk{"operator"};
  Process loop{scheduler, desk};  // Never paused or killed.
  Endpoint network{world.fabric, loop};
  Rpc rpc{loop, network};
  Endpoint user_network{world.fabric, loop, {"user"}};
  Rpc user_rpc{loop, user_network};  // For clients that break the protocol.
  Seating seating;
  Cluster cluster;
  std::set<std::string> faulty;  // By their fates, while they are the only ones.
  std::list<Machine> machines;
  std::list<SimulatedRank> ranks;
  size_t free_seats = 0;  // On the newest machine.
};

}  // namespace tp::sim
