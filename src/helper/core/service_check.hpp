// Tries etcd and the store when an operator asks. Only a write shows that either is out of space, and only a
// helper is sure to have a way to both.
#pragma once

#include "helper/core/shard_check.hpp"

namespace tp {

class ServiceCheck {
 public:
  ServiceCheck(Node& node, Kv& kv);

 private:
  void serve(const CheckServices& request, const Caller& caller);
  Task<> answer(Caller caller);
  Task<> try_etcd();
  Task<> try_store();

  Node& node_;
  Kv& kv_;
  // One try of each at a time serves all callers, so a store that hangs takes one thread.
  bool trying_etcd_ = false;
  std::optional<Instant> trying_store_since_;
  ShardCheck shards_{node_};
  ServiceHealth health_;
  Signal tried_;
  Scope scope_;
};

}  // namespace tp
