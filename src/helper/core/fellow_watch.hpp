// Notices that a fellow ledger member's process has ended, seconds before its lease says so. Until that
// member is replaced, one more fault stops the ledger. A dead process closes its links, and then refuses new
// ones or another answers in its place. A paused or cut-off member does neither, and is left to its lease.
#pragma once

#include "helper/node/node.hpp"

namespace tp {

struct WhoIsThere {
  static constexpr uint16_t kType = 103;
  using Reply = Incarnation;
  MSGPACK_DEFINE()
};

class FellowWatch {
 public:
  // `on_gone` runs when a member is found gone.
  FellowWatch(Node& node, std::function<void()> on_gone);

  // Only a hint: a handover probes the members itself.
  [[nodiscard]] bool has_gone_member(const RunEntry& run) const;

 private:
  struct Fellow {
    LinkId link = 0;
    int closures = 0;  // Of links in a row.
    bool is_replaced = false;
  };

  Task<> watch();
  void add_fellows_of(const RunEntry& run);
  void look_at(const HelperEntry& helper, Fellow& fellow);

  Node& node_;
  std::function<void()> on_gone_;
  Bell directory_changed_;
  std::map<Incarnation, Fellow> fellows_;
  Scope scope_;
};

}  // namespace tp
