// Keeps the helper's directory up to date. A few helpers, the relays, watch etcd. Each of the others listens
// to two of them, and watches etcd only while they fail it.
//
// Every source gives etcd's own changes with etcd's own revisions, so whichever is first, the directory is
// always exactly what etcd held at the directory's revision. A bad source can only make it late.
#pragma once

#include "helper/relay/options.hpp"
#include "helper/relay/relay.hpp"
#include "helper/relay/rules.hpp"

namespace tp {

class Feed {
 public:
  Feed(Node& node, Kv& kv, const FeedOptions& options);

  // This helper has written a watched key, so its sources should soon show that revision.
  void note_written(Revision revision);
  [[nodiscard]] bool watches_etcd() const { return watching_; }

 private:
  using Source = std::pair<Address, Incarnation>;  // A seed has no incarnation.

  Task<> steer();
  [[nodiscard]] std::vector<Identity> candidates();
  [[nodiscard]] Instant give_up_at() const;
  void listen_to(const std::vector<Identity>& sources);
  Task<> listen(Source source);
  void watch_etcd(bool wanted);
  void take(KvUpdate update);

  Node& node_;
  Kv& kv_;
  size_t relay_count_;
  std::function<void()> on_gone_back_;
  Replica replica_;
  Relay relay_;
  Lag lag_;
  std::vector<Identity> relays_;  // At first, the seeds.
  std::optional<int64_t> relays_of_view_;
  std::map<Source, Instant> shunned_until_;
  Instant seeds_answer_by_;
  bool watching_ = false;
  Bell changed_;
  std::map<Source, Scope> listening_;
  Scope scope_;
};

}  // namespace tp
