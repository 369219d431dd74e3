// One helper: all of its decisions and none of its I/O.
#pragma once

#include <memory>

#include "common/analysis/analysis.hpp"
#include "common/env/journal.hpp"
#include "common/env/kv.hpp"
#include "common/env/workers.hpp"
#include "common/format/ledger_snapshot.hpp"
#include "common/protocol/admin.hpp"
#include "common/protocol/failures.hpp"
#include "common/protocol/signer.hpp"
#include "common/store/store.hpp"
#include "helper/ledger/options.hpp"
#include "helper/relay/options.hpp"

namespace tp {

class Node;
class UserMeter;

struct HelperConfig {
  HelperId id;
  Address address;     // Where others reach it. Its Network must already listen there.
  std::string domain;  // Failure domain.
  PoolName pool;
  SigningKey signing_key{};
  FailureSetting failures;  // As its pool file and its folder have it.
  // Hears of each later setting, to keep it for the next start.
  std::function<void(FailureSetting)> on_failures = [](FailureSetting) {};
  std::string store_location;  // As its pool file has it.
  // Called once, when its store has turned out to be the pool's.
  std::function<void()> on_store_proved = [] {};
  int64_t pid = 0;  // These two are only shown to operators.
  std::string dir;
  uint64_t staging_bytes = uint64_t{4} << 30;  // Most that it keeps on its disk before it answers busy.
  uint64_t cache_bytes = uint64_t{80} << 20;   // Most of that which it also keeps in memory.
  size_t least_early_flush = 160;  // Blocks that are worth a round of packs while their step fills.
  AnalysisOptions analysis;
  FeedOptions feed;
  LedgerOptions ledger;
};

// All of it must outlive the Helper. Once the Helper is destroyed, the loop must run nothing more of its.
struct HelperEnv {
  Loop& loop;
  Network& network;
  Kv& kv;
  Workers& workers;
  Store& store;      // Called only through `workers`.
  Journal& records;  // Two journals, so that a vote never waits behind block data.
  Journal& votes;
};

class Analyst;

class Helper {
 public:
  // Recovers what its journals hold, joins the pool under a new incarnation, and serves.
  Helper(HelperConfig config, const HelperEnv& env);
  ~Helper();

  // True once it has joined and takes blocks.
  [[nodiscard]] bool serving() const;
  // Why it can take no part in the pool, if that is so. Its folder must then be kept.
  [[nodiscard]] std::optional<Error> refusal() const;
  // True if it joined during an outage of the store, which has ended for the others and not for it.
  [[nodiscard]] bool is_alone_without_store() const;
  // Refuses new work, passes on its records and ledgers and leaves the pool. After `done`, the process may
  // exit and its folder may be deleted, unless there is a refusal().
  void drain(std::function<void()> done);
  // The store has been taken over, and may lack steps that were published.
  void note_take_over();
  [[nodiscard]] HelperReport report() const;
  // For services that run beside it on its loop.
  [[nodiscard]] Node& node();
  [[nodiscard]] UserMeter& users();
  [[nodiscard]] Analyst& analyst();
  // `listener` hears of each step that it publishes, if that or its run asks for windows or expiry.
  void on_upkeep_due(std::function<void(const RunId&)> listener);
  // `source` gives HelperReport::upkeep_waits.
  void report_upkeep_waits(std::function<std::vector<std::string>()> source);
  void report_setup(std::function<HelperSetup()> source);

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tp
