// Knows when a sender last wanted each ledger of which this helper is a member. Votes show that, and so do
// opens and senders' signs of life, which any helper passes on to the members.
#pragma once

#include "helper/ledger/members.hpp"

namespace tp {

struct Wanted {
  static constexpr uint16_t kType = 83;
  RunId run;
  std::optional<std::string> by;  // A user, if the sender does not know the run, and so has checked nothing.
  MSGPACK_DEFINE(run, by)
};

struct IsWanted {
  static constexpr uint16_t kType = 84;
  using Reply = bool;
  RunId run;
  MSGPACK_DEFINE(run)
};

class IdleWatch {
 public:
  IdleWatch(Node& node, Members& members, Duration idle_time);

  // Tells the run's members that a sender wants it.
  void keep(const RunId& run);
  // False if that is so long ago that any member may be parking the ledger.
  [[nodiscard]] bool is_wanted(const Member& member) const;
  // Succeeds if no other member knows better, and the store answers.
  Task<Result<>> confirm_idle(RunRef run);

 private:
  [[nodiscard]] std::shared_ptr<Member> current_member(const RunId& run) const;

  Node& node_;
  Members& members_;
  Duration idle_time_;
  std::set<RunId> told_;  // Lately.
  Instant forget_told_;
};

}  // namespace tp
