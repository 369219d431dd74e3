// etcd as one linearizable map with a log, and a client with the real one's timing.
#pragma once

#include "common/env/kv.hpp"
#include "fake/process.hpp"

namespace tp::sim {

class EtcdClient;

class Etcd {
 public:
  KvOutcome apply(const KvTransaction& transaction);
  void expire_all_leases();
  using Backup = std::vector<KvChange>;
  [[nodiscard]] const Backup& back_up() const { return log_; }
  // Call it only while no client's process lives.
  void restore(Backup backup);
  [[nodiscard]] Revision revision() const { return revision_; }
  [[nodiscard]] const std::map<std::string, KvChange>& rows() const { return rows_; }

  double reset_chance = 0.05;  // That a watch starts again from a whole copy.
  Condition down;
  Condition shaky;  // Transactions are slow, and may take effect after their caller has had an error.
  std::function<void(const KvTransaction&)> before_transaction = [](const KvTransaction&) {};
  std::function<void(const KvChange&)> on_change = [](const KvChange&) {};

 private:
  friend class EtcdClient;
  Revision revision_ = 1;
  std::map<std::string, KvChange> rows_;
  std::vector<KvChange> log_;
  std::vector<EtcdClient*> clients_;
};

class EtcdClient final : public Kv {
 public:
  EtcdClient(Etcd& etcd, Process& process);

  void watch_from(KvPosition from, const std::string& prefix,
                  std::function<void(const KvUpdate&)> on_update) override;
  void end_watch() override { on_update_ = nullptr; }
  [[nodiscard]] Revision newest_revision() const override { return newest_; }
  void transact(KvTransaction transaction, std::function<void(Result<KvOutcome>)> done) override;
  void check_members(std::function<void(Result<>)> done) override {  // It has only one.
    transact({}, [done = std::move(done)](const Result<KvOutcome>& read) { done(read.map([](auto&&) {})); });
  }
  void hold(const std::string& key, const std::string& value) override;
  void end_lease();
  // True if the removal of its own entry has had an error, or was first tried over 2 s ago.
  [[nodiscard]] bool has_held_entry_up() const;

 private:
  friend class Etcd;
  [[nodiscard]] bool reachable() const { return !etcd_.down && !process_.site.no_etcd; }
  [[nodiscard]] bool has_news() const { return on_update_ && process_.alive() && seen_ != etcd_.log_.size(); }
  Duration latency();
  void notify();
  KvUpdate next_update();
  void renew();
  void watch_lease();

  Etcd& etcd_;
  Process& process_;
  Scheduler& scheduler_;
  std::string prefix_;
  std::function<void(const KvUpdate&)> on_update_;
  std::optional<size_t> seen_;  // How much of the log.
  Revision newest_ = 0;
  bool notified_ = false;
  std::pair<std::string, std::string> held_;
  Duration lease_ends_{0};
  bool removal_has_failed_ = false;
  std::optional<Duration> first_removal_;
};

}  // namespace tp::sim
