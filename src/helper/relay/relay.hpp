// Passes this helper's copy of etcd on to any helper that asks.
#pragma once

#include "helper/node/node.hpp"
#include "helper/relay/messages.hpp"
#include "helper/relay/replica.hpp"

namespace tp {

class Relay {
 public:
  // `heard` gives Changes::heard.
  Relay(Node& node, const Replica& replica, std::function<Revision()> heard);

  // Call it when the replica has changed.
  void pass_on();

 private:
  struct Asker {
    GetChanges request;
    Caller caller;
  };

  void on_request(const GetChanges& request, const Caller& caller);
  [[nodiscard]] bool has_news(const GetChanges& request) const;
  void answer(const Asker& asker);
  Task<> beat();

  Node& node_;
  const Replica& replica_;
  std::function<Revision()> heard_;
  std::vector<Asker> waiting_;
  Bell asked_;
  Scope scope_;
};

}  // namespace tp
