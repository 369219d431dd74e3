// Holds the view, the connections and the backlog for some ranks: those of one job on one machine, or a
// single one. It never has the only copy of anything, so it may die at any time. It does no I/O of its own.
#pragma once

#include "common/place/kept_stripes.hpp"
#include "rank/uplink/arrivals.hpp"
#include "rank/uplink/batches.hpp"
#include "rank/uplink/keep_open.hpp"
#include "rank/uplink/last_steps.hpp"
#include "rank/uplink/messages.hpp"
#include "rank/uplink/opens.hpp"
#include "rank/uplink/pulses.hpp"
#include "rank/uplink/turns.hpp"
#include "rank/uplink/waitlist.hpp"

namespace tp {

class Uplink {
 public:
  // Ranks come in through `ranks`, and it reaches helpers through `pool`. Both are its own.
  Uplink(Loop& loop, Network& ranks, Network& pool, Seeds seeds,
         uint64_t least_striped_bytes = kLeastStripedBytes, bool is_private = false);

  [[nodiscard]] bool has_ranks() const { return !ranks_.empty(); }

  // That its ranks have between them.
  std::function<size_t()> cores = [this] { return std::max<size_t>(ranks_.size(), 1); };
  // Its blocks and the stripes that it keeps for repairs take at most so many bytes, unless the blocks alone
  // do.
  std::function<uint64_t()> memory_for_stripes;

 private:
  using DeclarationRef = std::shared_ptr<const Declaration>;
  // A block from its Submit until it is staged or withdrawn.
  struct Submitted {
    Submitted(Uplink& owner, Waitlist::Block waiting, Caller from);
    Submitted(const Submitted&) = delete;
    Submitted& operator=(const Submitted&) = delete;
    ~Submitted();

    Uplink& uplink;
    Waitlist::Block block;
    Caller caller;
    Trouble ledger_trouble;  // Not empty once it is on two disks.
    Scope scope;
  };
  struct Rank {
    std::map<RunId, DeclarationRef> runs;
    std::map<uint64_t, Submitted> blocks;  // By ticket.
    std::map<RunId, LastSteps::Step> last_steps;
    size_t other_calls = 0;
    RecentRuns recent;
    Instant waits_since;

    [[nodiscard]] bool waits() const { return !blocks.empty() || other_calls > 0; }
  };

  void on_attach(Attach request, const Caller& caller);
  void on_submit(const Submit& request, const Caller& caller, const Buffer& payload);
  void on_supply(const Supply& request, const Caller& caller, const Buffer& payload);
  void on_withdraw(const Withdraw& request, const Caller& caller);
  void on_awake(const Awake& notice, const Caller& caller);
  void on_keep(const Keep& request, const Caller& caller);
  // Serves a request with the task that `start` gives, and beats meanwhile.
  template <class Request, class Start>
  void serve(Start start);
  template <class Reply>
  Task<> answer(Task<Result<Reply>> work, Caller caller);

  Rank& rank_at(LinkId link);
  Rank& note_call(LinkId link);
  Task<> stage(Submitted& submitted, uint64_t ticket);
  Task<Result<Staged>> place_and_prepare(Submitted& submitted);
  Duration slowest_prepare(Duration latest);
  Task<Result<Saved>> commit(Commit request, LinkId link);
  Task<Result<bool>> await_turn(AskTurn request, LinkId link);
  Task<Result<Joined>> join(Join request, LinkId link);
  Task<Result<std::string>> forward(Forward request, LinkId link);
  Task<> beat();
  void send_beats(bool to_all);
  void send_beat(LinkId link, const Rank& rank);
  void note_crowd(LinkId newcomer);
  Task<> pump();

  [[nodiscard]] DeclarationRef attached(LinkId link, const RunId& run) const;
  [[nodiscard]] bool lacks_a_rank(const RunId& run, StepIndex step) const;
  [[nodiscard]] Trouble reason(const Submitted& submitted) const;
  [[nodiscard]] std::vector<RunWait> waits() const;
  [[nodiscard]] RunShape some_run() const;
  [[nodiscard]] std::set<RunId> runs_in_use() const;
  void reopen(const RunId& run);
  void refuse_all(const Error& why);

  Loop& loop_;
  Rpc to_ranks_;
  Rpc to_pool_;
  Peers peers_{to_pool_};
  Routes routes_;
  PoolCalls calls_;
  Opens opens_{loop_, calls_};
  Placer placer_;
  KeptStripes kept_{loop_, to_pool_, placer_};
  Waitlist waitlist_;
  Arrivals arrivals_;
  Turns turns_{loop_, [this] { return kTurnsForACore * cores(); }};
  std::map<RunId, LastSteps> last_steps_;
  Batches<PrepareBlocks> prepares_;
  Batches<CommitBlocks> commits_;
  Bell room_{loop_};
  Bell called_{loop_};
  Bell run_taken_over_{loop_};
  uint32_t beats_every_ = 1;
  bool lacks_cores_ = false;
  LinkId last_beaten_ = 0;
  Instant beat_overdue_ = Instant::max();
  uint64_t last_serial_ = 0;
  std::pair<Duration, Instant> slowest_prepare_;  // Of the last second, and when it ended.
  std::map<std::tuple<RunId, Instant, uint64_t>, const Submitted*> by_age_;
  std::multiset<std::pair<RunId, Instant>> committing_;  // With the start of each block's wait.
  std::map<LinkId, Rank> ranks_;
  Pulses pulses_;
  Scope scope_;
};

}  // namespace tp
