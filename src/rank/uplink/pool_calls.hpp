// An uplink's calls that any helper can answer, and the upkeep of its view.
#pragma once

#include <set>

#include "common/async/inbox.hpp"
#include "common/async/peers.hpp"
#include "common/async/task.hpp"
#include "common/place/routes.hpp"
#include "rank/uplink/scouts.hpp"
#include "rank/uplink/seeds.hpp"

namespace tp {

struct Question {
  RunShape run;
  uint16_t type = 0;
  std::string request;
  Instant deadline;
  bool is_vote = false;  // Its time tells of the helper, and not of etcd or the store.
  Address first;         // Optional.
  Address last;          // Optional. It is asked only if no other has answered within a second.
  std::function<void(const Buffer&)> on_later_reply;  // Optional. From a helper that has lost the race.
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
  // Its version, or 0 if too few of its helpers are well.
  [[nodiscard]] int64_t usable_view() const {
    return routes_.has_too_few_well(loop_.now()) ? 0 : routes_.view().version;
  }
  [[nodiscard]] bool is_view_fresh() const { return loop_.now() - adopted_ < kIdleTime; }
  // These three fetch the view in the background.
  void heard_of_view(int64_t version, const Address& from);
  void doubt_view();
  void note_dark(const Address& helper);  // Its machine does not answer.
  // Another helper, or else this one.
  [[nodiscard]] Address besides(const Address& helper);

  std::function<void()> on_view;
  std::function<void(const RunId&)> on_unknown_run;
  std::function<void(const Error&)> on_denied;  // No seed gave a view, and several refused the link.

 private:
  struct Call {
    Address to;
    LinkId link = 0;
    Instant began;
    bool was_resting = false;
    bool is_dark = false;
    std::shared_ptr<bool> has_spoken = std::make_shared<bool>();
  };
  struct Heard {
    Address from;
    Result<Buffer> reply;
  };
  struct AnsweredVote {
    RunId run;
    Address helper;
    Instant answered;
    bool was_resting = false;
  };
  using Race = std::shared_ptr<std::optional<Instant>>;  // When it was won.
  // One question, from its first call to its answer.
  struct Asking {
    Question question;
    Inbox<Heard> answers;
    Instant began;
    Instant next_call;
    uint64_t views_seen = 0;
    Scouts scouts;
    Race race = std::make_shared<std::optional<Instant>>();
    std::shared_ptr<bool> life = std::make_shared<bool>();
    std::vector<Call> calls;
    uint32_t tries = 0;
    uint32_t failures = 0;
    std::set<Address> tried;                  // In vain.
    std::shared_ptr<bool> has_quick_witness;  // Null until one is asked.
  };

  bool waits_for_the_pool(Asking& asking);
  void call_in_turn(Asking& asking);
  [[nodiscard]] Duration late_after(const Question& question, const Address& to) const;
  // These two say when to look again.
  Instant look_for_dark(Asking& asking);
  Instant look_for_loss(Asking& asking);
  void note_winner(Asking& asking, const Call& winner);
  [[nodiscard]] int64_t under_way(const Asking& asking) const;
  [[nodiscard]] Address second_opinion();
  [[nodiscard]] bool follows_last_vote(const Question& question) const;
  [[nodiscard]] Address choose(const Asking& asking);
  void call(Asking& asking, const Address& to);
  void reload_seeds();
  Task<> fetch_view(Address from);

  Loop& loop_;
  Rpc& rpc_;
  Peers& peers_;
  Routes& routes_;
  Seeds seeds_;
  RunShape last_run_;  // Its helpers are the likeliest to be connected.
  std::optional<AnsweredVote> last_vote_;
  Instant crowded_until_ =
      Instant::min();  // Several helpers took longer for a prepare than an attempt lasts.
  Instant reloaded_;
  Instant fetched_;
  Instant adopted_;
  Duration doubt_gap_{0};
  Bell gap_shortened_{loop_};
  uint64_t views_ = 0;  // That it has adopted.
  bool fetching_ = false;
  std::optional<Address> fetched_in_vain_;  // From that helper, which may lag.
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  Scope scope_;
};

}  // namespace tp
