// An uplink's calls that any helper can answer, and the upkeep of its view.
#pragma once

#include <set>

#include "async/inbox.hpp"
#include "async/peers.hpp"
#include "async/task.hpp"
#include "place/routes.hpp"
#include "uplink/seeds.hpp"

namespace tp {

struct Question {
  RunShape run;
  uint16_t type = 0;
  std::string request;
  Instant deadline;
  bool is_vote = false;  // Its time tells of the helper, and not of etcd or the store.
  Address first;         // Optional.
};

class PoolCalls {
 public:
  struct Answer {
    Address from;
    Buffer reply;
  };

  PoolCalls(Loop& loop, Rpc& rpc, Peers& peers, Routes& routes, Seeds seeds);

  // Asks one helper, and others too when it is late or fails, until one answers or the deadline passes.
  Task<Result<Answer>> ask(Question question);

  void adopt(View view, const Address& from = {});
  // These two fetch the view in the background.
  void heard_of_view(int64_t version, const Address& from);
  void doubt_view();
  // Another helper, or else this one.
  [[nodiscard]] Address besides(const Address& helper);

  std::function<void()> on_view;
  std::function<void(const RunId&)> on_unknown_run;

 private:
  struct Call {
    Address to;
    Instant began;
    bool was_resting = false;
    std::shared_ptr<bool> has_spoken = std::make_shared<bool>();
  };
  struct Heard {
    Address from;
    Result<Buffer> reply;
  };
  using Race = std::shared_ptr<std::optional<Instant>>;  // When it was won.

  [[nodiscard]] int64_t under_way(const Question& question, const std::vector<Call>& calls) const;
  [[nodiscard]] Address second_opinion();
  [[nodiscard]] Address choose(const Question& question, const std::vector<Call>& calls,
                               const std::set<Address>& tried, uint32_t tries, uint32_t failures);
  void call(const Question& question, const Call& made, const Race& race, const Inbox<Heard>& answers);
  void reload_seeds();
  Task<> fetch_view(Address from);

  Loop& loop_;
  Rpc& rpc_;
  Peers& peers_;
  Routes& routes_;
  Seeds seeds_;
  RunShape last_run_;  // Its helpers are the likeliest to be connected.
  Instant reloaded_;
  Instant fetched_;
  Instant adopted_;
  Duration doubt_gap_{0};
  bool fetching_ = false;
  bool fetched_in_vain_ = false;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  Scope scope_;
};

}  // namespace tp
