// Follows each run's chain of epochs from what is synced on disks and in the store, and from what helpers
// claim. etcd is one more claimant, so nothing here changes when it goes back in time.
#pragma once

#include "checks/history.hpp"
#include "helper/ledger/messages.hpp"

namespace tp::sim {

// One helper's place in one epoch.
using Seat = std::pair<HelperId, ConfigId>;

class EpochChecks final : public FileObserver {
 public:
  explicit EpochChecks(History& history);

  // With each entry of a ledger's journal. `life` numbers the process that wrote it.
  void on_write(const Site& site, const LedgerPart& part);
  void on_synced(const Site& site, const LedgerPart& part, size_t life);
  // Whether that process is the one that was installed.
  [[nodiscard]] bool is_intact(const Seat& seat, size_t life) const;
  [[nodiscard]] size_t life_of(const Site& site) const {
    return history_.cluster->find(site.name)->lives.size();
  }

  // A member may drop the last trace of an epoch only once the store has a later one. A drainer may leave
  // that to a quorum of later members.
  void link_is_kept(const Site& site, const LedgerPart& tombstone, bool has_drained);

  // Called once for each link, when the run's facts have it as their newest epoch.
  std::function<void(const RunId& run, const Epoch& next)> on_decided;

 private:
  struct Accepts {
    ConfigId successor{};
    std::set<HelperId> synced;
    size_t intact = 0;
  };
  // What one process has said and done about its epoch's successor.
  struct Word {
    Ballot promised;
    Ballot accepted;
  };

  void on_visible(const std::string& /*key*/, const Buffer& /*bytes*/) override {}
  void on_durable(const std::string& key, const Buffer& bytes) override;
  void on_removed(const std::string& key) override;
  void on_etcd_change(const KvChange& change);
  void only_a_stored_run_leaves(const std::string& key);
  void unfinished_run_stays_listed(const RunId& run);
  void on_request(const Site& from, const Site* to, const Frame& request);
  void on_reply(const Site& from, const Frame& request, const Frame& reply);
  // Someone acts on this epoch as decided, or it is.
  void decide(const RunId& run, const Epoch& next, std::string_view witness);
  // Whether the operator has ever forgotten it.
  [[nodiscard]] bool was_forgotten(const Epoch& epoch, const Identity& member) const;
  [[nodiscard]] bool has_its_judge(const RunId& run, const Epoch& from, const Epoch& next) const;

  History& history_;
  Scheduler& scheduler_;
  std::set<ConfigId> passed_on_;  // To the store, by a seal.
  std::set<ConfigId> decided_;
  std::map<Seat, size_t> installed_;  // In this life.
  std::map<std::pair<Seat, size_t>, Word> words_;
  std::map<ConfigId, std::map<Ballot, Accepts>> accepts_;
  std::map<RunId, uint64_t, ByName> stored_;  // The highest link.
  // The highest epoch that each helper is a member of, and has synced as decided.
  std::map<RunId, std::map<HelperId, uint64_t>, ByName> carried_;
  std::set<Incarnation> forgotten_;
  std::map<std::string, RunId> marks_;  // Of open runs, by their keys in the store.
};

}  // namespace tp::sim
