// Configurations of ledgers that have won, but that this helper's copy of etcd does not show yet.
#pragma once

#include "node/directory.hpp"

namespace tp {

class Hearsay {
 public:
  explicit Hearsay(Directory& directory) : directory_(directory) {
    directory.observe([this] {
      for (const RunId& run : directory_.changed_runs()) follow(run);
    });
  }

  // False if that is no news.
  bool note(const RunId& id, const LedgerConfig& config) {
    const RunRef known = run(id);
    if (!known || config.generation <= known->ledger.generation) return false;
    hold(*directory_.run(id), config);
    return true;
  }

  // The directory's entry, with the newest configuration. It must not be written to etcd.
  [[nodiscard]] RunRef run(const RunId& id) const {
    const auto heard = heard_.find(id);
    return heard == heard_.end() ? directory_.run(id) : heard->second.entry;
  }

 private:
  struct Heard {
    RunRef entry;
    uint64_t listed = 0;  // The generation in the directory.
  };

  void hold(RunEntry entry, LedgerConfig config) {
    Heard& heard = heard_[entry.declaration.id];
    heard.listed = std::exchange(entry.ledger, std::move(config)).generation;
    entry.unrecorded = false;
    heard.entry = std::make_shared<const RunEntry>(std::move(entry));
  }

  void follow(const RunId& id) {
    const auto heard = heard_.extract(id);
    const RunRef now = directory_.run(id);
    if (!heard || !now || now->created != heard.mapped().entry->created) return;
    const LedgerConfig& config = heard.mapped().entry->ledger;
    if (now->ledger.generation >= heard.mapped().listed && now->ledger.generation < config.generation)
      hold(*now, config);
  }

  Directory& directory_;
  std::map<RunId, Heard> heard_;
};

}  // namespace tp
