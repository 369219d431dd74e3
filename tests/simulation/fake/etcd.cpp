#include "fake/etcd.hpp"

#include "helper/node/entries.hpp"

namespace tp::sim {
namespace {

constexpr Duration kLeaseTime = 5s;
constexpr Duration kRenewEvery = 1500ms;
constexpr Duration kTimeout = 2s;

}  // namespace

KvOutcome Etcd::apply(const KvTransaction& transaction) {
  for (const auto& [key, modified] : transaction.unchanged) {
    const auto row = rows_.find(key);
    if ((row == rows_.end() ? 0 : row->second.modified) != modified) return {false, revision_};
  }
  const Revision next = revision_ + 1;
  const size_t first = log_.size();
  for (const auto& [key, value] : transaction.puts) {
    KvChange& row = rows_[key];
    row = {key, value, row.created != 0 ? row.created : next, next};
    log_.push_back(row);
  }
  for (const std::string& key : transaction.deletes) {
    if (rows_.erase(key) > 0) log_.push_back({key, std::nullopt, 0, next});
  }
  if (log_.size() > first) revision_ = next;
  for (size_t i = first; i < log_.size(); ++i) on_change(log_[i]);
  for (EtcdClient* client : clients_) client->notify();
  return {true, revision_};
}

void Etcd::expire_all_leases() {
  for (EtcdClient* client : clients_) client->end_lease();
}

void Etcd::restore(Backup backup) {
  log_ = std::move(backup);
  revision_ = log_.empty() ? 1 : log_.back().modified;
  rows_.clear();
  for (const KvChange& change : log_) {
    rows_[change.key] = change;
    if (!change.value) rows_.erase(change.key);
  }
  expire_all_leases();
}

EtcdClient::EtcdClient(Etcd& etcd, Process& process)
    : etcd_(etcd), process_(process), scheduler_(process.scheduler) {
  etcd_.clients_.push_back(this);
}

Duration EtcdClient::latency() {
  const bool slow = process_.site.lagging_etcd || (etcd_.shaky && scheduler_.random.chance(0.5));
  return slow ? scheduler_.random.around(20ms, 4s) : scheduler_.random.around(300us, 15ms);
}

void EtcdClient::watch_from(KvPosition from, const std::string& prefix,
                            std::function<void(const KvUpdate&)> on_update) {
  const std::vector<KvChange>& log = etcd_.log_;
  seen_.reset();
  if (from.revision != 0)
    seen_ = std::ranges::upper_bound(log, from.revision, {}, &KvChange::modified) - log.begin();
  prefix_ = prefix;
  on_update_ = std::move(on_update);
  notify();
}

void EtcdClient::notify() {
  if (!has_news() || std::exchange(notified_, true)) return;
  scheduler_.after(reachable() ? latency() : scheduler_.random.around(200ms, 1s), [this] {
    notified_ = false;
    if (reachable() && has_news() && scheduler_.now() >= process_.site.watch_stalls_until)
      process_.post([on_update = on_update_, update = next_update()] { on_update(update); });
    notify();
  });
}

// A reset, or some or all of the revisions that it has not seen.
KvUpdate EtcdClient::next_update() {
  const std::vector<KvChange>& log = etcd_.log_;
  KvUpdate update{.reset = !seen_ || scheduler_.random.chance(etcd_.reset_chance),
                  .revision = etcd_.revision_};
  if (update.reset) {
    for (const auto& [key, row] : etcd_.rows_) update.changes.push_back(row);
    seen_ = log.size();
  } else if (scheduler_.random.chance(0.5)) {
    update.revision = log[scheduler_.random.from_to(*seen_, log.size() - 1)].modified;
  }
  while (*seen_ < log.size() && log[*seen_].modified <= update.revision)
    update.changes.push_back(log[(*seen_)++]);
  std::erase_if(update.changes, [this](const KvChange& change) { return !change.key.starts_with(prefix_); });
  return update;
}

void EtcdClient::transact(KvTransaction transaction, std::function<void(Result<KvOutcome>)> done) {
  const bool removes_own_entry =
      std::ranges::count(transaction.deletes, keys::helper(process_.site.name)) > 0;
  if (removes_own_entry && !first_removal_) first_removal_ = scheduler_.now();
  const auto waiting = std::make_shared<decltype(done)>(std::move(done));
  const auto answer = [this, removes_own_entry, waiting](const Result<KvOutcome>& outcome) {
    if (!*waiting) return;
    removal_has_failed_ |= removes_own_entry && !outcome;
    process_.post([done = std::exchange(*waiting, nullptr), outcome] { done(outcome); });
  };
  const bool refused = !reachable() && scheduler_.random.chance(0.5);
  scheduler_.after(refused ? 5ms : kTimeout,
                   [answer] { answer(fail(Code::kTimeout, "etcd does not answer")); });
  if (!reachable()) return;
  scheduler_.after(latency(), [this, answer, transaction = std::move(transaction)] {
    if (etcd_.down) return;
    etcd_.before_transaction(transaction);
    const KvOutcome outcome = etcd_.apply(transaction);
    if (etcd_.shaky && scheduler_.random.chance(0.3)) {
      scheduler_.count("transaction_in_doubt");
      return answer(fail(Code::kUnavailable, "etcd's leader has changed"));
    }
    scheduler_.after(latency(), [this, answer, outcome] {
      if (!reachable()) return;
      newest_ = std::max(newest_, outcome.revision);
      answer(outcome);
    });
  });
}

bool EtcdClient::has_held_entry_up() const {
  return removal_has_failed_ || (first_removal_ && scheduler_.now() - *first_removal_ > kTimeout);
}

void EtcdClient::hold(const std::string& key, const std::string& value) {
  held_ = {key, value};
  lease_ends_ = scheduler_.now() + kLeaseTime;
  process_.after(latency(), [this] { renew(); });
  watch_lease();
}

void EtcdClient::renew() {
  if (reachable()) {
    lease_ends_ = scheduler_.now() + kLeaseTime;
    if (!etcd_.rows_.contains(held_.first)) etcd_.apply({.puts = {held_}});
    newest_ = etcd_.revision_;
  }
  process_.after(reachable() ? kRenewEvery : scheduler_.random.around(200ms, 1s), [this] { renew(); });
}

// A new leader gives every lease its full time again.
void EtcdClient::watch_lease() {
  scheduler_.after(std::max<Duration>(lease_ends_ - scheduler_.now(), 500ms), [this] {
    if (etcd_.down) lease_ends_ = scheduler_.now() + kLeaseTime;
    const bool expired = scheduler_.now() >= lease_ends_;
    if (expired) end_lease();
    if (!expired || process_.alive()) watch_lease();
  });
}

void EtcdClient::end_lease() {
  if (etcd_.rows_.contains(held_.first)) etcd_.apply({.deletes = {held_.first}});
}

}  // namespace tp::sim
